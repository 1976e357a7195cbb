"""Every supported form of an image decodes to the pixels that a viewer shows."""

import io

import numpy as np
import pydicom
import pytest
from PIL import Image
from pydicom import uid
from pydicom.encaps import encapsulate

from lattice_exchange.embedding import pixels
from lattice_exchange.embedding.pixels import decode_pixels
from lattice_exchange.protocol.errors import LatticeError
from testing.images import encode_image, generate_pixels

RGB = generate_pixels(0)
GREY = RGB[..., 0].copy()
ORIENTATION_TAG = 0x0112


def encode_dicom(values, interpretation="MONOCHROME2", bit_count=None, syntax=None, **attributes):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID = uid.SecondaryCaptureImageStorage
    dataset.set_pixel_data(values, interpretation, bit_count or 8 * values.itemsize)
    dataset.update(attributes)
    dataset.file_meta.TransferSyntaxUID = syntax or uid.ExplicitVRLittleEndian
    buffer = io.BytesIO()
    dataset.save_as(buffer, enforce_file_format=True)
    return buffer.getvalue()


@pytest.mark.parametrize("image_format", ["JPEG", "PNG"])
@pytest.mark.parametrize(
    ("orientation", "transform"),
    [(2, np.fliplr), (3, lambda x: x[::-1, ::-1]), (6, lambda x: np.rot90(x, -1)), (8, np.rot90)],
)
def test_exif_orientation_is_applied(image_format, orientation, transform):
    exif = Image.Exif()
    exif[ORIENTATION_TAG] = orientation

    actual = decode_pixels(encode_image(RGB, image_format, exif=exif))

    np.testing.assert_array_equal(actual, transform(decode_pixels(encode_image(RGB, image_format))))


@pytest.mark.parametrize("strip_pixel_count", [1, 3 * RGB.shape[1], 6 * RGB.shape[1]])
def test_image_of_several_strips_is_copied_whole(monkeypatch, strip_pixel_count):
    monkeypatch.setattr(pixels, "_STRIP_PIXEL_COUNT", strip_pixel_count)

    np.testing.assert_array_equal(decode_pixels(encode_image(RGB)), RGB)


def test_grey_images_of_each_depth_give_the_same_pixels():
    for content in (
        encode_image(GREY),
        encode_image(GREY.astype(np.uint16) * 257),
        encode_image(Image.fromarray(GREY).convert("LA")),
        encode_image(Image.fromarray(GREY).convert("P")),
        encode_dicom(GREY),
        encode_dicom(255 - GREY, "MONOCHROME1"),
    ):
        np.testing.assert_array_equal(decode_pixels(content), np.dstack([GREY] * 3))


def test_transparent_pixels_are_white():
    alpha = np.where(GREY > 100, 255, 0).astype(np.uint8)

    actual = decode_pixels(encode_image(np.dstack([RGB, alpha])))

    np.testing.assert_array_equal(actual, np.where(alpha[..., None], RGB, 255))


def test_other_color_spaces_are_converted_to_rgb():
    expected = np.full((8, 8, 3), (200, 90, 40), np.uint8)
    frames = encapsulate([encode_image(expected, "JPEG", quality=100)])
    palette = {}
    for color, value in zip(("Red", "Green", "Blue"), (200, 90, 40), strict=True):
        palette[f"{color}PaletteColorLookupTableDescriptor"] = [2, 0, 16]
        palette[f"{color}PaletteColorLookupTableData"] = bytes([0, 0, value, value])
    for content in (
        encode_image(Image.fromarray(expected).convert("CMYK"), "JPEG", quality=100),
        encode_dicom(expected, "RGB"),
        encode_dicom(expected.astype(np.uint16) * 257, "RGB"),
        encode_dicom(expected, "YBR_FULL", syntax=uid.JPEGBaseline8Bit, PixelData=frames),
        encode_dicom(np.ones((8, 8), np.uint8), "PALETTE COLOR", **palette),
    ):
        np.testing.assert_allclose(decode_pixels(content).astype(int), expected, atol=2)


@pytest.mark.parametrize("dtype", [np.uint16, np.int16])
@pytest.mark.parametrize(
    ("window", "expected"),
    [({}, [0, 100, 105, 255]), ({"WindowCenter": 128, "WindowWidth": 256}, [0, 0, 50, 255])],
)
def test_dicom_values_are_rescaled_and_then_windowed(dtype, window, expected):
    values = np.array([[0, 1000, 1050, 2550]], dtype)

    content = encode_dicom(values, bit_count=13, RescaleSlope=1, RescaleIntercept=-1000, **window)

    assert decode_pixels(content)[0, :, 0].tolist() == expected


def test_dicom_lookup_table_is_applied():
    table = pydicom.Dataset()
    table.add_new("LUTDescriptor", "US", [3, 0, 12])
    table.add_new("LUTData", "US", [0, 819, 4095])

    content = encode_dicom(np.array([[0, 1, 2, 9]], np.uint16), VOILUTSequence=[table])

    assert decode_pixels(content)[0, :, 0].tolist() == [0, 51, 255, 255]


def test_unreadable_files_are_refused_with_their_cause():
    large = generate_pixels(0, (64, 64, 3))
    for content, expected_message in (
        (b"", "not a JPEG, PNG or DICOM"),
        (encode_image(RGB, "GIF"), "not a JPEG, PNG or DICOM"),
        (encode_image(large, "JPEG")[:-500], "truncated"),
        (encode_image(large)[:-500], "truncated"),
        (encode_dicom(large, "RGB")[:-500], "less than expected"),
        (encode_dicom(np.stack([GREY, GREY])), "1 frame, got 2"),
    ):
        with pytest.raises(LatticeError, match=expected_message):
            decode_pixels(content)


def test_pixel_count_is_limited(monkeypatch):
    monkeypatch.setattr(pixels, "MAX_PIXEL_COUNT", GREY.size - 1)
    for content in (encode_image(GREY), encode_dicom(GREY)):
        with pytest.raises(LatticeError, match="limit_exceeded"):
            decode_pixels(content)


def test_negative_rescale_slope_reverses_the_windowed_values():
    window = {"WindowCenter": 128, "WindowWidth": 256}

    content = encode_dicom(255 - GREY, RescaleSlope=-1, RescaleIntercept=255, **window)

    np.testing.assert_array_equal(decode_pixels(content)[..., 0], GREY)


@pytest.mark.parametrize(
    "attributes",
    [
        {"RescaleSlope": 1, "RescaleIntercept": 0},
        {"RescaleSlope": None, "RescaleIntercept": None},
        {"WindowCenter": 128, "WindowWidth": 256, "VOILUTFunction": ""},
    ],
)
def test_identity_or_empty_dicom_transform_keeps_the_pixels(attributes):
    content = encode_dicom(GREY // 2, **attributes)

    np.testing.assert_array_equal(decode_pixels(content)[..., 0], GREY // 2)
