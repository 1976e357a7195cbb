# The simulated estimate

The generator of [the comparison of releases](release-designs.md) now reads a private mixture too.
