"""One module for each command that changes a clinic's records."""
