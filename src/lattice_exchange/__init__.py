"""Price private training data before paying for it."""
