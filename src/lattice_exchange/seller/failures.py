"""Descriptions of exceptions that cannot contain a record."""

import traceback
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class WorkerError(Exception):
    """A job failed in the worker. `code` is None unless it raised a `LatticeError`."""

    def __init__(self, description: str, code: ErrorCode | None = None) -> None:
        super().__init__(description)
        self.code = code


def describe_exception(error: BaseException) -> str:
    """Return the type and source location of `error`. Its message may quote data and is omitted."""
    frames = traceback.extract_tb(error.__traceback__)[-3:]
    location = " > ".join(f"{Path(frame.filename).name}:{frame.lineno}" for frame in frames)
    code = f"({error.code})" if isinstance(error, LatticeError) else ""
    return f"{type(error).__name__}{code} at {location}"
