"""Judges whether a server's exit points to damaged files. It does no I/O."""

import signal

# The files count as damaged after this many crashes without a stable run in between.
MAX_CRASH_COUNT = 2

# mongod's EXIT_ABRUPT and EXIT_UNCAUGHT, and the signals of a crash. The files are intact after a
# kill, a bad option, an occupied port, or EXIT_NEED_DOWNGRADE (62: another version wrote them).
_CRASH_EXIT_CODES = {14, 100, -signal.SIGABRT, -signal.SIGSEGV, -signal.SIGBUS}
_CHECKSUM_MESSAGE = b"read checksum error"
_EXHAUSTION_MESSAGES = (
    b"out of memory",
    b"bad_alloc",
    b"Cannot allocate memory",
    b"No space left on device",
    b"Disk quota exceeded",
    b"Too many open files",
)


def count_crashes(exit_code: int, log_tail: bytes) -> int:
    """Return how much one exit adds towards `MAX_CRASH_COUNT`, given the end of that run's log."""
    if exit_code not in _CRASH_EXIT_CODES:
        return 0
    if _CHECKSUM_MESSAGE in log_tail:  # The page may be read too rarely to crash the server twice.
        return MAX_CRASH_COUNT
    return int(not any(message in log_tail for message in _EXHAUSTION_MESSAGES))
