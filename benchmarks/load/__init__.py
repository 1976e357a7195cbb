"""Open-loop load on a cluster through the public API. See docs/measurements/performance.md."""
