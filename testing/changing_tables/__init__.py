"""Quotes for clinics that append, erase and correct records for years."""
