"""The table that compares two results of `runner.py`."""

import json
import sys
from pathlib import Path

import numpy as np

_FIELDS = ("test_margin", "price_cents", "predicted_gain")


def format_report(earlier: list[dict], later: list[dict]) -> str:
    """Return each kind's means. The change of the test margin has its standard error."""
    lines = [
        "| Request | Count | CPU s | Ratio | Test margin | Change | Cents | Predicted | Lines |",
        "| --- " * 9 + "|",
    ]
    for kind in dict.fromkeys(record["kind"] for record in earlier):
        sides = [[x for x in records if x["kind"] == kind] for records in (earlier, later)]
        seconds, margins, prices, gains = (
            np.array([[x.get(name, 0) for x in side] for side in sides])
            for name in ("seconds", *_FIELDS)
        )
        counts = np.array([[len(x.get("seller_ids", ())) for x in side] for side in sides])
        changes = margins[1] - margins[0]
        cells = [
            kind,
            str(len(changes)),
            _format_means(seconds, 3),
            f"{seconds[1].sum() / seconds[0].sum():.2f}",
            _format_means(margins, 2),
            f"{changes.mean():+.2f} ± {changes.std() / np.sqrt(len(changes)):.2f}",
            _format_means(prices, 0),
            _format_means(gains, 1),
            _format_means(counts, 1),
        ]
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines)


def _format_means(values: np.ndarray, digit_count: int) -> str:
    return " → ".join(f"{x:.{digit_count}f}" for x in values.mean(axis=1))


if __name__ == "__main__":
    print(format_report(*(json.loads(Path(path).read_text()) for path in sys.argv[1:])))
