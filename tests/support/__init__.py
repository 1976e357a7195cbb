"""Fixtures and utilities that the tests share."""
