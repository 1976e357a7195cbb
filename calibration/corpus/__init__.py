"""Markets of real embeddings and synthetic features, with their ground truth."""
