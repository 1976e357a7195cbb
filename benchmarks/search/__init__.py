"""The cost and the quality of rankings, searches and quotes, in two checkouts."""
