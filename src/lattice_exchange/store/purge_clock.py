"""The time by which documents are deleted, which a brief step of the wall clock cannot advance."""

import time

_MAX_DRIFT_SECONDS = 60.0
_STEP_CONFIRMATION_SECONDS = 6 * 3600.0


class PurgeClock:
    """Follows a forward step only after it has lasted. A late purge costs only disk space."""

    def __init__(self) -> None:
        self._confirmation_time = time.monotonic()
        self._offset_seconds = time.time() - self._confirmation_time
        self._has_stepped = False

    def read_time(self) -> float:
        """Return the wall time, without a recent forward step."""
        wall_time, now = time.time(), time.monotonic()
        if not self._has_stepped:
            self._confirmation_time = now + _STEP_CONFIRMATION_SECONDS
        step_seconds = abs(wall_time - now - self._offset_seconds)
        self._has_stepped = step_seconds > _MAX_DRIFT_SECONDS and now < self._confirmation_time
        if not self._has_stepped:
            self._offset_seconds = wall_time - now
        return min(wall_time, now + self._offset_seconds)
