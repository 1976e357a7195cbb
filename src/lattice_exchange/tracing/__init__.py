"""Records where a request's time goes. It needs only the standard library and msgspec."""
