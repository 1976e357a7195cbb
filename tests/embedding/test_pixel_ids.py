"""An image without a record ID keeps the ID of 0.4.0, although its pixels were corrected."""

import struct
import zlib

import numpy as np
import onnx
import pandas as pd
import pytest
from pydicom import uid

from testing.cli import call_lattice
from testing.images import build_encoder_model
from tests.embedding.test_pixel_encodings import (
    GREY_GROUPS,
    PICTURE,
    WINDOW,
    encode_dicom,
    encode_png_chunk,
)

GREY_VALUES = PICTURE[..., 0].astype(np.uint16) + 1_000


def encode_grey_dicom(values=GREY_VALUES, **attributes):
    return encode_dicom(values, "MONOCHROME2", uid.ExplicitVRLittleEndian, 12, **attributes)


def encode_transparent_png():
    chunks = {
        b"IHDR": struct.pack(">IIBB3x", 2, 1, 16, 2),
        b"tRNS": bytes.fromhex("100020003000"),
        b"IDAT": zlib.compress(bytes.fromhex("00" + "100020003000" + "400050006000")),
        b"IEND": b"",
    }
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(encode_png_chunk, chunks, chunks.values()))


def call_embed(directory, contents):
    (directory / "images").mkdir()
    for name, content in contents.items():
        (directory / "images" / name).write_bytes(content)
    onnx.save(build_encoder_model(), directory / "encoder.onnx")
    options = ("--output", directory / "out.parquet", "--encoder-file", directory / "encoder.onnx")
    return call_lattice("embed", directory / "images", *options)


@pytest.mark.parametrize(
    ("name", "content", "expected_prefix"),
    [
        (
            "a.dcm",
            encode_grey_dicom(SharedFunctionalGroupsSequence=GREY_GROUPS),
            "ad5196a95db5c5aa",
        ),
        (
            "a.dcm",
            encode_grey_dicom(GREY_VALUES - 1_000, RescaleIntercept=-90, **WINDOW),
            "906012249dcac41f",
        ),
        ("a.png", encode_transparent_png(), "a75ff68edf655901"),
    ],
    ids=["functional groups", "intercept alone", "transparent color"],
)
def test_corrected_image_keeps_its_record_id(tmp_path, name, content, expected_prefix):
    call_embed(tmp_path, {name: content})

    (record_id,) = pd.read_parquet(tmp_path / "out.parquet")["record_id"]
    assert record_id.startswith(f"pixels:{expected_prefix}")


def test_images_that_were_decoded_to_one_color_get_distinct_ids(tmp_path):
    contents = {
        f"{offset}.dcm": encode_grey_dicom(GREY_VALUES + offset, RescaleIntercept=-1_000, **WINDOW)
        for offset in (0, 9)
    }

    call_embed(tmp_path, contents)

    assert pd.read_parquet(tmp_path / "out.parquet")["record_id"].nunique() == 2


def test_different_images_with_one_id_are_not_skipped_as_copies(tmp_path):
    contents = {
        f"{offset}.dcm": encode_grey_dicom(
            GREY_VALUES + offset, SharedFunctionalGroupsSequence=GREY_GROUPS
        )
        for offset in (0, 9)
    }

    process = call_embed(tmp_path, contents)

    assert (process.returncode, "their records differ" in process.stderr) == (1, True)
