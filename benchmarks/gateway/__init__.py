"""What idle seller connections cost an exchange node."""
