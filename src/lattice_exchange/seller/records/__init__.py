"""Storage of records, and every computation on them."""
