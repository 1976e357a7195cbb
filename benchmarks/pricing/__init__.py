"""What buyers pay and receive on the markets of the corpus."""
