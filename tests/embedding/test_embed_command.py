"""`lattice embed` gives each image its own row of the sheet, and accounts for all others."""

import json
from pathlib import Path

import numpy as np
import onnx
import pandas as pd
import pytest

from lattice_exchange.embedding import pipeline
from lattice_exchange.embedding.checkpoint import open_checkpoint
from lattice_exchange.embedding.encoder import Encoder
from testing.cli import call_lattice
from testing.images import GRID_SIZE, build_encoder_model, encode_image, generate_pixels

FILES = ("007.png", "b.PNG", "visit/c.png")
PIXELS = [generate_pixels(seed, (GRID_SIZE, GRID_SIZE, 3)) for seed in range(len(FILES))]
SHEET = "image_id,patient_id,label\n007,01,mel\nb,01,nv\nc,2,nv\n"
EXPECTED_ROWS = [["007", "01", "mel"], ["b", "01", "nv"], ["c", "2", "nv"]]


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    onnx.save(build_encoder_model(), "encoder.onnx")
    Path("images/visit").mkdir(parents=True)
    for file, pixels in zip(FILES, PIXELS, strict=True):
        Path("images", file).write_bytes(encode_image(pixels))


def call_embed(sheet, *options):
    if sheet is not None:
        Path("labels.csv").write_bytes(sheet if isinstance(sheet, bytes) else sheet.encode())
        options = ("--labels", "labels.csv", *options)
    arguments = ("images", "--output", "out.parquet", "--encoder-file", "encoder.onnx", "--json")
    return call_lattice("embed", *arguments, *options)


def read_output(*names):
    return pd.read_parquet("out.parquet")[list(names)].to_numpy().tolist()


def assert_expected_features(encoder_seed=0):
    weights = onnx.numpy_helper.to_array(build_encoder_model(encoder_seed).graph.initializer[0])
    expected = np.reshape(PIXELS, (len(FILES), -1)) @ weights
    np.testing.assert_allclose(np.squeeze(read_output("features")), expected, atol=1e-4)


@pytest.mark.parametrize(
    ("sheet", "options"),
    [
        (SHEET, ()),
        (SHEET + "b,01,nv\n", ()),
        (SHEET.replace(",", "\t").encode("utf-16"), ()),
        ("Export\r\n\r\nDX;Image ID;MRN;Age\r\nmel;007;01;5\r\n;;;\r\nnv; b ;01;\r\nnv;c;2;7", ()),
        (
            "File Name,record_id,patient,label\n"
            "./007.png,007,01,mel\nC:\\Data\\Images\\B.png,b,01,nv\nvisit\\c.png,c,2,nv\n",
            (),
        ),
        (
            SHEET.replace("image_id,patient_id,label", "scan,case,finding"),
            ("--record-column", "scan", "--patient-column", "case", "--label-column", "finding"),
        ),
    ],
)
def test_sheets_give_the_same_records(sheet, options):
    process = call_embed(sheet, *options)

    assert (process.returncode, process.stderr) == (0, "")
    assert read_output("record_id", "patient_id", "label") == EXPECTED_ROWS
    assert_expected_features()
    assert [path.name for path in Path().glob("out.*")] == ["out.parquet"]
    assert Path("out.parquet").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("sheet", "options", "expected_message"),
    [
        ("image_id,finding\nb,nv\n", (), "--label-column"),
        ("scan,patient_id,label\nb,1,nv\n", (), "--file-column"),
        (SHEET, ("--file-column", "scan"), "(scan)"),
        (SHEET, ("--patient-column", "case"), "no patient column named 'case'"),
        (SHEET, ("--group-column", "sex"), "no group column named 'sex'"),
        ("image_id,patient_id,label\nb,4.10001E+11,nv\n", (), "lost digits"),
        ("image_id,label\nother,nv\n", (), "no valid row names an image"),
        (None, ("--patient-column", "case"), "requires --labels"),
    ],
)
def test_invalid_sheet_is_refused(sheet, options, expected_message):
    process = call_embed(sheet, *options)

    assert process.returncode == 1
    assert expected_message in process.stderr


def test_record_id_without_an_id_column_depends_only_on_the_pixels():
    call_embed("file,label,sex\nb.PNG,nv,f\n007.png,nv,m\n", "--group-column", "sex")
    (first_id, first_group), (second_id, _) = read_output("record_id", "group")
    Path("images/a.png").write_bytes(encode_image(PIXELS[1], compress_level=0))

    process = call_embed(None)

    assert first_group == "f"
    assert dict(read_output("file", "record_id"))["a.png"] == first_id != second_id
    assert process.stderr == "skipped: 'b.PNG' is a copy of 'a.png'\n"


def test_every_omitted_row_and_image_is_named():
    names = ("d", "visit/d", "e", "f", "g", "unlisted", "._b")
    for seed, name in enumerate(names):
        Path(f"images/{name}.png").write_bytes(encode_image(generate_pixels(seed)))
    Path("images/corrupt.jpg").write_bytes(b"text")
    sheet = SHEET + "absent,3,nv\nd,3,nv\ne,,nv\nf,3,N/A\ng,3,nv\ng,3,mel\ncorrupt,3,nv\n"

    refused = call_embed(sheet)
    assert refused.returncode == 1
    assert "--allow-partial" in refused.stderr
    assert not Path("out.parquet").exists()
    accepted = call_embed(sheet, "--allow-partial")

    assert accepted.stderr.splitlines() == [
        "failed: data row 4 ('absent') matches no image file",
        "failed: data row 5 ('d') matches 'd.png', 'visit/d.png'",
        "failed: data row 6 ('e') has no patient_id",
        "failed: data row 7 ('f') has no label",
        "failed: data row 8 contradicts another row for 'g.png'",
        "failed: data row 9 contradicts another row for 'g.png'",
        "skipped: 'd.png' has no row in the sheet",
        "skipped: 'unlisted.png' has no row in the sheet",
        "skipped: 'visit/d.png' has no row in the sheet",
        "failed: 'corrupt.jpg': the file is not a JPEG, PNG or DICOM image",
    ]
    assert json.loads(accepted.stdout)["resumed_count"] == 3
    assert read_output("record_id", "patient_id", "label") == EXPECTED_ROWS


def test_many_skipped_images_are_named_in_a_file():
    unlisted_files = [f"unlisted{index:02}.png" for index in range(25)]
    for file in unlisted_files:
        Path("images", file).touch()
    skip_file = Path("out.parquet.skipped.txt")

    process = call_embed(SHEET)

    expected = [f"{file!r} has no row in the sheet" for file in unlisted_files]
    assert process.stderr.splitlines() == [
        *(f"skipped: {line}" for line in expected[:10]),
        f"skipped: 15 more; {skip_file} names every skipped image",
    ]
    assert json.loads(process.stdout)["skipped_count"] == 25
    assert skip_file.read_text().splitlines() == expected
    assert skip_file.stat().st_mode & 0o077 == 0

    for file in unlisted_files:
        Path("images", file).unlink()
    assert call_embed(SHEET).stderr == ""
    assert not skip_file.exists()


@pytest.mark.parametrize("max_decoded_bytes", [0, 2 * PIXELS[0].nbytes, 2**23])
def test_batches_keep_each_image_with_its_row(monkeypatch, max_decoded_bytes):
    monkeypatch.setattr(pipeline, "_MIN_BATCHES_PER_THREAD", 1)
    monkeypatch.setattr(pipeline, "_MAX_DECODED_BYTES", max_decoded_bytes)
    Path("images/bad.png").write_bytes(b"corrupt")

    process = call_embed(SHEET.replace("b,01", "bad,3,nv\nb,01"), "--threads", 1, "--allow-partial")

    assert process.stderr.startswith("failed: 'bad.png'")
    assert read_output("record_id", "patient_id", "label") == EXPECTED_ROWS
    assert_expected_features()


def test_two_images_cannot_share_a_record_id():
    process = call_embed("file,record_id,label\n007,1,nv\nb,1,nv\nc,2,nv\n", "--allow-partial")

    assert "'b.PNG' has the record ID of '007.png'" in process.stderr
    assert read_output("file") == [["visit/c.png"]]


def test_interrupted_run_resumes(monkeypatch):
    embed_pixels = Encoder.embed_pixels

    def interrupt_last_image(encoder, pixels):
        if np.array_equal(pixels, PIXELS[-1]):
            raise KeyboardInterrupt
        return embed_pixels(encoder, pixels)

    with monkeypatch.context() as patch:
        patch.setattr(Encoder, "embed_pixels", interrupt_last_image)
        assert call_embed(SHEET).returncode != 0

    assert json.loads(call_embed(SHEET).stdout)["resumed_count"] == 2
    assert_expected_features()


def test_checkpoint_is_not_used_for_a_changed_image_or_encoder():
    Path("images/b.PNG").write_bytes(encode_image(generate_pixels(9)))
    call_embed(SHEET, "--keep-checkpoint")
    Path("images/b.PNG").write_bytes(encode_image(PIXELS[1]))

    assert json.loads(call_embed(SHEET, "--keep-checkpoint").stdout)["resumed_count"] == 2
    assert_expected_features()
    onnx.save(build_encoder_model(seed=1), "encoder.onnx")
    assert json.loads(call_embed(SHEET).stdout)["resumed_count"] == 0
    assert_expected_features(encoder_seed=1)


def test_concurrent_run_with_the_same_output_is_refused():
    with open_checkpoint(Path("out.parquet.checkpoint"), "0"):
        assert "database is locked" in call_embed(SHEET).stderr


def test_relative_paths_distinguish_files_with_one_name():
    Path("images/c.png").write_bytes(encode_image(generate_pixels(9)))

    process = call_embed("file,label\nc.png,mel\nvisit/c.png,nv\n")

    assert process.returncode == 0
    assert read_output("file", "label") == [["c.png", "mel"], ["visit/c.png", "nv"]]


@pytest.mark.parametrize("is_absolute", [False, True])
def test_path_of_another_existing_image_matches_no_file(is_absolute):
    other_directory = (Path.cwd() if is_absolute else Path()) / "validation/images"
    other_directory.mkdir(parents=True)
    (other_directory / "007.png").write_bytes(encode_image(generate_pixels(9)))
    (other_directory / "b.PNG").write_bytes(Path("images/b.PNG").read_bytes())
    sheet = f"file,label\n{other_directory}/007.png,mel\n{other_directory}/b.PNG,nv\n"

    process = call_embed(sheet, "--allow-partial")

    assert read_output("file", "label") == [["b.PNG", "nv"]]
    assert "007.png') matches no image file" in process.stderr
