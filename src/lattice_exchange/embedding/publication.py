"""Builds the files that an operator publishes with a schema."""

from pathlib import Path
from typing import NamedTuple

import msgspec

from lattice_exchange.datasets.limits import require_at_most
from lattice_exchange.datasets.probes import MAX_PROBE_COUNT, Probe, ProbeSet
from lattice_exchange.embedding.encoder import Encoder, read_file
from lattice_exchange.embedding.image_directory import ImageDirectory
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors


class SchemaFiles(NamedTuple):
    """A validated encoder, its file, and its encoded `ProbeSet` or else no bytes."""

    encoder: Encoder
    encoder_content: bytes
    probe_content: bytes = b""


def build_schema_files(encoder_file: Path, probe_directory: Path | None) -> SchemaFiles:
    """Validate `encoder_file`, and embed the images in `probe_directory` with it."""
    with prefix_errors(str(encoder_file)):
        encoder = Encoder(content := read_file(encoder_file))
    if probe_directory is None:
        return SchemaFiles(encoder, content)
    files = ImageDirectory(probe_directory).files if probe_directory.is_dir() else []
    if not files:
        raise LatticeError(ErrorCode.EMPTY_DATASET, f"{probe_directory} is no directory of images")
    require_at_most("the probe image count", len(files), MAX_PROBE_COUNT)
    paths = [probe_directory / file for file in files]
    probes = [
        Probe(read_file(path), features.tolist())
        for path, features in zip(paths, encoder.embed_images(paths), strict=True)
    ]
    return SchemaFiles(encoder, content, msgspec.msgpack.encode(ProbeSet(probes)))
