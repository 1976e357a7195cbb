"""Numbered migrations of the exchange's stores."""
