"""Markets of kinds that are not in the corpus, with a separate implementation of ground truth."""
