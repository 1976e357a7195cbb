"""An event loop whose clock jumps to the next timer, for deterministic tests of timeouts."""

import asyncio
import selectors


class _ClockAdvancingSelector(selectors.DefaultSelector):
    now = 0.0

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self.now += timeout or 0.0
        return super().select(None if timeout is None else 0)


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Starts at time 0, and never waits for a timer."""

    def __init__(self) -> None:
        self._clock = _ClockAdvancingSelector()
        super().__init__(self._clock)

    def time(self) -> float:
        """Return the simulated time in seconds."""
        return self._clock.now
