"""Writes data directories with the wrong merges of release 0.2.0.

In a checkout of that release: `python -m tests.seller.write_format_2_directories ARCHIVE`.
"""

import string
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.seller.state.documents import SketchScope
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.harness import (
    FEATURES,
    LABELS,
    SCHEMA,
    add_selection,
    create_state,
    erase_selection,
    write_selection,
)

INDICES = np.arange(200)
BASE_62_IDS = np.array([f"0015eQx{digit}" for digit in string.digits + string.ascii_letters])
# The last column is an area in pixels.
UNSCALED_FEATURES = np.hstack([FEATURES[:, :-1], 20_000 + 500 * FEATURES[:, -1:]])
UNSCALED_SCHEMA = build_schema(UNSCALED_FEATURES, LABELS)
INCOMPLETE_FEATURES = FEATURES.copy()
INCOMPLETE_FEATURES[::20, 3] = -9_999
OUTLIER_FEATURES = FEATURES[:200].copy()
OUTLIER_FEATURES[::11, 3] = -999
MISREAD_IDS = {str(2**63 + 1): str(1 - 2**63), "Müller": "MÃ¼ller", str(2**63 + 2): str(2 - 2**63)}


def add_unscaled_records(state, indices):
    return add_selection(state, indices, features=UNSCALED_FEATURES[indices], patients=indices)


def write_rounded_ids(state):
    add_selection(state, INDICES[:100], patients=1_000 + INDICES[:100] // 2)
    SketchAccountant(state).charge_counts(SketchScope(0.06, (1,), (1,)))
    add_selection(state, INDICES[:110], patients=INDICES[:110] // 40)


def write_corrected_ids(state):
    for indices, patient_id in (([0, 1], "first"), ([1, 2], "second"), ([2, 3], "third")):
        add_selection(state, indices, {"max_records_per_patient": 4}, patients=[patient_id] * 2)


def write_cased_ids(state):
    add_selection(state, INDICES[:62], patients=BASE_62_IDS)
    erase_selection(state, patient_ids=["0015eQxz"])


def write_trial_file(state):
    add_unscaled_records(state, INDICES[:20])
    erase_selection(state, batch_ids=[1])
    add_unscaled_records(state, INDICES)


def write_misread_ids(state):
    add_selection(state, [0, 1, 2], patients=list(MISREAD_IDS.values()))
    erase_selection(state, patient_ids=[str(2 - 2**63)])


def write_merged_charts(state):
    add_selection(state, [0, 1], {"max_records_per_patient": 4}, patients=["A1", "A2"])
    add_selection(state, [0, 1], patients=["M", "M"])


def write_missing_values(state):
    add_selection(state, INDICES, features=INCOMPLETE_FEATURES[:200], patients=INDICES)


def write_moderate_outliers(state):
    add_selection(state, INDICES, features=OUTLIER_FEATURES, patients=INDICES)


def write_erased_missing_value(state):
    add_selection(state, INDICES, features=INCOMPLETE_FEATURES[:200])
    erase_selection(state, sources=[write_selection(state, [0], features=INCOMPLETE_FEATURES[:1])])


def write_archive(path):
    with tempfile.TemporaryDirectory() as directory, tarfile.open(path, "w:xz") as archive:
        for write_state in (
            write_rounded_ids,
            write_corrected_ids,
            write_cased_ids,
            write_trial_file,
            write_misread_ids,
            write_merged_charts,
            write_missing_values,
            write_moderate_outliers,
            write_erased_missing_value,
        ):
            name = f"{write_state.__name__.removeprefix('write_')}/data"
            schema = UNSCALED_SCHEMA if write_state is write_trial_file else SCHEMA
            with closing(create_state(Path(directory, name), schema)) as state:
                write_state(state)
            archive.add(Path(directory, name), name)


if __name__ == "__main__":
    write_archive(sys.argv[1])
