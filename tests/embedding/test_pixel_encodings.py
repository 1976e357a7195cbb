"""A picture with known colors comes back right in each encoding, or is refused with its cause."""

import io
import struct
import zlib

import numpy as np
import pydicom
import pytest
from PIL import Image, ImageOps
from pydicom import uid
from pydicom.encaps import encapsulate
from pydicom.pixels.processing import convert_color_space

from lattice_exchange.embedding.pixels import decode_pixels
from lattice_exchange.protocol.errors import LatticeError
from testing.images import encode_image, generate_pixels

Y, X = np.mgrid[:16, :32]
PICTURE = np.dstack([200 + X, 150 - Y, 100 + X + Y]).astype(np.uint8)
NATIVE_SYNTAXES = [
    uid.ImplicitVRLittleEndian,
    uid.ExplicitVRLittleEndian,
    uid.DeflatedExplicitVRLittleEndian,
    uid.ExplicitVRBigEndian,
]
JFIF = b"\xff\xe0\x00\x10JFIF\0\x01\x01\0\0\x01\0\x01\0\0"
ADOBE_RGB, ADOBE_YCC = (b"\xff\xee\x00\x0eAdobe\0\x64\0\0\0\0" + x for x in (b"\0", b"\1"))


def encode_words(values, syntax):
    return np.asarray(values).astype("<u2" if syntax.is_little_endian else ">u2").tobytes()


def encode_dicom(values, interpretation, syntax, bit_count=8, frame=None, **attributes):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID = uid.SecondaryCaptureImageStorage
    dataset.set_pixel_data(values, interpretation, bit_count)
    if syntax == uid.RLELossless:
        dataset.compress(syntax)
    elif frame is not None:
        dataset.PixelData = encapsulate([frame])
    elif bit_count > 8:
        dataset.PixelData = encode_words(values, syntax)
    dataset.update(attributes)
    dataset.file_meta.TransferSyntaxUID = syntax
    buffer = io.BytesIO()
    pydicom.dcmwrite(buffer, dataset, enforce_file_format=True)
    return buffer.getvalue()


def encode_jpeg_dicom(interpretation, segments, stream_options, **attributes):
    stream = encode_image(PICTURE, "JPEG", quality=100, **stream_options)
    frame = stream[:2] + segments + stream[4 + int.from_bytes(stream[4:6]) :]
    attributes["PhotometricInterpretation"] = interpretation
    return encode_dicom(PICTURE, "RGB", uid.JPEGBaseline8Bit, frame=frame, **attributes)


def encode_png_chunk(chunk_type, data):
    return len(data).to_bytes(4) + chunk_type + data + zlib.crc32(chunk_type + data).to_bytes(4)


def assert_picture(content, expected=PICTURE):
    np.testing.assert_allclose(decode_pixels(content).astype(int), expected, atol=3)


@pytest.mark.parametrize("syntax", [*NATIVE_SYNTAXES, uid.RLELossless], ids=lambda x: x.keyword)
@pytest.mark.parametrize("bit_count", [8, 12, 16])
def test_each_interpretation_depth_and_syntax_gives_the_picture(syntax, bit_count):
    maximum = 2**bit_count - 1
    values = (PICTURE / 255 * maximum).round().astype(np.uint8 if bit_count == 8 else np.uint16)
    window = {"WindowCenter": (maximum + 1) // 2, "WindowWidth": maximum + 1}
    grey, expected_grey = values[..., 0].copy(), PICTURE[..., [0, 0, 0]]

    assert_picture(encode_dicom(values, "RGB", syntax, bit_count))
    for name, stored in (("MONOCHROME2", grey), ("MONOCHROME1", maximum - grey)):
        assert_picture(encode_dicom(stored, name, syntax, bit_count, **window), expected_grey)
    if bit_count == 8:
        stored = convert_color_space(values, "RGB", "YBR_FULL")
        assert_picture(encode_dicom(stored, "YBR_FULL", syntax))


@pytest.mark.parametrize("syntax", NATIVE_SYNTAXES, ids=lambda x: x.keyword)
@pytest.mark.parametrize("form", ["packed", "low byte", "high byte", "16 bits"])
def test_palette_gives_the_picture(syntax, form):
    attributes, indices = {}, 7 + np.arange(X.size, dtype=np.uint16).reshape(X.shape)
    for color, entries in zip(("Red", "Green", "Blue"), PICTURE.reshape(-1, 3).T, strict=True):
        words = entries.copy().view("<u2") if form == "packed" else entries.astype(int)
        words = words * (256 if form in ("high byte", "16 bits") else 1)
        descriptor = [X.size, 7, 16 if form == "16 bits" else 8]
        attributes[f"{color}PaletteColorLookupTableDescriptor"] = descriptor
        attributes[f"{color}PaletteColorLookupTableData"] = encode_words(words, syntax)

    assert_picture(encode_dicom(indices, "PALETTE COLOR", syntax, 16, **attributes))


@pytest.mark.parametrize("syntax", NATIVE_SYNTAXES, ids=lambda x: x.keyword)
@pytest.mark.parametrize("sequence_name", ["VOILUTSequence", "ModalityLUTSequence"])
def test_grey_table_of_8_bit_entries_does_not_wrap(syntax, sequence_name):
    values, table = np.arange(4096, dtype=np.uint16).reshape(64, 64), pydicom.Dataset()
    table.add_new("LUTDescriptor", "US", [4096, 0, 8])
    table.add_new("LUTData", "OW", encode_words(values // 16, syntax))

    content = encode_dicom(values, "MONOCHROME2", syntax, 12, **{sequence_name: [table]})

    assert_picture(content, np.dstack([values // 16] * 3))


@pytest.mark.parametrize("syntax", NATIVE_SYNTAXES, ids=lambda x: x.keyword)
def test_grey_table_may_start_at_a_negative_rescaled_value(syntax):
    values, table = np.arange(4096, dtype=np.uint16).reshape(64, 64), pydicom.Dataset()
    table.add_new("LUTDescriptor", "SS", [4096, -1024, 16])
    table.add_new("LUTData", "OW", encode_words(values * 16, syntax))
    attributes = {"RescaleSlope": 1, "RescaleIntercept": -1024, "VOILUTSequence": [table]}

    content = encode_dicom(values, "MONOCHROME2", syntax, 12, **attributes)

    assert_picture(content, np.dstack([values // 16] * 3))


def test_grey_table_with_entries_above_its_bit_count_is_refused():
    values, table = np.arange(256, dtype=np.uint16).reshape(16, 16), pydicom.Dataset()
    syntax = uid.ExplicitVRLittleEndian
    table.add_new("LUTDescriptor", "US", [256, 0, 8])
    table.add_new("LUTData", "OW", encode_words(values * 257, syntax))

    with pytest.raises(LatticeError, match="entries of 8 bits"):
        decode_pixels(encode_dicom(values, "MONOCHROME2", syntax, 12, VOILUTSequence=[table]))


@pytest.mark.parametrize("planar_configuration", [0, 1])
@pytest.mark.parametrize(
    ("interpretation", "segments", "options"),
    [
        *(
            ("YBR_FULL_422", x, {"subsampling": 1})
            for x in (b"", JFIF, ADOBE_YCC, JFIF + ADOBE_YCC)
        ),
        ("RGB", ADOBE_YCC, {"subsampling": 0}),
        ("RGB", ADOBE_RGB, {"keep_rgb": True}),
        ("RGB", b"", {"keep_rgb": True}),
    ],
)
def test_jpeg_frame_gives_the_picture(interpretation, segments, options, planar_configuration):
    attributes = {"PlanarConfiguration": planar_configuration}

    assert_picture(encode_jpeg_dicom(interpretation, segments, options, **attributes))


@pytest.mark.parametrize(("interpretation", "mct"), [("RGB", 0), ("RGB", 1), ("YBR_RCT", 1)])
def test_jpeg_2000_frame_gives_the_picture(interpretation, mct):
    frame = encode_image(PICTURE, "JPEG2000", no_jp2=True, mct=mct)
    attributes = {"PhotometricInterpretation": interpretation}

    assert_picture(encode_dicom(PICTURE, "RGB", uid.JPEG2000Lossless, frame=frame, **attributes))


def test_contradictory_dicom_file_is_refused_with_its_cause():
    frame = encode_image(PICTURE, "JPEG2000", no_jp2=True, mct=1)
    for content, expected_message in (
        (encode_jpeg_dicom("RGB", b"", {"subsampling": 1}), "another color space"),
        (encode_jpeg_dicom("YBR_FULL", ADOBE_RGB, {}), "another color space"),
        (encode_dicom(PICTURE, "YBR_FULL", uid.JPEG2000, frame=frame), "another color space"),
        (encode_jpeg_dicom("YBR_FULL", JFIF, {}, Rows=32, Columns=16), "Rows, Columns"),
        (encode_jpeg_dicom("YBR_PARTIAL_422", JFIF, {}), "not supported"),
        (encode_dicom(PICTURE, "RGB", uid.ExplicitVRLittleEndian)[132:], "preamble"),
    ):
        with pytest.raises(LatticeError, match=expected_message):
            decode_pixels(content)


def build_sequence(**attributes):
    item = pydicom.Dataset()
    item.update(attributes)
    return [item]


WINDOW = {"WindowCenter": 128, "WindowWidth": 256}
GREY_GROUPS = build_sequence(
    PixelValueTransformationSequence=build_sequence(RescaleSlope=1, RescaleIntercept=-1_000),
    FrameVOILUTSequence=build_sequence(**WINDOW),
)


@pytest.mark.parametrize(
    ("slope", "intercept", "attributes"),
    [
        (1, -1_000, {"SharedFunctionalGroupsSequence": GREY_GROUPS}),
        (1, -1_000, {"PerFrameFunctionalGroupsSequence": GREY_GROUPS}),
        (1, -1_000, WINDOW | {"RescaleIntercept": -1_000}),
        (0.25, 0, WINDOW | {"RescaleSlope": 0.25}),
    ],
)
def test_each_form_of_a_rescaling_and_a_window_is_applied(slope, intercept, attributes):
    values = ((PICTURE[..., 0].astype(int) - intercept) / slope).astype(np.uint16)

    content = encode_dicom(values, "MONOCHROME2", uid.ExplicitVRLittleEndian, 12, **attributes)

    assert_picture(content, PICTURE[..., [0, 0, 0]])


@pytest.mark.parametrize(
    "attributes",
    [{"Columns": 30}, {"BitsStored": 12, "HighBit": 15}, {"PresentationLUTShape": "INVERSE"}],
)
def test_attribute_that_pydicom_would_ignore_is_refused_by_name(attributes):
    values = PICTURE[..., 0].astype(np.uint16) << 8
    content = encode_dicom(values, "MONOCHROME2", uid.ExplicitVRLittleEndian, 16, **attributes)

    with pytest.raises(LatticeError, match=next(iter(attributes))):
        decode_pixels(content)


@pytest.mark.parametrize("syntax", NATIVE_SYNTAXES, ids=lambda x: x.keyword)
@pytest.mark.parametrize("padding_bytes", [32, 64, 100, 128, 2048])
def test_zeros_after_the_pixel_data_are_padding(syntax, padding_bytes):
    values = PICTURE[..., 2].astype(np.uint16) << 4
    pixel_data = encode_words(values, syntax) + bytes(padding_bytes)
    expected = decode_pixels(encode_dicom(values, "MONOCHROME2", syntax, 12))

    content = encode_dicom(values, "MONOCHROME2", syntax, 12, PixelData=pixel_data)

    np.testing.assert_array_equal(decode_pixels(content), expected)


@pytest.mark.parametrize("column_count", [30, 31])
def test_black_last_rows_are_no_padding_if_columns_is_too_small(column_count):
    values = PICTURE.copy()
    values[-2:] = 0
    content = encode_dicom(values, "RGB", uid.ExplicitVRLittleEndian, Columns=column_count)

    with pytest.raises(LatticeError, match="Columns"):
        decode_pixels(content)


@pytest.mark.parametrize("column_count", [30, 31])
def test_padding_does_not_hide_further_columns(column_count):
    values = PICTURE.copy()
    values[-2:] = 0
    attributes = {"Columns": column_count, "PixelData": values.tobytes() + bytes(128)}
    content = encode_dicom(values, "RGB", uid.ExplicitVRLittleEndian, **attributes)

    with pytest.raises(LatticeError, match="Columns"):
        decode_pixels(content)


def test_black_last_rows_are_no_padding_if_color_planes_have_further_rows():
    values = np.dstack([PICTURE[..., 2]] * 3)
    values[-6:] = 0
    pixel_data = values.transpose(2, 0, 1).tobytes() + bytes(128)
    attributes = {"PlanarConfiguration": 1, "PixelData": pixel_data}
    arguments = values, "RGB", uid.ExplicitVRLittleEndian

    actual = decode_pixels(encode_dicom(*arguments, **attributes))

    np.testing.assert_array_equal(actual, decode_pixels(encode_dicom(*arguments)))
    with pytest.raises(LatticeError, match="Rows"):
        decode_pixels(encode_dicom(*arguments, Rows=len(values) - 2, **attributes))


def test_unused_metadata_does_not_refuse_an_image():
    orientation_and_gps = struct.pack("<HHHIIHHIII", 2, 0x0112, 3, 1, 6, 0x8825, 4, 1, 38, 0)
    negative_altitude = struct.pack("<HHHIII2i", 1, 6, 10, 1, 56, 0, -3, 1)
    exif = b"Exif\0\0II*\0\x08\0\0\0" + orientation_and_gps + negative_altitude
    png = encode_image(PICTURE)
    comment = encode_png_chunk(b"zTXt", b"Comment\0\0" + zlib.compress(bytes(2**21)))

    jpeg = encode_image(PICTURE, "JPEG", quality=100, subsampling=0, exif=exif)
    assert_picture(jpeg, np.rot90(PICTURE, -1))
    assert_picture(encode_image(PICTURE, icc_profile=bytes(2**21)))
    assert_picture(png[:-12] + comment + png[-12:])


@pytest.mark.parametrize("orientation", range(1, 9))
def test_each_orientation_is_that_of_pillow(orientation):
    exif = Image.Exif()
    exif[0x0112] = orientation
    content = encode_image(generate_pixels(0), exif=exif)

    assert_picture(content, np.asarray(ImageOps.exif_transpose(Image.open(io.BytesIO(content)))))


@pytest.mark.parametrize(
    ("bit_depth", "color_type", "row", "transparent_color", "expected"),
    [
        (16, 2, "100020003000" + "100120003000", "100020003000", [[255] * 3, [16, 32, 48]]),
        (4, 0, "31", "0003", [[255] * 3, [17] * 3]),
    ],
)
def test_transparent_color_is_compared_at_the_depth_of_the_file(
    bit_depth, color_type, row, transparent_color, expected
):
    chunks = {
        b"IHDR": struct.pack(">IIBB3x", 2, 1, bit_depth, color_type),
        b"tRNS": bytes.fromhex(transparent_color),
        b"IDAT": zlib.compress(bytes.fromhex("00" + row)),
        b"IEND": b"",
    }
    content = b"\x89PNG\r\n\x1a\n" + b"".join(map(encode_png_chunk, chunks, chunks.values()))

    assert decode_pixels(content).tolist() == [expected]
