"""The HTTP API: the application, its request handling, and the handlers by role."""
