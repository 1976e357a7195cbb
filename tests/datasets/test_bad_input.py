"""Bad input gets a stable code and a cause, and no record value."""

import gzip
import io
import os
import pickle
import subprocess
import sys
import traceback
import zipfile

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError

RECORD_VALUE = "73519"
FEATURES = np.full((4, 3), float(RECORD_VALUE))
LABELS = np.array([0, 1, 0, 1])
FIRST_ROWS = f"a,b,label\n{RECORD_VALUE},2,x\n"

# The data segment may grow by 256 MiB. Each input below declares or decodes to 512 MiB or more.
CAPPED_READ_SCRIPT = """
import resource, sys
import psutil
import lattice_exchange.datasets.sources.csv_files
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.errors import LatticeError
resource.setrlimit(resource.RLIMIT_CPU, (60, 60))
resource.setrlimit(resource.RLIMIT_DATA, (psutil.Process().memory_info().data + 2**28,) * 2)
try:
    read_table(sys.argv[1])
except LatticeError as error:
    print(error)
"""


def assert_refused(source, pattern, **options):
    with pytest.raises(LatticeError, match=pattern) as caught:
        read_table(source, **options)
    assert RECORD_VALUE not in "".join(traceback.format_exception(caught.value))


def encode_npy_header(shape, dtype="<f4"):
    buffer = io.BytesIO()
    header = {"descr": dtype, "fortran_order": False, "shape": shape}
    np.lib.format.write_array_header_1_0(buffer, header)
    return buffer.getvalue()


@pytest.mark.parametrize(
    ("text", "pattern"),
    [
        ("", "empty_dataset"),
        ("a,b,label\n", "empty_dataset"),
        (FIRST_ROWS + "1,,x\n", "non_finite_value: feature 2 of data row 2"),
        (FIRST_ROWS + "NaN,1,x\n", "non_finite_value: feature 1 of data row 2"),
        (FIRST_ROWS + "1e99,1,x\n", "non_finite_value"),
        (FIRST_ROWS + "1,2,\n", "unknown_label: data row 2 has no label"),
        (FIRST_ROWS + f"1,{RECORD_VALUE}mm,x\n", "column 'b' of data row 2 is not a number"),
        (FIRST_ROWS + f"1,2,{RECORD_VALUE},x\n", "row 3 has 4 fields"),
        (FIRST_ROWS + f'"{RECORD_VALUE},2,x\n1,2,x\n', "invalid_file"),
        (FIRST_ROWS + "1,2," + "x" * 300 + "\n", "limit_exceeded: the length of a label"),
        (f"{RECORD_VALUE},2,0\n3,4,1\n", "no header row"),
        (f"a,b,c\n{RECORD_VALUE},2,0\n", "found no label column"),
        ("a,class,target\n1,2,3\n", "could both be the label"),
        ("a;b;label\n1,234;2,345;x\n", "decimal or a thousands separator"),
        ("a;b;label\n1,5;1.234;x\n2,5;1,5;x\n", "column 'b' of data row 1 is not a number"),
        ("a,label,patient\n1,x,p\n2,x,\n", "data row 2 has no patient"),
        ("a,label,patient\n1,x,p\n2,x,NULL\n", "data row 2 has no patient"),
        (FIRST_ROWS + "1,2,NaN\n", "data row 2 has no label"),
        (FIRST_ROWS + "1,2,#N/A\n", "data row 2 has no label"),
        ("a;b;label\n1.234;17;x\n2.345;12.000;x\n", "decimal or a thousands separator"),
        ("a,b,label\nmm,mm,text\n1,2,x\n", "line 2 is not a row of numbers"),
        (f"v,label\n[1 2 3],x\n[{RECORD_VALUE} ... 3],x\n", "abbreviated"),
        ("v,label\n[1 2 3],x\n[1 2],x\n", "wrong_width.*data row 2"),
    ],
)
def test_bad_csv_names_the_cause(tmp_path, text, pattern):
    (tmp_path / "table.csv").write_text(text)

    assert_refused(tmp_path / "table.csv", pattern)


@pytest.mark.parametrize(
    ("source", "pattern"),
    [
        ((FEATURES[:0], LABELS[:0]), "empty_dataset"),
        (([], []), "empty_dataset"),
        ((FEATURES[:, 0], LABELS), "wrong_width"),
        (([[1, 2], [3]], [0, 1]), "wrong_width"),
        ((FEATURES, LABELS[:3]), "one label for each of the 4 rows"),
        ((FEATURES, np.eye(4)), "one label for each"),
        ((FEATURES, None), "one label for each"),
        ((FEATURES, [0, 1, np.nan, 1]), "data row 3 has no label"),
        ((FEATURES, ["a", None, "b", "a"]), "data row 2 has no label"),
        ((FEATURES * 1j, LABELS), "real numbers"),
        ((np.full((4, 3), RECORD_VALUE + "x", object), LABELS), "real numbers"),
        ((np.zeros((4, 8_193)), LABELS), "limit_exceeded: the feature width"),
        ([{"a": 1, "label": 0}] * 5, "expected a path, a data frame or"),
        (pd.DataFrame({"v": [[1.0, 2.0], [1.0]], "label": [0, 1]}), "wrong_width.*data row 2"),
        (pd.DataFrame({"a": [1.0, None], "label": [0, 1]}), "non_finite_value"),
        (pd.DataFrame({"a": ["x", "y"], "label": [0, 1]}), "no numeric feature column"),
        ("missing.npz", "invalid_file: cannot read missing.npz"),
    ],
)
def test_bad_source_names_the_cause(source, pattern):
    assert_refused(source, pattern)


def test_wrong_width_and_missing_named_column_are_refused():
    assert_refused((FEATURES, LABELS), "wrong_width: expected 4 features.*got 3", expected_width=4)
    frame = pd.DataFrame({"a": [1.0], "label": [0]})
    assert_refused(frame, "no patient column named 'mrn'", columns=ColumnNames(patient="mrn"))


def test_pickles_are_refused_without_running(tmp_path):
    class DirectoryCreator:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "executed"),)

    objects = np.array([DirectoryCreator()] * 4)
    (tmp_path / "table.pkl").write_bytes(pickle.dumps(objects))
    np.save(tmp_path / "table.npy", objects)
    np.savez(tmp_path / "table.npz", features=FEATURES, labels=objects)

    assert_refused((FEATURES, tmp_path / "table.npy"), "invalid_file: labels is not an NPY file")
    for name in ("table.pkl", "table.npy", "table.npz"):
        assert_refused(tmp_path / name, "invalid_file.*pickle")
    assert not (tmp_path / "executed").exists()


def write_npz_bomb(path):
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        with archive.open("features.npy", "w") as member:
            member.write(encode_npy_header((2**17, 2**10)))
            for _ in range(2**5):
                member.write(bytes(2**24))
        archive.writestr("labels.npy", encode_npy_header((2**17,), "|u1") + bytes(2**17))


def write_gzip_bomb(path):
    path.write_bytes(gzip.compress(b"a,label\n1,x\n") + gzip.compress(b"\n" * 2**22) * 2**7)


def write_parquet_bomb(path):
    column = pa.repeat(0.0, 2**20).cast(pa.float32())
    pq.write_table(pa.table([column] * 129, [*map(str, range(128)), "label"]), path)


def write_parquet_with_long_label(path):
    labels = pa.DictionaryArray.from_arrays(np.zeros(2**12, np.int32), ["x" * 2**18])
    pq.write_table(pa.table({"a": np.arange(2.0**12), "label": labels}), path, store_schema=False)


def write_csv_with_long_label(path):
    path.write_text("a,label\n" + "1,x\n" * 2**14 + "1," + "x" * 2**16)


def write_endless_line(path):
    with path.open("wb") as file:
        file.write(b"a,label\n" + b"1,x\n" * 2**20)
        file.truncate(2**29)


@pytest.mark.parametrize(
    ("write_file", "expected_message"),
    [
        (write_npz_bomb, "limit_exceeded: the compression ratio"),
        (write_gzip_bomb, "limit_exceeded: the compression ratio"),
        (write_parquet_bomb, "limit_exceeded: the compression ratio"),
        (write_parquet_with_long_label, "limit_exceeded: the size of a label"),
        (write_csv_with_long_label, "limit_exceeded: the length of a label"),
        (write_endless_line, "invalid_file: the file has an unclosed quote, a row over"),
        (lambda path: path.write_bytes(encode_npy_header((2**40, 64))), "is truncated"),
    ],
)
def test_oversized_input_is_refused_within_memory_and_cpu_limits(
    tmp_path, write_file, expected_message
):
    write_file(tmp_path / "table")
    command = [sys.executable, "-c", CAPPED_READ_SCRIPT, tmp_path / "table"]
    # The default allocator reserves address space in steps of 1 GiB.
    environment = os.environ | {"ARROW_DEFAULT_MEMORY_POOL": "system"}

    process = subprocess.run(command, capture_output=True, text=True, env=environment)

    assert expected_message in process.stdout, process.stderr


@pytest.mark.parametrize("format_name", ["npz", "npy", "csv", "gzip", "parquet"])
def test_corrupted_file_is_read_or_refused(tmp_path, format_name):
    random = np.random.default_rng(0)
    features = random.normal(size=(4, 3))
    frame = pd.DataFrame(features).add_prefix("f").assign(label=list("abab"))
    buffer = io.BytesIO()
    {
        "npz": lambda: np.savez_compressed(buffer, features=features, labels=LABELS),
        "npy": lambda: np.save(buffer, np.column_stack([features, LABELS])),
        "csv": lambda: frame.to_csv(buffer),
        "gzip": lambda: frame.to_csv(buffer, compression={"method": "gzip", "mtime": 0}),
        "parquet": lambda: frame.to_parquet(buffer),
    }[format_name]()
    refusal_count = 0

    for _ in range(400):
        content = np.frombuffer(buffer.getvalue(), np.uint8).copy()
        content[random.integers(len(content), size=2)] = random.integers(256, size=2)
        length = random.choice([len(content), random.integers(len(content))], p=[0.9, 0.1])
        (tmp_path / "table").write_bytes(content[:length].tobytes())
        try:
            assert np.isfinite(read_table(tmp_path / "table").features).all()
        except LatticeError:
            refusal_count += 1

    assert refusal_count > 20


@pytest.mark.parametrize(
    "save_batch",
    [
        lambda file: np.save(file, np.column_stack([FEATURES, LABELS])),
        lambda file: np.savez(file, features=FEATURES, labels=LABELS),
        lambda file: pq.write_table(pa.table({"a": FEATURES[:, 0], "label": LABELS}), file),
    ],
    ids=["npy", "npz", "parquet"],
)
def test_file_of_several_saved_batches_is_refused(tmp_path, save_batch):
    with (path := tmp_path / "rows").open("wb") as file:
        save_batch(file)
        file.flush()
        assert len(read_table(path).labels) == len(LABELS)
        save_batch(file)

    assert_refused(path, "save them with one call")


def test_pair_of_files_of_several_saved_batches_is_refused(tmp_path):
    paths = tmp_path / "features.npy", tmp_path / "labels.npy"
    for path, array in 2 * list(zip(paths, (FEATURES, LABELS), strict=True)):
        with path.open("ab") as file:
            np.save(file, array)

    assert_refused(paths, "save them with one call")
