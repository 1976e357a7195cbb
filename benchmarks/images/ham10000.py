"""Splits HAM10000 by lesion into the directories of docs/guides/tutorial.md."""

import argparse
import csv
import shutil
from collections import defaultdict
from pathlib import Path

import numpy as np

# The other lesions stay with their sites.
LESION_SHARES = {"reference": 0.1, "buyer/train": 0.05, "buyer/validation": 0.12, "buyer/new": 0.01}
PROBE_COUNT = 4


def split_images(image_directory: Path, metadata_file: Path, output_directory: Path) -> None:
    """Give each party a directory `images` and a sheet `labels.csv`."""
    with metadata_file.open(encoding="utf-8-sig", newline="") as file:
        metadata = list(csv.DictReader(file))
    paths = {path.stem: path for path in image_directory.rglob("*.jpg")}
    lesion_ids = dict.fromkeys(row["lesion_id"] for row in metadata)
    shares = list(LESION_SHARES.values())
    choices = np.random.default_rng(0).choice(
        [*LESION_SHARES, ""], len(lesion_ids), p=[*shares, 1 - sum(shares)]
    )
    owners, rows_by_owner = dict(zip(lesion_ids, choices, strict=True)), defaultdict(list)
    for row in metadata:
        rows_by_owner[owners[row["lesion_id"]] or f"clinics/{row['dataset']}"].append(row)
    for owner, rows in rows_by_owner.items():
        copy_files((paths[row["image_id"]] for row in rows), output_directory / owner / "images")
        with (output_directory / owner / "labels.csv").open("w", encoding="utf-8") as file:
            writer = csv.DictWriter(file, rows[0], lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)
    reference_paths = sorted((output_directory / "reference" / "images").iterdir())
    copy_files(reference_paths[:PROBE_COUNT], output_directory / "probes")


def copy_files(paths, output_directory: Path) -> None:
    output_directory.mkdir(parents=True)
    for path in paths:
        shutil.copy(path, output_directory)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("image_directory", "metadata_file", "output_directory"):
        parser.add_argument(name, type=Path)
    split_images(**vars(parser.parse_args()))
