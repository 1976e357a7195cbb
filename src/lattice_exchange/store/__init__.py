"""Durable storage on SQLite or a MongoDB replica set."""
