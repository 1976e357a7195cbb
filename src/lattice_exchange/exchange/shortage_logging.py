"""Logs a lack of disk space, memory, threads or descriptors as one line, without a traceback."""

import errno
import json
import os
import sys
import traceback
from contextlib import suppress
from datetime import UTC, datetime

from structlog.typing import EventDict

_SHORTAGE_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.ENOMEM, errno.EMFILE, errno.ENFILE)


def describe_shortage(error: BaseException | None) -> str | None:
    """Return the exhausted resource that `error` reports, without paths or values, or None."""
    if isinstance(error, OSError) and error.errno in _SHORTAGE_ERROR_NUMBERS:
        return os.strerror(error.errno)
    if isinstance(error, MemoryError):
        return os.strerror(errno.ENOMEM)
    if isinstance(error, RuntimeError) and error.args == ("can't start new thread",):
        return "Cannot start a thread"
    return None


def summarize_shortage(_logger: object, _method: str, event: EventDict) -> EventDict:
    """A structlog processor that replaces the `exc_info` of a shortage by its cause."""
    error = sys.exception() if event.get("exc_info") is True else event.get("exc_info")
    if cause := describe_shortage(error):
        del event["exc_info"]
        event["exception"] = cause
    return event


def log_child_error(event_name: str, error: BaseException) -> None:
    """Log `error` in a worker or the fork server, which share only stderr with their node."""
    with suppress(OSError, MemoryError):  # The log's disk may be full.
        if cause := describe_shortage(error):
            timestamp = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")  # noqa: TID251
            event = {"event": event_name, "exception": cause, "level": "error"}
            sys.stderr.write(json.dumps(event | {"timestamp": timestamp}) + "\n")
        else:
            traceback.print_exception(error)
