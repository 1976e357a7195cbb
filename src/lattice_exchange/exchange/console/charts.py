"""Axes for the SVG charts that the templates draw."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

TARGET_INTERVAL_COUNT = 5


@dataclass(frozen=True)
class Axis:
    """A map from values to SVG coordinates, with round tick values."""

    ticks: tuple[float, ...]
    minimum: float
    maximum: float
    start: float
    end: float
    is_logarithmic: bool = False

    def compute_position(self, value: float) -> float:
        """Return the coordinate of `value`: `start` at `minimum`, and `end` at `maximum`."""
        values = (self.minimum, self.maximum, value)
        minimum, maximum, value = map(math.log, values) if self.is_logarithmic else values
        return round(
            self.start + (self.end - self.start) * (value - minimum) / (maximum - minimum), 1
        )


def build_gain_axis(gains: Iterable[float], start: float, end: float) -> Axis:
    """Return a linear axis that covers `gains` and zero."""
    return build_linear_axis([0.0, *gains], start, end)


def build_linear_axis(values: Sequence[float], start: float, end: float) -> Axis:
    """Return an axis that covers `values`, in steps of 1, 2 or 5 times 10^k."""
    min_step = (max(values) - min(values) or 1.0) / TARGET_INTERVAL_COUNT
    magnitude = 10.0 ** math.floor(math.log10(min_step))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= min_step)
    first_index = math.floor(min(values) / step)
    last_index = max(math.ceil(max(values) / step), first_index + 1)
    ticks = tuple(index * step for index in range(first_index, last_index + 1))
    return Axis(ticks, ticks[0], ticks[-1], start, end)


def build_row_count_axis(row_counts: Iterable[int], start: float, end: float) -> Axis:
    """Return a logarithmic axis that covers the positive `row_counts`, with ticks at 1 and 3."""
    values = list(row_counts)
    minimum, maximum = min(values) / 1.2, max(values) * 1.2
    candidates = (factor * 10.0**power for power in range(12) for factor in (1, 3))
    ticks = tuple(tick for tick in candidates if minimum <= tick <= maximum)
    return Axis(ticks, minimum, maximum, start, end, is_logarithmic=True)


def format_count(count: float) -> str:
    """Return a short tick label, such as `30k` or `1.2M`."""
    for divisor, suffix in ((1e6, "M"), (1e3, "k")):
        if count >= 0.9995 * divisor:
            return f"{count / divisor:.3g}{suffix}"
    return f"{count:.0f}"
