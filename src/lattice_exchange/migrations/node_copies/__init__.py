"""Imports `receipts/`, where nodes of releases 0.4.0 and 0.5.0 kept what no archive had."""
