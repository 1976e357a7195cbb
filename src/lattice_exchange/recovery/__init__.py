"""Archives, backups, restores and verifications of a whole market."""
