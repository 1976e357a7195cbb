"""The web console: server-rendered pages over the handlers of the HTTP API, with no scripts."""
