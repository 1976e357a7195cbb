"""Judges whether a server's exit points to damaged files. It does no I/O."""

import signal

# The files count as damaged after this many crashes without a stable run in between.
_MAX_CRASH_COUNT = 2

# mongod's EXIT_ABRUPT and EXIT_UNCAUGHT, and the signals of a crash. The files are intact after a
# kill, a bad option, an occupied port, or EXIT_NEED_DOWNGRADE (62: another version wrote them).
_CRASH_EXIT_CODES = {14, 100, -signal.SIGABRT, -signal.SIGSEGV, -signal.SIGBUS}
_READ_ERROR_MESSAGES = (
    b"read checksum error",
    b"pread: failed to read",  # A truncated file, or a bad sector.
    b"is smaller than allocation size",  # An empty file.
    b"does not appear to be a WiredTiger file",
    b"WiredTiger cursor. Reason: UnknownError: 2:",  # A missing file.
)
_EXHAUSTION_MESSAGES = (
    b"out of memory",
    b"bad_alloc",
    b"Cannot allocate memory",
    b"No space left on device",
    b"Disk quota exceeded",
    b"Too many open files",
)


class CrashHistory:
    """The crashes on one set of files since their last stable run.

    Attributes:
        crash_count: The exits that may be due to the files.
        has_read_error: Whether one of them proves that the files are damaged.
    """

    crash_count = 0
    has_read_error = False

    @property
    def is_damaged(self) -> bool:
        """Whether the files should be replaced, once another disk is proven complete."""
        # A damaged page may be read too rarely to crash the server twice.
        return self.has_read_error or self.crash_count >= _MAX_CRASH_COUNT

    def record_exit(self, exit_code: int, log_tail: bytes) -> None:
        """Count one exit, given the end of that run's log."""
        if exit_code not in _CRASH_EXIT_CODES:
            return
        if any(message in log_tail for message in _EXHAUSTION_MESSAGES):
            return
        self.has_read_error |= any(message in log_tail for message in _READ_ERROR_MESSAGES)
        self.crash_count += 1
