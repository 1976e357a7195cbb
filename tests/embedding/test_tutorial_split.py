"""The tutorial's first command runs without the development dependencies."""

import runpy
import sys
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "benchmarks/images/ham10000.py"


def test_split_needs_no_pandas(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "pandas", None)
    lines = [f"L{index // 2},I{index},nv,site" for index in range(200)]
    (tmp_path / "metadata.csv").write_text("\n".join(["lesion_id,image_id,dx,dataset", *lines]))
    for index in range(len(lines)):
        (tmp_path / f"I{index}.jpg").touch()

    runpy.run_path(SCRIPT)["split_images"](tmp_path, tmp_path / "metadata.csv", tmp_path / "out")

    sheets = [path.read_text().splitlines()[1:] for path in tmp_path.glob("out/**/labels.csv")]
    assert sorted(line for sheet in sheets for line in sheet) == sorted(lines)
