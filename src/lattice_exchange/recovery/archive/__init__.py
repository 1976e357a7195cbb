"""An archive: the stores' documents as a log-structured merge tree of immutable objects."""
