"""The buyer's model, trained on rows that stand for the pooled training set."""
