"""Federated pilots and training jobs: scheduling and resumable execution."""
