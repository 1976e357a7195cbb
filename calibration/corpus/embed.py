"""Photograph an image set with simulated cameras, and embed every view."""

import argparse
import multiprocessing
import os
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from calibration.corpus.cameras import Camera, draw_mild_cameras, draw_strong_cameras
from calibration.corpus.embeddings import ENCODERS, CameraSet, EmbeddingStore, ViewIndex
from calibration.corpus.encoders import Encoder, load_encoder
from calibration.corpus.image_sets import IMAGE_SETS, LabelledImage

_BATCH_SIZE = 64
_MIN_STRONG_CAMERA_COUNT = 6
_DEFAULT_ENCODERS = ("resnet18", "dinov2", "resnet50")


@dataclass(frozen=True)
class _EmbeddingJob:
    views: Sequence[tuple[Camera, bytes]]
    encode_images: Encoder
    input_pixels: int
    seed: int


_job: _EmbeddingJob  # Forked workers inherit it, so that no image or model is pickled.


def _embed_batch(start: int) -> NDArray[np.float16]:
    random = np.random.default_rng([_job.seed, start])
    views = _job.views[start : start + _BATCH_SIZE]
    images = [camera.render_view(content, _job.input_pixels, random) for camera, content in views]
    return _job.encode_images(np.stack(images))


def draw_views(
    images: Sequence[LabelledImage],
    views_per_image: int,
    camera_count: int,
    random: np.random.Generator,
) -> ViewIndex:
    """Assign each image to `views_per_image` different cameras."""
    class_names, labels = np.unique([image.class_name for image in images], return_inverse=True)
    patients = np.unique([image.subject for image in images], return_inverse=True)[1]
    cameras = random.random((len(images), camera_count)).argsort(axis=1)[:, :views_per_image]
    indices = np.repeat(np.arange(len(images)), views_per_image)
    return ViewIndex(class_names, labels[indices], indices, patients[indices], cameras.ravel())


def embed_image_set(
    store: EmbeddingStore,
    source_paths: Sequence[Path],
    encoder_names: Sequence[str],
    worker_count: int,
) -> None:
    """Write the view index of `store.image_set`, and its features for each encoder."""
    global _job
    image_set = IMAGE_SETS[store.image_set]
    views_per_image = image_set.views_per_image[store.camera_set]
    seed = zlib.crc32(store.name.encode())
    random = np.random.default_rng(seed)
    if store.camera_set == "mild":
        cameras = draw_mild_cameras(random)
    else:
        cameras = draw_strong_cameras(max(views_per_image, _MIN_STRONG_CAMERA_COUNT), random)
    images = image_set.read_distinct_images(source_paths)
    index = draw_views(images, views_per_image, len(cameras), random)
    store.write_index(index)
    views = [
        (cameras[camera_index], images[image_index].content)
        for camera_index, image_index in zip(index.camera_indices, index.image_indices, strict=True)
    ]
    for name in encoder_names:
        spec = ENCODERS[name]
        _job = _EmbeddingJob(views, load_encoder(spec, _BATCH_SIZE), spec.input_pixels, seed)
        with multiprocessing.get_context("fork").Pool(worker_count) as pool:
            batches = pool.map(_embed_batch, range(0, len(views), _BATCH_SIZE), chunksize=2)
        np.save(store.get_features_path(name), np.concatenate(batches))
        print(f"{store.get_features_path(name)}: {len(views)} views of {len(images)} images")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image_set", choices=IMAGE_SETS)
    parser.add_argument("sources", type=Path, nargs="+", help="git clones, or the IDX directory")
    parser.add_argument("--cameras", choices=get_args(CameraSet), default="mild")
    parser.add_argument("--corpus", type=Path, required=True, help="the corpus directory")
    parser.add_argument("--encoders", nargs="+", choices=ENCODERS, default=_DEFAULT_ENCODERS)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    store = EmbeddingStore(arguments.corpus, arguments.image_set, arguments.cameras)
    embed_image_set(store, arguments.sources, arguments.encoders, arguments.workers)


if __name__ == "__main__":
    main()
