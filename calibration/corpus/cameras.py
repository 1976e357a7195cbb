"""Simulated cameras, which shift a site's images before they are embedded."""

import io
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageEnhance, ImageFilter

_SENSOR_PIXELS = 64
_MILD_SEVERITIES = (0.3, 0.6, 1.0, 1.4)
_STRONG_SEVERITY_RANGE = (0.6, 2.0)


@dataclass(frozen=True)
class ImageProcessing:
    """A camera's mounting and firmware. A `saturation` or `contrast` of 1 changes nothing."""

    rotation_degrees: float
    saturation: float
    contrast: float
    stored_pixels: int
    jpeg_quality: int

    def process_image(self, image: Image.Image) -> Image.Image:
        """Return `image` as it is decoded from the camera's file."""
        image = image.rotate(self.rotation_degrees, Image.Resampling.BILINEAR)
        image = ImageEnhance.Color(image).enhance(self.saturation)
        image = ImageEnhance.Contrast(image).enhance(self.contrast)
        file = io.BytesIO()
        image.resize((self.stored_pixels,) * 2).save(file, "JPEG", quality=self.jpeg_quality)
        return Image.open(file)


@dataclass(frozen=True)
class Camera:
    """Optics and color response. Lengths are in sensor pixels, and intensities in [0, 1]."""

    field_of_view: float
    blur_radius: float
    channel_gains: NDArray[np.float32]
    gamma: float
    vignetting: float
    noise_deviation: float
    processing: ImageProcessing | None = None

    def render_view(self, content: bytes, size: int, random: np.random.Generator) -> Image.Image:
        """Photograph the image file `content` with random framing, exposure and noise."""
        image = Image.open(io.BytesIO(content)).convert("RGB")
        extent = self.field_of_view * random.uniform(0.85, 1.0, 2)
        corner = (1 - extent) * random.random(2)
        box = np.concatenate([corner, corner + extent]) * np.tile(image.size, 2)
        image = image.resize((_SENSOR_PIXELS,) * 2, Image.Resampling.BICUBIC, tuple(box))
        image = image.filter(ImageFilter.GaussianBlur(self.blur_radius))
        pixels = (np.asarray(image, np.float32) / 255) ** self.gamma
        squared_offsets = np.linspace(-1, 1, _SENSOR_PIXELS, dtype=np.float32) ** 2
        falloff = 1 - self.vignetting * np.add.outer(squared_offsets, squared_offsets) / 2
        pixels *= falloff[:, :, None] * self.channel_gains * random.lognormal(0, 0.08)
        pixels += self.noise_deviation * random.standard_normal(pixels.shape, np.float32)
        image = Image.fromarray(np.rint(255 * pixels.clip(0, 1)).astype(np.uint8))
        if self.processing is not None:
            image = self.processing.process_image(image)
        return image.resize((size, size), Image.Resampling.BICUBIC)


def draw_mild_cameras(random: np.random.Generator) -> list[Camera]:
    """Draw four cameras that differ only in their optics and color response."""
    return [_draw_camera(severity, random) for severity in _MILD_SEVERITIES]


def draw_strong_cameras(camera_count: int, random: np.random.Generator) -> list[Camera]:
    """Draw cameras with larger distortions, each with its own `ImageProcessing`."""
    return [
        replace(
            _draw_camera(severity, random),
            processing=ImageProcessing(
                rotation_degrees=random.uniform(-20, 20) * (random.random() < 0.4),
                saturation=random.uniform(0.3, 1.6),
                contrast=random.lognormal(0, 0.25),
                stored_pixels=int(random.integers(32, _SENSOR_PIXELS + 1)),
                jpeg_quality=int(random.integers(45, 96)),
            ),
        )
        for severity in np.linspace(*_STRONG_SEVERITY_RANGE, camera_count).tolist()
    ]


def _draw_camera(severity: float, random: np.random.Generator) -> Camera:
    return Camera(
        field_of_view=1 - severity * random.uniform(0, 0.12),
        blur_radius=severity * random.uniform(0.1, 0.9),
        channel_gains=random.lognormal(0, 0.12 * severity, 3).astype(np.float32),
        gamma=random.lognormal(0, 0.25 * severity),
        vignetting=severity * random.uniform(0, 0.4),
        noise_deviation=severity * random.uniform(0, 0.025),
    )
