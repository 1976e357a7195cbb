"""The private releases that read the stored rows: mixtures, counts and training."""
