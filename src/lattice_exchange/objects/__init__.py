"""Immutable objects: in a directory, in a bucket, or on two of three object servers."""
