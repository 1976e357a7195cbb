"""The upgrade of a loaded cluster from an earlier release."""
