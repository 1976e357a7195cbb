"""The text that the API, the SDK, the CLI and the console share."""
