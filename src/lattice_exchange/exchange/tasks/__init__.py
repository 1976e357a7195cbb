"""Buyers' tasks: validation, quota, storage and preparation."""
