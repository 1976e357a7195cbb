"""Timings of the SDK, the HTTP API, the command line and the console."""
