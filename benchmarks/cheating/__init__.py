"""What dishonest sellers and buyers gain on a cluster. See docs/measurements/cheating.md."""
