"""Payment rules and the committer."""
