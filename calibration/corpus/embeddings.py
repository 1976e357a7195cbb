"""The stored embeddings of an image set: one row for each view of an image by a camera."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

CameraSet = Literal["mild", "strong"]
"""How much the simulated cameras of an image set differ from each other."""


@dataclass(frozen=True)
class EncoderSpec:
    """A Hugging Face model, the side of its input images and the width of its output."""

    model_name: str
    input_pixels: int
    width: int


ENCODERS = {
    "resnet18": EncoderSpec("timm/resnet18.a1_in1k", 96, 512),
    "dinov2": EncoderSpec("facebook/dinov2-small", 98, 384),
    "resnet50": EncoderSpec("timm/resnet50.a1_in1k", 96, 2_048),
    "vit": EncoderSpec("google/vit-base-patch16-224", 80, 768),
}


@dataclass(frozen=True)
class ViewIndex:
    """What each row shows. It is the same for every encoder and on every processor.

    Attributes:
        class_names: The set's classes, sorted.
        labels: Each view's index into `class_names`.
        image_indices: Each view's source image.
        patient_indices: Equal for all views of one physical subject.
        camera_indices: Each view's camera.
    """

    class_names: NDArray[np.str_]
    labels: NDArray[np.int64]
    image_indices: NDArray[np.int64]
    patient_indices: NDArray[np.int64]
    camera_indices: NDArray[np.int64]


@dataclass(frozen=True)
class EmbeddingStore:
    """The files of `image_set` and `camera_set` under `corpus_directory`."""

    corpus_directory: Path
    image_set: str
    camera_set: CameraSet = "mild"

    @property
    def name(self) -> str:
        """The name of the store's directory, and the seed of its cameras."""
        return self.image_set + "-strong" * (self.camera_set == "strong")

    @property
    def _index_path(self) -> Path:
        return self.corpus_directory / "embeddings" / self.name / "views.npz"

    def get_features_path(self, encoder_name: str) -> Path:
        """Return the path of the float16 array of shape (view_count, width)."""
        return self._index_path.with_name(f"{encoder_name}.npy")

    def write_index(self, index: ViewIndex) -> None:
        """Store `index`, creating the set's directory."""
        self._index_path.parent.mkdir(parents=True, exist_ok=True)
        np.savez_compressed(self._index_path, **vars(index))

    def read_index(self) -> ViewIndex:
        """Load the stored index."""
        with np.load(self._index_path) as arrays:
            return ViewIndex(**arrays)
