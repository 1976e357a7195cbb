"""Buyers, sellers, their keys and their accounts."""
