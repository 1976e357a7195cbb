"""Open-loop load on a running cluster through the public API. See docs/performance.md."""
