"""A reader for each kind of file or array that can hold a table."""
