"""The deliverable model, which combines free models and sellers' pilots."""
