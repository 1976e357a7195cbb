"""Public labelled image sets, read from git clones or IDX files. See README.md for credits."""

import csv
import gzip
import io
import re
import subprocess
import tarfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from calibration.corpus.embeddings import CameraSet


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

    def read_images(self, paths: Sequence[Path]) -> list[LabelledImage]:
        """Read the images of the single clone of `paths`."""
        (path,) = paths
        tree, extension = f"{self.commit}:{self.directory}", self.path_pattern.rpartition(".")[2]
        return [
            LabelledImage(content, match["class_name"], match.groupdict().get("subject", name))
            for name, content in _read_git_files(path, tree, f"*.{extension}")
            if (match := re.fullmatch(self.path_pattern, name))
        ]


@dataclass(frozen=True)
class Ham10000Source:
    """HAM10000 at DermaMNIST's resolution. A subject is a lesion."""

    def read_images(self, paths: Sequence[Path]) -> list[LabelledImage]:
        """Read the two clones of `paths`: that of the images, and that of the metadata."""
        images_path, metadata_path = paths
        names = ("dermamnist_split_info.csv", "HAM10000_metadata.csv")
        tree = "4214fdc:DermaMNIST/DermaMNIST_Analysis"
        files = dict(_read_git_files(metadata_path, tree, *names))
        files.update(_read_git_files(images_path, "20e5afe:data/images"))
        splits, metadata = (csv.DictReader(files[name].decode().splitlines()) for name in names)
        labels = {row["image_id"]: (row["dx"], row["lesion_id"]) for row in metadata}
        return [
            LabelledImage(
                files[f"DermaMNIST_{row['split']}_{row['index']:0>5}.jpg"], *labels[row["image_id"]]
            )
            for row in splits
        ]


@dataclass(frozen=True)
class IdxSource:
    """The four gzipped IDX files of a set in MNIST's layout."""

    def read_images(self, paths: Sequence[Path]) -> list[LabelledImage]:
        """Read the files in the single directory of `paths`, and encode each image as PGM."""
        (path,) = paths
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
    """A source of images, and how many cameras of each camera set photograph an image."""

    source: GitSource | Ham10000Source | IdxSource
    views_per_image: dict[CameraSet, int]

    def read_distinct_images(self, paths: Sequence[Path]) -> list[LabelledImage]:
        """Read the images at `paths`, keeping one of each group of byte-identical files."""
        return list({image.content: image for image in self.source.read_images(paths)}.values())


def _read_git_files(clone_path: Path, tree: str, *pathspecs: str) -> Iterator[tuple[str, bytes]]:
    """Yield the path and content of the files in `tree` that match `pathspecs`, if given."""
    command = ["git", "-C", str(clone_path), "archive", tree, *pathspecs]
    content = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        for member in archive:
            yield member.name, content[member.offset_data : member.offset_data + member.size]


_CLASS = r"(?P<class_name>[^/]+)"
IMAGE_SETS = {
    "cifar10": ImageSet(
        GitSource("d7d0561", "", rf"(train|test)/{_CLASS}/.+\.jpg"), {"mild": 2, "strong": 2}
    ),
    "fashion": ImageSet(IdxSource(), {"mild": 2, "strong": 2}),
    "cifar100": ImageSet(GitSource("b105b30", "", rf"(train|test)/{_CLASS}/.+\.png"), {"mild": 2}),
    "gtsrb": ImageSet(
        GitSource("9adc172", "GTSRB/Final_Training/Images", rf"(?P<subject>{_CLASS}/\d+)_.+\.ppm"),
        {"mild": 3, "strong": 4},
    ),
    "tiny_imagenet": ImageSet(
        GitSource("6125d8a", "tiny-imagenet-200/train", rf"{_CLASS}/images/.+\.JPEG"), {"mild": 2}
    ),
    "mednist": ImageSet(
        GitSource("a8942ee", "resized", rf"{_CLASS}/.+\.jpeg"), {"mild": 1, "strong": 2}
    ),
    "plankton": ImageSet(
        GitSource("e0eff0e", "train", rf"{_CLASS}/.+\.jpg"), {"mild": 3, "strong": 3}
    ),
    "blood": ImageSet(
        GitSource("d2e7b75", "PBC_dataset_normal_DIB", rf"{_CLASS}/\w+\.jpg"), {"strong": 6}
    ),
    "ham10000": ImageSet(Ham10000Source(), {"strong": 8}),
    "malaria": ImageSet(
        GitSource("e5eb02c", "malaria-dataset", rf"{_CLASS}/(?P<subject>C\d+).+\.png"),
        {"strong": 4},
    ),
    "scenes": ImageSet(
        GitSource("f1387f3", "", rf"(seg_(train|test)/){{2}}{_CLASS}/.+\.jpg"), {"strong": 6}
    ),
    "faces": ImageSet(
        GitSource("8d42927", "", rf"[a-z]+/{_CLASS}/[A-Za-z]+_\d+\.jpg"), {"strong": 3}
    ),
}
