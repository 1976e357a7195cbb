"""Sends, checks and summarizes the load of one run."""
