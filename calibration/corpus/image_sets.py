"""Public labelled image sets, read from git clones or IDX files. See README.md for credits."""

import gzip
import io
import re
import subprocess
import tarfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np


@dataclass(frozen=True)
class LabelledImage:
    """An encoded image file. Images with equal `subject` show one physical object."""

    content: bytes
    class_name: str
    subject: str


@dataclass(frozen=True)
class GitSource:
    """Image files at `commit` whose paths under `directory` match `path_pattern`.

    `path_pattern` has a group `class_name`, and a group `subject` if images share subjects.
    """

    commit: str
    directory: str
    path_pattern: str

    def read_images(self, path: Path) -> list[LabelledImage]:
        """Read the images of the clone at `path`, which needs no work tree."""
        command = ["git", "-C", str(path), "archive", f"{self.commit}:{self.directory}"]
        content = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
        images = []
        with tarfile.open(fileobj=io.BytesIO(content)) as archive:
            for member in archive:
                if match := re.fullmatch(self.path_pattern, member.name):
                    image = content[member.offset_data : member.offset_data + member.size]
                    subject = match.groupdict().get("subject", member.name)
                    images.append(LabelledImage(image, match["class_name"], subject))
        return images


@dataclass(frozen=True)
class IdxSource:
    """The four gzipped IDX files of a set in MNIST's layout."""

    def read_images(self, path: Path) -> list[LabelledImage]:
        """Read the files in the directory `path`, and encode each image as PGM."""
        images = []
        for split in ("train", "t10k"):
            pixels = gzip.decompress((path / f"{split}-images-idx3-ubyte.gz").read_bytes())
            labels = gzip.decompress((path / f"{split}-labels-idx1-ubyte.gz").read_bytes())[8:]
            rows = np.frombuffer(pixels, np.uint8, offset=16).reshape(len(labels), 28 * 28)
            images += [
                LabelledImage(b"P5 28 28 255\n" + row.tobytes(), str(label), f"{split}/{index}")
                for index, (row, label) in enumerate(zip(rows, labels, strict=True))
            ]
        return images


@dataclass(frozen=True)
class ImageSet:
    """A source of images, and the number of different cameras that photograph each image."""

    source: GitSource | IdxSource
    views_per_image: int

    def read_distinct_images(self, path: Path) -> list[LabelledImage]:
        """Read the images at `path`, keeping one of each group of byte-identical files."""
        return list({image.content: image for image in self.source.read_images(path)}.values())


_CLASS = r"(?P<class_name>[^/]+)"
IMAGE_SETS = {
    "cifar10": ImageSet(GitSource("d7d0561", "", rf"(train|test)/{_CLASS}/.+\.jpg"), 2),
    "fashion": ImageSet(IdxSource(), 2),
    "cifar100": ImageSet(GitSource("b105b30", "", rf"(train|test)/{_CLASS}/.+\.png"), 2),
    "gtsrb": ImageSet(
        GitSource("9adc172", "GTSRB/Final_Training/Images", rf"(?P<subject>{_CLASS}/\d+)_.+\.ppm"),
        3,
    ),
    "tiny_imagenet": ImageSet(
        GitSource("6125d8a", "tiny-imagenet-200/train", rf"{_CLASS}/images/.+\.JPEG"), 2
    ),
    "mednist": ImageSet(GitSource("a8942ee", "resized", rf"{_CLASS}/.+\.jpeg"), 1),
    "plankton": ImageSet(GitSource("e0eff0e", "train", rf"{_CLASS}/.+\.jpg"), 3),
}
