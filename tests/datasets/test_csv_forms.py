"""Feature files, sheets and score files give one verdict on each form of a CSV file."""

from contextlib import suppress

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
    "features": lambda path: read_table(path).patients.tolist(),
    "ids": lambda path: Sheet(path, ("record_id", "patient_id")).get_ids("patient_id").tolist(),
    "labels": lambda path: [x.patient_id for x in read_label_sheet(path, ColumnNames(), None)],
    "scores": lambda path: dict(read_score_file(path, len(ROWS)))["patient_id"].tolist(),
}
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
    "windows-1252": TEXT.encode("cp1252"),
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
    "mac os roman": (TEXT.encode("mac_roman"), "Mac OS Roman"),
    "mac line ends": (
        TEXT.replace("Zü", "Á").replace("\n", "\r").encode("mac_roman"),
        "Mac OS Roman",
    ),
    "other code page": (TEXT.replace("ok", "kosť").encode("cp1250"), "save it as UTF-8"),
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

    assert read_label_sheet(path, ColumnNames(), None)[0].file == "Bowen\u2019s/1.jpg"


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
    "patient_id",
    [
        *("Muñoz-García", "SørenMüller", "Hélène_Lefèvre", "Conceição", "Jääskeläinen", "Þórður"),
        *("Nicolò", "Größe", "ÅÖ-12", "Ø-7", "Nº 5", "5µm", "cm³", "Loïc", "MÜLLER", "Åström"),
    ],
)
def test_western_id_of_windows_1252_is_accepted(write_file, patient_id):
    path = write_file(TEXT.replace(PATIENT_IDS[0], patient_id).encode("cp1252"))

    assert READERS["ids"](path)[0] == patient_id


@pytest.mark.parametrize(
    ("patient_id", "encoding"),
    [
        *((name, "cp1251") for name in ("Иванов", "Анна", "ПТ-001")),
        *((name, "cp1250") for name in ("Dvořák", "Jiří", "Černý", "Łukasz", "Wałęsa", "Michał")),
        ("Νίκος", "cp1253"),
        ("Çağr\u0131", "cp1254"),
        ("כהן", "cp1255"),
        ("张伟", "gbk"),
        pytest.param(
            "Kučera",
            "cp1250",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="Kuèera is a possible French spelling"
            ),
        ),
    ],
)
def test_id_in_another_code_page_is_not_garbled(write_file, patient_id, encoding):
    path = write_file(TEXT.replace(PATIENT_IDS[0], patient_id).encode(encoding))

    with suppress(LatticeError):
        assert READERS["ids"](path)[0] == patient_id
