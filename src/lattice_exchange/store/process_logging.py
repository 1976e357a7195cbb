"""The log format of a replica's supervisor and of an archiver."""

import logging

import structlog


def configure_logging() -> None:
    """Write each event to stderr as one line of JSON."""
    # The standard handler survives a full disk, whereas structlog's own logger would raise.
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    structlog.configure(
        logger_factory=structlog.stdlib.LoggerFactory(),
        processors=[
            structlog.contextvars.merge_contextvars,
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.JSONRenderer(),
        ],
    )
