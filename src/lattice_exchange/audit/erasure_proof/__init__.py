"""The proof that a new version of a segment differs only by erased rows."""
