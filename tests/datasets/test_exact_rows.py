"""Every data row is returned with its own label, IDs and feature order, or the file is refused."""

import csv
import decimal
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lattice_exchange.datasets.labels import format_label
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError

WIDTH = 12
# More than one block of rows, and more than 4 MiB as CSV.
LARGE_ROW_COUNT = 40_000
COLUMNS = ColumnNames(record="record_id", optional_roles=("record",))
LABEL_SETS = [("Y", "N"), ("target", "other"), ("0", "1"), ("2_3", "None"), ("kératose", "nævus")]
ID_FORMATS = ["#{}", "{:09d}", "Hôpital-{}", "{}e5", "a,{}", 'x"{}', "123219382591160{:05d}"]
NOTES = ["Y", "arm, left", "two\nlines; 3, 4", 'a 5" scar', "extrémité", "# none", "class"]


def build_frame(row_count=40, **columns):
    features = np.random.default_rng(0).normal(size=(row_count, WIDTH)).astype(np.float32)
    frame = pd.DataFrame(features).add_prefix("f")
    return frame.assign(**{"label": np.arange(row_count) % 2} | columns)


def read_text(tmp_path, text, encoding="utf-8"):
    (tmp_path / "table").write_bytes(text.encode(encoding))
    return read_table(tmp_path / "table", columns=COLUMNS)


def assert_equal_rows(table, frame):
    np.testing.assert_array_equal(table.features, frame[[f"f{index}" for index in range(WIDTH)]])
    assert list(map(str, table.labels)) == list(map(str, frame["label"]))
    if "patient_id" in frame:
        assert list(map(str, table.patients)) == list(map(str, frame["patient_id"]))


def write_structured_array(frame, file):
    arrays = [item.to_numpy(None if name[0] == "f" else str) for name, item in frame.items()]
    np.save(file, np.rec.fromarrays(arrays, names=list(frame)))


def write_vector_column(frame, file):
    names = [f"f{index}" for index in range(WIDTH)]
    frame.drop(columns=names).assign(embedding=frame[names].to_numpy().tolist()).to_csv(file)


WRITERS = {
    "csv": lambda frame, file: frame.to_csv(file, index=False),
    "csv with index": lambda frame, file: frame.to_csv(file),
    "csv with row names": lambda frame, file: frame.to_csv(file, index_label=False),
    "csv quoted": lambda frame, file: frame.to_csv(file, quoting=csv.QUOTE_ALL),
    "csv cp1252": lambda frame, file: frame.to_csv(file, sep=";", decimal=",", encoding="cp1252"),
    "csv utf-16": lambda frame, file: frame.to_csv(file, sep="\t", encoding="utf-16"),
    "csv vectors": write_vector_column,
    "npy": write_structured_array,
    "parquet": lambda frame, file: frame.to_parquet(file),
}


@pytest.mark.parametrize("name", WRITERS)
def test_unusual_labels_and_ids_are_read_back_in_any_column_order(tmp_path, name):
    random = np.random.default_rng(list(WRITERS).index(name))
    for row_count in [30] * 25 + [LARGE_ROW_COUNT]:
        id_format = random.choice(ID_FORMATS)
        frame = build_frame(
            row_count,
            label=random.choice(random.choice(LABEL_SETS), row_count),
            patient_id=[id_format.format(index) for index in range(row_count)],
            notes=random.choice(NOTES, row_count),
        )
        with (tmp_path / "table").open("wb") as file:
            WRITERS[name](frame[random.permutation(frame.columns)], file)

        assert_equal_rows(
            read_table(tmp_path / "table", columns=ColumnNames(encoding="cp1252")), frame
        )


@pytest.mark.parametrize("name", [name for name in WRITERS if name.startswith("csv")])
def test_one_stray_character_drops_no_row_and_reveals_no_value(tmp_path, name):
    random = np.random.default_rng(0)
    frame = build_frame(patient_id=[f"#73519{index}" for index in range(40)], notes="back")
    encoding = name.split()[-1] if name.endswith(("cp1252", "utf-16")) else "utf-8"
    refusal_count = 0
    for _ in range(60):
        with (tmp_path / "table").open("wb") as file:
            WRITERS[name](frame[np.roll(frame.columns, random.integers(3))], file)
        text = (tmp_path / "table").read_text(encoding)
        offsets = [index for index in range(len(text)) if text.startswith(("back", "#"), index)]
        offset = random.choice(offsets)
        changed_text = text[:offset] + random.choice([*'"",;']) + text[offset:]
        try:
            features, message = read_text(tmp_path, changed_text, encoding).features, ""
            np.testing.assert_array_equal(features, frame.iloc[:, :WIDTH])
        except LatticeError as error:
            refusal_count, message = refusal_count + 1, str(error)
        assert "73519" not in message

    assert refusal_count > 0 or name == "csv quoted"


@pytest.mark.parametrize("padding", ["", " "])
def test_large_utf8_file_whose_rows_end_in_a_non_ascii_character(tmp_path, padding):
    frame = build_frame(LARGE_ROW_COUNT, patient_id="Hôpital", notes="extrémité")

    assert_equal_rows(read_text(tmp_path, padding + frame.to_csv(index=False)), frame)


def test_first_windows_1252_byte_may_be_in_the_last_row(tmp_path):
    frame = build_frame(LARGE_ROW_COUNT, patient_id=["P"] * (LARGE_ROW_COUNT - 1) + ["René"])

    with pytest.raises(LatticeError, match=f"data row {LARGE_ROW_COUNT} is not ASCII"):
        read_text(tmp_path, frame.to_csv(), "cp1252")
    assert_equal_rows(read_table(tmp_path / "table", columns=ColumnNames(encoding="cp1252")), frame)


def test_ids_of_a_file_with_two_encodings_are_refused(tmp_path):
    text = build_frame(patient_id="René").to_csv(index=False)
    (tmp_path / "table").write_bytes(text.encode() + text.split("\n", 1)[1].encode("cp1252"))

    with pytest.raises(LatticeError, match="patient of data row 1 is UTF-8, but other text"):
        read_table(tmp_path / "table")


@pytest.mark.parametrize("closing_note", ["routine", '5"'])
def test_unclosed_quote_in_the_last_column_is_refused(tmp_path, closing_note):
    notes = ["routine"] * 40
    notes[5], notes[30] = '"itches', closing_note
    text = build_frame(notes=notes).to_csv(index=False, quotechar="'")

    with pytest.raises(LatticeError, match="data row 6 has an unclosed quote"):
        read_text(tmp_path, text)


def test_malformed_row_is_refused_although_its_id_starts_like_a_comment(tmp_path):
    frame = build_frame(notes="back")
    frame.insert(0, "patient_id", [f"#{index}" for index in range(40)])
    text = frame.to_csv(index=False)

    assert_equal_rows(read_text(tmp_path, text + "# rows,40\n#end of export\n"), frame)
    with pytest.raises(LatticeError, match="row 41 has 16 fields"):
        read_text(tmp_path, text.rstrip() + ", left\n")


@pytest.mark.parametrize("has_header", [True, False])
def test_data_row_never_becomes_the_header(tmp_path, has_header):
    frame = build_frame(label=["Y", "N"] * 20).rename(columns={"label": "malignant"})

    with pytest.raises(LatticeError, match="found no label column"):
        read_text(tmp_path, frame.to_csv(index=False, header=has_header))


def test_data_rows_above_a_header_are_not_dropped(tmp_path):
    frame = build_frame()

    with pytest.raises(LatticeError, match="no header row above numeric data"):
        read_text(tmp_path, frame.to_csv(header=False) + frame.to_csv())


def test_unnamed_last_column_shifts_no_column(tmp_path):
    text = build_frame(fold=1).to_csv(index=False).replace(",fold", "")

    with pytest.raises(LatticeError, match="give every column a name"):
        read_text(tmp_path, text)


def test_widest_vector_reads_from_one_csv_cell(tmp_path):
    features = np.random.default_rng(0).normal(size=(3, 8_192)).astype(np.float32)
    text = pd.DataFrame({"embedding": features.tolist(), "label": "a"}).to_csv()

    np.testing.assert_array_equal(read_text(tmp_path, text).features, features)


def test_unsigned_ids_keep_their_value():
    frame = build_frame(patient_id=np.arange(40, dtype=np.uint64) + np.uint64(2**63 - 20))

    assert_equal_rows(read_table(frame), frame)


@pytest.mark.parametrize("name", ["patient_id", "record_id"])
@pytest.mark.parametrize(
    "identifier",
    [
        "4.10001E+11",
        "4,10001E+11",
        "4.1E+11",
        "1.23457e+06",
        "1.232193825911604973e+19",
        np.float32(41_000_007),
        np.float64(2**60),
    ],
)
def test_id_that_may_have_lost_digits_is_refused(name, identifier):
    identifiers = np.array([type(identifier)(7)] * 39 + [identifier])

    with pytest.raises(LatticeError, match=r"ID of data row 40 .* may have lost digits"):
        read_table(build_frame(**{name: identifiers}), columns=COLUMNS)


def test_exact_ids_in_exponent_form_are_accepted():
    frame = build_frame(4, patient_id=["99999", "1e+05", "4.100000000070000000e+11", "12e5"])

    assert_equal_rows(read_table(frame), frame)


def test_float_record_ids_with_gaps_keep_their_digits():
    table = read_table(build_frame(2, record_id=[410_000_000_000.0, None]), columns=COLUMNS)

    assert table.record_ids.tolist() == ["410000000000", "(missing)"]


@pytest.mark.parametrize("placeholder", ["None", "none", "NAN", "Unknown", "-", "#NAME?"])
def test_placeholder_is_no_id(placeholder):
    table = read_table(build_frame(2, record_id=["r", placeholder]), columns=COLUMNS)

    assert table.record_ids.tolist() == ["r", "(missing)"]
    with pytest.raises(LatticeError, match="data row 2 has no patient"):
        read_table(build_frame(2, patient_id=["p", placeholder]))


def test_byte_ids_that_are_not_utf8_are_not_merged():
    arrays = {"X": np.eye(2), "y": [0, 1], "patient_id": np.array([b"M\xfcller", b"M\xf6ller"])}

    with pytest.raises(LatticeError, match="patient column has bytes that are not UTF-8"):
        read_table(arrays)


@pytest.mark.parametrize("name", ["SubjectID", "PersonID", "ParticipantID"])
def test_patient_column_is_recognized_without_punctuation(name):
    assert read_table(build_frame(2, **{name: [7, 8]})).patients.tolist() == [7, 8]


def test_named_patient_column_is_not_also_the_record_column():
    columns = ColumnNames(patient="RecordID", record="record_id", optional_roles=("record",))

    assert read_table(build_frame(2, RecordID=[7, 7]), columns=columns).record_ids is None


def test_arrow_types_of_other_libraries_are_read(tmp_path):
    identifiers = [uuid.UUID(int=index) for index in range(40)]
    frame = build_frame(patient_id=identifiers)
    uuids = pa.array([identifier.bytes for identifier in identifiers], pa.uuid())
    class_names = pa.array(["0", "1"], pa.string_view())
    columns = {name: frame[name].to_numpy() for name in frame.columns[: WIDTH + 1]} | {
        "patient_id": uuids,
        "image": uuids,
        "notes": pa.nulls(40),
        "thumbnail": pa.array([b"\xff"] * 40),
    }
    pq.write_table(pa.table(columns), tmp_path / "table")
    columns["label"] = pa.DictionaryArray.from_arrays(columns["label"], class_names)
    columns["file_name"] = pa.array(["a.jpg"] * 40, pa.string_view())

    assert_equal_rows(read_table(tmp_path / "table", columns=ColumnNames(encoding="cp1252")), frame)
    assert_equal_rows(read_table(pa.table(columns)), frame)


def test_decimal_labels_are_integers():
    labels = pa.array(map(decimal.Decimal, (0, 1)), pa.decimal128(20, 10))

    table = read_table(pa.table({"f0": [0.5, 1.5], "label": labels}))

    assert list(map(format_label, table.labels)) == ["0", "1"]


def test_excluded_column_has_no_role():
    frame = build_frame(2, label=0, diagnosis=["a", "b"], patient="Smith", mrn=[7, 8])

    table = read_table(frame, columns=ColumnNames(excluded=("label", "Patient")))

    assert (table.labels.tolist(), table.patients.tolist()) == (["a", "b"], [7, 8])


def test_excluded_column_is_removed_from_a_frame_of_features():
    frame = build_frame(age=50)
    source = frame.drop(columns="label"), frame["label"]

    assert_equal_rows(read_table(source, columns=ColumnNames(excluded=("age",))), frame)


def test_quoted_id_after_a_padded_delimiter_loses_its_quotes(tmp_path):
    table = read_text(tmp_path, 'f0, label, patient_id\n0.5, "a", "P7"\n')

    assert (table.labels.tolist(), table.patients.tolist()) == (["a"], ["P7"])


@pytest.mark.parametrize("comment", ["# classes 0, 1, 2, 3", "#Exported Jan 8, 2027", "# see [1]"])
def test_comment_may_have_a_few_numbers(tmp_path, comment):
    assert_equal_rows(read_text(tmp_path, f"{build_frame().to_csv()}{comment}\n"), build_frame())


def test_title_of_column_numbers_and_fractional_row_names_are_no_data(tmp_path):
    frame = build_frame().set_axis([f"0.{index + 1}" for index in range(40)])
    text = ",".join(map(str, range(1, WIDTH + 2))) + "\n" + frame.to_csv(index_label=False)

    assert_equal_rows(read_text(tmp_path, text), frame)


def build_lines(first_name, delimiter=","):
    frame = build_frame(patient_id=[f"P{index}" for index in range(40)], image_id="a.jpg")
    frame = frame[[first_name, *frame.columns.drop(first_name)]]
    return frame, frame.to_csv(index=False, sep=delimiter).splitlines()


@pytest.mark.parametrize("first_name", ["patient_id", "image_id", "label", "f0"])
@pytest.mark.parametrize("delimiter", [",", " "])
@pytest.mark.parametrize("row_index", [0, 7])
def test_row_that_is_commented_out_is_skipped(tmp_path, first_name, delimiter, row_index):
    frame, lines = build_lines(first_name, delimiter)
    lines[row_index + 1] = f"# {lines[row_index + 1]}"

    assert_equal_rows(read_text(tmp_path, "\n".join(lines)), frame.drop(index=row_index))


@pytest.mark.parametrize("delimiter", [",", " ", "\t"])
@pytest.mark.parametrize("row_index", [0, 7])
def test_indented_comment_is_skipped(tmp_path, delimiter, row_index):
    frame, lines = build_lines("patient_id", delimiter)
    lines[row_index + 1] = f"  # {lines[row_index + 1]}"

    assert_equal_rows(read_text(tmp_path, "\n".join(lines)), frame.drop(index=row_index))


@pytest.mark.parametrize("date", ["2024-03-01", "01/03/2024", "2024-03-01T09:30:00.5Z"])
@pytest.mark.parametrize("row_index", [0, 7])
def test_row_that_starts_with_a_date_can_be_commented_out(tmp_path, date, row_index):
    frame = build_frame()
    frame.insert(0, "visited", date)
    lines = frame.to_csv(index=False).splitlines()
    lines[row_index + 1] = f"# {lines[row_index + 1]}"

    assert_equal_rows(read_text(tmp_path, "\n".join(lines)), build_frame().drop(index=row_index))


def build_visit_lines(visits, **options):
    frame = build_frame(len(visits))
    frame.insert(0, "visited", visits)
    return frame.to_csv(index=False, **options).splitlines()


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC])
@pytest.mark.parametrize("row_index", [7, 20])
@pytest.mark.parametrize(
    "visit",
    [
        *("NA", "NaT", "NULL", "", "01-Mar-2024", "01MAR2024", "1 March 2024", "01.03.2024"),
        *("2024-03-01 10:00:00 UTC", "2024-03-01 10:00:00 +0100", "3/1/24 9:30 pm"),
    ],
)
def test_date_spelling_keeps_no_commented_row(tmp_path, visit, row_index, quoting):
    lines = build_visit_lines(["2024-03-01"] * 20 + [visit] * 20, quoting=quoting)
    lines[row_index + 1] = f"# {lines[row_index + 1]}"

    assert_equal_rows(read_text(tmp_path, "\n".join(lines)), build_frame().drop(index=row_index))


@pytest.mark.parametrize(
    "visits",
    [["2024-03-01"] * 300 + ["# none"], ["2024-03-01"] * 38 + ["cancelled", "# 2024-03-01"]],
)
def test_comment_mark_among_dates_and_other_text_is_refused(tmp_path, visits):
    with pytest.raises(LatticeError, match="mixes dates and other text"):
        read_text(tmp_path, "\n".join(build_visit_lines(visits)))


def test_comment_without_numbers_may_stand_among_dates(tmp_path):
    lines = build_visit_lines(["2024-03-01"] * 40)
    lines.insert(5, "# units" + ",mm" * (WIDTH + 1))

    assert_equal_rows(read_text(tmp_path, "\n".join(lines)), build_frame())


def test_notes_that_start_with_dates_are_free_text(tmp_path):
    frame = build_frame()
    frame.insert(0, "notes", ["2024-03-01 seen again"] * 36 + ["# none"] * 4)

    assert_equal_rows(read_text(tmp_path, frame.to_csv(index=False)), build_frame())


def build_category_frame(first_name):
    frame = build_frame()
    frame.insert(0, first_name, ["main", "# 2 scanner"] * 20)
    return frame


@pytest.mark.parametrize("first_name", ["group", "site"])
def test_category_may_start_with_a_comment_mark(tmp_path, first_name):
    text = build_category_frame(first_name).to_csv(index=False)

    assert len(read_text(tmp_path, text).labels) == 40


def test_repeated_metadata_id_that_starts_with_a_comment_mark_is_refused(tmp_path):
    with pytest.raises(LatticeError, match="several rows start with the same '# ' value"):
        read_text(tmp_path, build_category_frame("scanner_id").to_csv(index=False))


@pytest.mark.parametrize("prefix", ["#", " #"])
def test_row_that_may_be_commented_out_is_refused(tmp_path, prefix):
    _, lines = build_lines("patient_id")
    lines[8] = prefix + lines[8]

    with pytest.raises(LatticeError, match="data row 8 starts with '#'"):
        read_text(tmp_path, "\n".join(lines))


@pytest.mark.parametrize("comment", ["# exported", "#exported, 2024-03-01", "#checked" + "," * 14])
@pytest.mark.parametrize("line_index", [1, 5])
def test_comment_may_follow_the_header_or_have_a_date_or_padding(tmp_path, comment, line_index):
    frame, lines = build_lines("patient_id")
    lines.insert(line_index, comment)

    assert_equal_rows(read_text(tmp_path, "\n".join(lines)), frame)


def test_default_header_of_savetxt_is_read(tmp_path):
    frame = build_frame()
    np.savetxt(tmp_path / "table", frame, "%.9g", header=" ".join(frame))

    assert_equal_rows(read_table(tmp_path / "table", columns=ColumnNames(encoding="cp1252")), frame)


def test_totals_row_is_refused(tmp_path):
    frame = build_frame(label=[1] + [0] * 39)
    frame.loc["Total"] = frame.sum().round(2)

    with pytest.raises(LatticeError, match="data row 41 is the sum"):
        read_text(tmp_path, frame.to_csv())


def test_exponent_form_without_a_sign_is_refused_unless_the_column_has_all_digits():
    frame = build_frame(3, patient_id=["4.1000007E7", "4.100001E7", "4e11"])

    assert_equal_rows(read_table(frame), frame)
    with pytest.raises(LatticeError, match=r"data row 1 .* may have lost digits"):
        read_table(build_frame(2, patient_id=["4.10001E11", "4.10002E11"]))


def test_parquet_page_with_a_wrong_checksum_is_refused(tmp_path):
    frame, path = build_frame(), tmp_path / "table"
    frame.to_parquet(path, write_page_checksum=True, compression=None, use_dictionary=False)
    content = bytearray(path.read_bytes())
    content[content.index(frame["f0"].to_numpy()[10:12].tobytes())] ^= 1
    path.write_bytes(content)

    with pytest.raises(LatticeError, match="corrupt"):
        read_table(path)


def test_missing_float_group_renames_no_other_group():
    table = read_table((np.eye(3), [0, 1, 0], np.array([0, 1, np.nan])))

    assert table.groups.tolist() == ["0", "1", "(missing)"]


def test_scalar_field_beside_a_vector_field_is_no_feature(tmp_path):
    rows = np.array([([1, 2], 0, 50)], [("features", "f4", 2), ("label", "i4"), ("age", "i4")])
    np.save(tmp_path / "table.npy", rows)

    assert read_table(tmp_path / "table.npy").features.tolist() == [[1, 2]]
