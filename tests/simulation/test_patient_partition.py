"""`lattice market partition` keeps each patient in one file, with the columns of its rows."""

import numpy as np
import pandas as pd
import pytest

from testing.cli import call_lattice

ROW_COUNT = 3_000
MIN_ROW_COUNTS = {"train": 100, "validation": 300, "reference": 200}


def partition_table(directory, patients, *options):
    indices = np.arange(ROW_COUNT)
    frame = pd.DataFrame({"f0": indices, "f1": 0.5, "label": indices % 3, "group": indices % 2})
    frame.assign(case=patients, record_id=7 * indices, age=61).to_csv(directory / "rows.csv")
    return call_lattice(
        *("market", "partition", directory / "rows.csv", "--output", directory / "market"),
        *("--patient-column", "case", "--exclude-column", "age", *options),
        *(f"--{name}-rows={count}" for name, count in MIN_ROW_COUNTS.items()),
    )


@pytest.mark.parametrize("options", [(), ("--seller-rows", 1_500)])
def test_each_patient_is_whole_and_keeps_its_ids(tmp_path, options):
    patients = np.random.default_rng(0).geometric(0.005, ROW_COUNT)

    assert partition_table(tmp_path, patients, *options).returncode == 0

    owners = {}
    for path in (tmp_path / "market").rglob("*.npz"):
        with np.load(path) as table:
            indices = table["features"][:, 0].astype(int)
            assert table["features"].shape[1] == 2
            assert table["patients"].astype(int).tolist() == patients[indices].tolist()
            assert table["record_id"].astype(int).tolist() == (7 * indices).tolist()
            assert table["groups"].astype(int).tolist() == (indices % 2).tolist()
        assert len(indices) >= MIN_ROW_COUNTS.get(path.stem, 1)
        assert sorted(indices) == np.flatnonzero(np.isin(patients, patients[indices])).tolist()
        owner = "sellers" if options and path.parent.name == "sellers" else path
        assert {owners.setdefault(patient, owner) for patient in patients[indices]} == {owner}
    assert options or set(owners) == set(patients)


def test_too_few_patients_are_refused_before_writing(tmp_path):
    result = partition_table(tmp_path, np.arange(ROW_COUNT) % 5)

    assert "5 patients cannot fill every file with whole patients: lower --ref" in result.stderr
    assert not (tmp_path / "market").exists()
