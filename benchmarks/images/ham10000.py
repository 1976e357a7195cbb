"""Splits HAM10000 by lesion into the directories of docs/guides/tutorial.md."""

import argparse
import shutil
from pathlib import Path

import numpy as np
import pandas as pd

# The other lesions stay with their sites.
LESION_SHARES = {"reference": 0.1, "buyer/train": 0.05, "buyer/validation": 0.12, "buyer/new": 0.01}
PROBE_COUNT = 4


def split_images(image_directory: Path, metadata_file: Path, output_directory: Path) -> None:
    """Give each party a directory `images` and a sheet `labels.csv`."""
    metadata = pd.read_csv(metadata_file)
    paths = {path.stem: path for path in image_directory.rglob("*.jpg")}
    lesion_ids, shares = metadata.lesion_id.unique(), list(LESION_SHARES.values())
    choices = np.random.default_rng(0).choice(
        [*LESION_SHARES, ""], len(lesion_ids), p=[*shares, 1 - sum(shares)]
    )
    owners = metadata.lesion_id.map(dict(zip(lesion_ids, choices, strict=True)))
    for owner, rows in metadata.groupby(owners.where(owners != "", "clinics/" + metadata.dataset)):
        copy_files(map(paths.__getitem__, rows.image_id), output_directory / owner / "images")
        rows.to_csv(output_directory / owner / "labels.csv", index=False)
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
