"""Imports the `receipts/` directories of exchange nodes."""
