"""Simulated cameras, which shift a site's images before they are embedded."""

import io
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageFilter

_SENSOR_PIXELS = 64
_CAMERA_SEVERITIES = (0.3, 0.6, 1.0, 1.4)


@dataclass(frozen=True)
class Camera:
    """Optics and color response. Lengths are in sensor pixels, and intensities in [0, 1]."""

    field_of_view: float
    blur_radius: float
    channel_gains: NDArray[np.float32]
    gamma: float
    vignetting: float
    noise_deviation: float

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
        return image.resize((size, size), Image.Resampling.BICUBIC)


def draw_cameras(random: np.random.Generator) -> list[Camera]:
    """Draw the cameras of one image set, in order of increasing distortion."""
    return [
        Camera(
            field_of_view=1 - severity * random.uniform(0, 0.12),
            blur_radius=severity * random.uniform(0.1, 0.9),
            channel_gains=random.lognormal(0, 0.12 * severity, 3).astype(np.float32),
            gamma=random.lognormal(0, 0.25 * severity),
            vignetting=severity * random.uniform(0, 0.4),
            noise_deviation=severity * random.uniform(0, 0.025),
        )
        for severity in _CAMERA_SEVERITIES
    ]
