"""Groups: encrypted objects that share one key, and their records in the store."""
