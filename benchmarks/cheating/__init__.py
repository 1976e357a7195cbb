"""What dishonest sellers and buyers gain on a running cluster. See docs/cheating.md."""
