"""The time by which documents are deleted, which a brief step of a clock cannot advance."""

import time
from collections.abc import Callable
from typing import NamedTuple

_MAX_DRIFT_SECONDS = 60.0
_STEP_CONFIRMATION_SECONDS = 6 * 3600.0


class ClockReading(NamedTuple):
    """The accepted wall time at one instant of this machine's monotonic clock."""

    wall_time: float
    monotonic_time: float


class PurgeClock:
    """Follows a forward step only after it has lasted. A late purge costs only disk space."""

    def __init__(
        self, clock: Callable[[], float], earlier_reading: ClockReading | None = None
    ) -> None:
        """Any time since `earlier_reading` that the monotonic clock cannot show is a step."""
        self._clock = clock
        self._step_time = time.monotonic()
        self._offset_seconds = self._latest_offset_seconds = clock() - self._step_time
        if earlier_reading is not None:
            wall_time, monotonic_time = earlier_reading
            # The monotonic clock restarts at boot, so either case underestimates the elapsed time.
            has_rebooted = self._step_time < monotonic_time
            self._offset_seconds = wall_time if has_rebooted else wall_time - monotonic_time

    def read_time(self) -> float:
        """Return the time of `clock`, without a recent forward step."""
        wall_time, now = self._clock(), time.monotonic()
        offset_seconds = wall_time - now
        if abs(offset_seconds - self._latest_offset_seconds) > _MAX_DRIFT_SECONDS:
            self._step_time = now
        self._latest_offset_seconds = offset_seconds
        is_confirmed = now - self._step_time >= _STEP_CONFIRMATION_SECONDS
        if is_confirmed or abs(offset_seconds - self._offset_seconds) <= _MAX_DRIFT_SECONDS:
            self._offset_seconds = offset_seconds
        return min(wall_time, now + self._offset_seconds)

    def create_reading(self) -> ClockReading:
        """Return the state from which a later process continues. It omits a step back too."""
        self.read_time()
        now = time.monotonic()
        return ClockReading(now + self._offset_seconds, now)
