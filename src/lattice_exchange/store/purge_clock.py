"""The time by which documents are deleted, which a brief step of the wall clock cannot advance."""

import time

_MAX_DRIFT_SECONDS = 60.0
_STEP_CONFIRMATION_SECONDS = 6 * 3600.0


class PurgeClock:
    """Follows a forward step only after it has lasted. A late purge costs only disk space."""

    def __init__(self) -> None:
        self._step_time = time.monotonic()
        self._offset_seconds = self._latest_offset_seconds = time.time() - self._step_time

    def read_time(self) -> float:
        """Return the wall time, without a recent forward step."""
        wall_time, now = time.time(), time.monotonic()
        offset_seconds = wall_time - now
        if abs(offset_seconds - self._latest_offset_seconds) > _MAX_DRIFT_SECONDS:
            self._step_time = now
        self._latest_offset_seconds = offset_seconds
        is_confirmed = now - self._step_time >= _STEP_CONFIRMATION_SECONDS
        if is_confirmed or abs(offset_seconds - self._offset_seconds) <= _MAX_DRIFT_SECONDS:
            self._offset_seconds = offset_seconds
        return min(wall_time, now + self._offset_seconds)
