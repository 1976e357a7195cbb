"""Feature files, sheets and score files give one verdict on each form of a CSV file."""

import pytest

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.score_files import read_score_file
from lattice_exchange.datasets.sheets import Sheet
from lattice_exchange.datasets.table import MISSING_CATEGORY, ColumnNames
from lattice_exchange.embedding.label_sheets import read_label_sheet
from lattice_exchange.protocol.errors import LatticeError

HEADER = "patient_id,record_id,label,note,f0,f1\n"
PATIENT_IDS = ["Zürich-1", "P2", "P3"]
ROWS = [f"{name},R{index},nv,ok,0.5,1.5\n" for index, name in enumerate(PATIENT_IDS)]
TEXT = HEADER + "".join(ROWS)
READERS = {
    "features": lambda path, encoding=None: read_table(
        path, columns=ColumnNames(encoding=encoding)
    ).patients.tolist(),
    "ids": lambda path, encoding=None: (
        Sheet(path, ("record_id", "patient_id"), ColumnNames(encoding=encoding))
        .get_ids("patient_id")
        .tolist()
    ),
    "labels": lambda path, encoding=None: [
        x.patient_id for x in read_label_sheet(path, ColumnNames(encoding=encoding), None)
    ],
    "scores": lambda path, encoding=None: dict(read_score_file(path, len(ROWS), encoding=encoding))[
        "patient_id"
    ].tolist(),
}
FIRST_EXPORT, SECOND_EXPORT = HEADER + "".join(ROWS[:2]), HEADER + ROWS[2]
ACCEPTED_FORMS = {
    "commented row": f"{TEXT}# P4,R4,nv,ok,0.5,1.5\n",
    "indented commented row": f"{TEXT}  # P4,R4,nv,ok,0.5,1.5\n",
    "comment": TEXT.replace("P2", "# checked twice\nP2"),
    "title": f"Export\n\n{TEXT},,,,,\n",
    "line break in the header": TEXT.replace("note", '"note\n(free text)"'),
    "line break in a note": TEXT.replace("ok", '"left, arm\nsecond, visit"'),
    "trailing delimiter": HEADER + "".join(ROWS).replace("\n", ",\n"),
    "semicolons": TEXT.replace(",", ";").replace("\n", "\r\n"),
    "spaces": TEXT.replace(",", " "),
    "spaces below a title": f"Export of March\n# checked\n{TEXT.replace(',', ' ')}",
    "joined exports": FIRST_EXPORT + SECOND_EXPORT,
    "joined exports with marks": f"\ufeff{FIRST_EXPORT}\ufeff{SECOND_EXPORT}\x1a",
    "joined rows with marks": f"\ufeff{FIRST_EXPORT}\ufeff{ROWS[2]}",
    "joined exports with titles": (
        f"sep=,\nAll clinics\n{FIRST_EXPORT}sep=,\nAll clinics,,,,,\n{SECOND_EXPORT}"
    ),
    "joined exports of two programs": FIRST_EXPORT
    + '\ufeff"Patient ID","Record ID",LABEL,Note,F0,F1\n'
    + ROWS[2],
    "utf-16": TEXT.replace(",", "\t").encode("utf-16"),
}
REFUSED_FORMS = {
    "stray quotes": (TEXT.replace("ok", '"', 2), "unclosed quote"),
    "quote in a comment": (TEXT.replace("P2", '# a,"b\nP2'), "unclosed quote"),
    "quote in a commented row": (
        TEXT.replace("P2", '# P4,R4,nv,",0.5,1.5\nP2').replace("R1,nv,ok", 'R1,nv,"'),
        "unclosed quote",
    ),
    "short row": (TEXT.replace("R1,", ""), "has 5 fields"),
    "long row": (TEXT.replace("R1,", "R1,x,"), "has 7 fields"),
    "mark without a space": (TEXT.replace("P2", "#P2"), "may be a comment"),
    "mixed encodings": (TEXT.encode().replace(b"ok", b"\xe9paule"), "is UTF-8, but"),
    "mac os roman": (TEXT.encode("mac_roman"), "name its encoding in `encoding`"),
    "windows-1252": (TEXT.encode("cp1252"), "name its encoding in `encoding`"),
    "joined exports of two orders": (
        FIRST_EXPORT + "record_id,patient_id,label,note,f0,f1\nR2,P3,nv,ok,0.5,1.5\n",
        "another order",
    ),
    "joined export with another title": (
        f"{FIRST_EXPORT}June,,,,,\n{SECOND_EXPORT}",
        "may be a title",
    ),
}


@pytest.fixture
def write_file(tmp_path):
    def write_content(content):
        path = tmp_path / "table.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return path

    return write_content


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("form", ACCEPTED_FORMS)
def test_form_gives_the_clean_rows(write_file, reader, form):
    assert READERS[reader](write_file(ACCEPTED_FORMS[form])) == PATIENT_IDS


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("form", REFUSED_FORMS)
def test_form_is_refused_with_its_cause(write_file, reader, form):
    content, expected_message = REFUSED_FORMS[form]

    with pytest.raises(LatticeError, match=expected_message):
        READERS[reader](write_file(content))


@pytest.mark.parametrize("cell", ["lesion_id L1", "visit 2024-03-01", "age 41", "record_id R0"])
def test_sheet_row_is_commented_out_in_any_first_column(write_file, cell):
    name, value = cell.split()
    path = write_file(f"{name},patient_id\n{value},P1\n# {value},P2\n")

    assert Sheet(path, ("record_id", "patient_id")).get_ids("patient_id").tolist() == ["P1"]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("reason,record_id\nmoved,R1\n# moved,R2\n", "data row 2 .* may be a comment"),
        ('record_id,note\nR1,"\nR2,ok\nR3,"\n', "data row 1 has an unclosed quote"),
        ('record_id,note\nR1,"x\nR2,ok\n', "data row 1 has an unclosed quote"),
        ('record_id\n"R1\nR2\n', "unclosed quote"),
        ("record_id,patient_id,label\nR1,5\nR2,5\n", "has 2 fields"),
        ('record_id,note\nR1,"x\nR2, ok\n', "data row 1 has an unclosed quote"),
        ('note,record_id\n"x, R1\n"y, R2\n', "data row 1 has an unclosed quote"),
        ("record_id,patient_id,label,\nR1,P1,nv,\nR2,5,\n", "has 3 fields"),
        ("record_id,patient_id,label,note\nR1,P1,nv,ok\nR2,nv,ok\n", "has 3 fields"),
        ("record_id\nR1\n#AB\n", "data row 2 .* may be a comment"),
        ("record_id,label\nR1,P1,5\n", "has 3 fields"),
        ("record_id,diagnosis,target\nR1,nv,0\n", "'diagnosis', 'target' .*label_column"),
        ("record_id,patient_id\nR1,5.20003E+11\n", "the patient ID of data row 1"),
    ],
)
def test_ambiguous_sheet_is_refused_with_its_cause(write_file, text, expected_message):
    with pytest.raises(LatticeError, match=expected_message):
        Sheet(write_file(text), ("record_id", "patient_id", "label")).get_ids("patient_id")


@pytest.mark.parametrize(
    "text",
    [
        'patient_id,note\nP1,"withdrew\nsee letter, 3 May"\nP2,\nP3,\n',
        'patient_id, note\nP1, ok\nP2, "left, arm"\nP3, ok\n',
        "Title\n\npatient_id,label,,\nP1,nv,,\n\n# checked\nP2,nv\nP3,nv,,\n",
        "patient_id,label,,\nP1,nv\nP2,nv\nP3,nv\n",
    ],
    ids=["prose", "padded quotes", "unnamed columns", "only short rows"],
)
def test_unambiguous_sheet_gives_its_rows_in_order(write_file, text):
    assert READERS["ids"](write_file(text)) == ["P1", "P2", "P3"]


def test_file_column_of_windows_1252_may_have_an_apostrophe(write_file):
    path = write_file("file,label\r\nBowen\u2019s/1.jpg,nv\r\n".encode("cp1252"))

    assert (
        read_label_sheet(path, ColumnNames(encoding="cp1252"), None)[0].file == "Bowen\u2019s/1.jpg"
    )


@pytest.mark.parametrize("placeholder", ["-1", "-1.0", "-999"])
def test_negative_placeholder_is_no_patient(write_file, placeholder):
    path = write_file(TEXT.replace("P2", placeholder))
    arrays = {"features": [[0.5], [1.5]], "label": [0, 1]}

    assert READERS["labels"](path)[1] == MISSING_CATEGORY
    number = float(placeholder)
    for source in (path, *(arrays | {"patient": [7, x]} for x in (number, int(number)))):
        with pytest.raises(LatticeError, match="data row 2 has no patient"):
            read_table(source)
    assert read_table(arrays | {"patient": [0, -4711]}).patients.tolist() == [0, -4711]


@pytest.mark.parametrize(
    ("patient_id", "encoding"),
    [
        *((name, "cp1251") for name in ("Иванов", "Анна", "ПТ-001")),
        *((name, "cp1250") for name in ("Dvořák", "Jiří", "Černý", "Łukasz", "Wałęsa", "Michał")),
        ("Νίκος", "cp1253"),
        ("Çağr\u0131", "cp1254"),
        ("כהן", "cp1255"),
        ("张伟", "gbk"),
        *((name, "cp1250") for name in ("Kučera", "Muńoz", "kosť")),
        *((name, "cp1252") for name in ("Muñoz-García", "Þórður", "ÅÖ-12", "O\u2019Brien")),
        ("Solís", "mac_roman"),
    ],
)
@pytest.mark.parametrize("reader", READERS)
def test_id_in_a_code_page_needs_its_encoding(write_file, reader, patient_id, encoding):
    path = write_file(TEXT.replace(PATIENT_IDS[0], patient_id).encode(encoding))

    with pytest.raises(LatticeError, match=r"data row 1 .*(`encoding`|save the whole file)"):
        READERS[reader](path)
    assert READERS[reader](path, encoding)[0] == patient_id


@pytest.mark.parametrize("reader", ["features", "ids", "labels"])
def test_unused_text_needs_no_encoding(write_file, reader):
    path = write_file(TEXT.replace("Zü", "Zu").replace("ok", "kosť").encode("cp1250"))

    assert READERS[reader](path)[0] == "Zurich-1"


@pytest.mark.parametrize("content", [TEXT.encode(), TEXT.encode("utf-16")])
def test_encoding_does_not_apply_to_a_unicode_file(write_file, content):
    assert READERS["features"](write_file(content), "cp1252") == PATIENT_IDS


@pytest.mark.parametrize("encoding", ["ansi-like", "base64", 1252.0])
def test_unknown_encoding_is_refused(write_file, encoding):
    with pytest.raises(LatticeError, match="unknown `encoding`"):
        READERS["features"](write_file(TEXT), encoding)


def test_header_of_a_joined_export_is_no_id(write_file):
    assert READERS["ids"](write_file("patient_id\nP1\nPATIENT_ID\nP2\n\x1a")) == ["P1", "P2"]
    with pytest.raises(LatticeError, match="data row 2 ends with the column's name"):
        READERS["ids"](write_file("patient_id\nP1\nP2patient_id\nP3\n"))


def test_numbered_header_of_a_joined_export_is_no_row(write_file):
    path = write_file("0,1,label\n0.5,1.5,nv\n0,1,label\n2.5,3.5,mel\n")

    assert read_table(path).labels.tolist() == ["nv", "mel"]


def test_scores_that_equal_their_numbered_header_are_rows(write_file):
    columns = read_score_file(write_file("0,1\n0,1\n1,0\n"), row_count=2)

    assert dict(columns)["0"].tolist() == ["0", "1"]
