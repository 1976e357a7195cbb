"""The search for a mix, and its price."""
