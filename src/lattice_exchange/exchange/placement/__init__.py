"""Decides which node prepares and values each task. No answer depends on these decisions."""
