"""Embeds a directory of images into a record file."""

import hashlib
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.embedding.checkpoint import Checkpoint, open_checkpoint
from lattice_exchange.embedding.encoder import Encoder, read_file
from lattice_exchange.embedding.image_directory import ImageDirectory
from lattice_exchange.embedding.label_sheets import ImageRecord, match_rows
from lattice_exchange.embedding.parallel import count_usable_cores, map_in_threads
from lattice_exchange.embedding.pixel_ids import hash_image
from lattice_exchange.embedding.pixels import Pixels, decode_pixels, enable_buffer_reuse
from lattice_exchange.embedding.record_files import write_record_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file

_MAX_BATCH_SIZE = 8
_MIN_BATCHES_PER_THREAD = 16
_MAX_DECODED_BYTES = 2**23
_MAX_REPORTED_SKIP_COUNT = 10


@dataclass(frozen=True)
class EmbeddingReport:
    """The result of a run.

    Attributes:
        resumed_count: Images whose features were in the checkpoint.
        failed_count: Rows or images that were reported as errors, and are not in the output.
        skipped_count: Images that the sheet does not name, and copies of another image.
    """

    output_file: Path
    encoder_sha256: str
    record_count: int
    resumed_count: int
    failed_count: int
    skipped_count: int


class _ImageResult(NamedTuple):
    """`features` is None if the checkpoint already has them, or while there are `pixels`."""

    file_hash: bytes
    pixel_hash: str | None
    pixels: Pixels | None = None
    features: bytes | None = None


@dataclass
class EmbeddingRun:
    """One run of `lattice embed`.

    Attributes:
        report_message: Receives one line for each failure, and for the first skipped images.
        report_progress: Receives the completed and the total image count.
        allows_partial: Write the other records if some fail.
        keeps_checkpoint: Keep the checkpoint also after a run without failures.
    """

    encoder: Encoder
    directory: ImageDirectory
    report_message: Callable[[str], None]
    report_progress: Callable[[int, int], None] = lambda *_: None
    thread_count: int | None = None
    allows_partial: bool = False
    keeps_checkpoint: bool = False
    _resumed_count: int = field(default=0, init=False)
    _failed_count: int = field(default=0, init=False)
    _skip_messages: list[str] = field(default_factory=list, init=False)

    def write_records(
        self, rows: Sequence[ImageRecord] | None, output_file: Path
    ) -> EmbeddingReport:
        """Embed the images of a sheet's `rows`, or all images if that is None."""
        records = self._select_records(rows)
        checkpoint_file = output_file.with_name(f"{output_file.name}.checkpoint")
        with open_checkpoint(checkpoint_file, self.encoder.sha256) as checkpoint:
            file_hashes = self._embed_records(records, checkpoint)
            has_pixel_ids = records[0].record_id is None
            records = self._remove_repeated_ids(
                file_hashes, checkpoint, has_pixel_ids=has_pixel_ids
            )
            self._write_skip_file(output_file.with_name(f"{output_file.name}.skipped.txt"))
            if not records:
                raise LatticeError(ErrorCode.EMPTY_DATASET, "no image could be embedded")
            if self._failed_count and not self.allows_partial:
                raise build_file_error(
                    f"{self._failed_count} rows or images failed, so {output_file} was not "
                    f"written: correct them, or pass `allow_partial` to write the other "
                    f"{len(records)}. The next run resumes from {checkpoint_file}"
                )
            write_record_file(
                output_file,
                records,
                lambda record: checkpoint.read_features(file_hashes[record]),
                self.encoder,
            )
        if not (self.keeps_checkpoint or self._failed_count):
            checkpoint_file.unlink()
        counts = (len(records), self._resumed_count, self._failed_count, len(self._skip_messages))
        return EmbeddingReport(output_file, self.encoder.sha256, *counts)

    def _select_records(self, rows: Sequence[ImageRecord] | None) -> list[ImageRecord]:
        root = self.directory.root
        if not self.directory.files:
            raise LatticeError(ErrorCode.EMPTY_DATASET, f"{root} has no image files")
        if rows is None:
            return [ImageRecord(file) for file in self.directory.files]
        records, unlisted_files = match_rows(rows, self.directory, self._report_failure)
        for file in unlisted_files:
            self._report_skipped(f"{file!r} has no row in the sheet")
        if not records:
            raise LatticeError(ErrorCode.EMPTY_DATASET, f"no valid row names an image in {root}")
        return records

    def _embed_records(
        self, records: Sequence[ImageRecord], checkpoint: Checkpoint
    ) -> dict[ImageRecord, bytes]:
        """Return the file hash of each readable record, which now has a record ID."""
        file_hashes = {}
        thread_count = self.thread_count or count_usable_cores()
        enable_buffer_reuse(thread_count)
        size = min(len(records) // (_MIN_BATCHES_PER_THREAD * thread_count) + 1, _MAX_BATCH_SIZE)
        batches = (records[start : start + size] for start in range(0, len(records), size))
        embed_batch = partial(self._embed_batch, checkpoint.read_pixel_hashes())
        with closing(map_in_threads(embed_batch, batches, thread_count)) as batch_results:
            results = chain.from_iterable(batch_results)
            for index, (record, result) in enumerate(zip(records, results, strict=True)):
                if isinstance(result, str):
                    self._report_failure(f"{record.file!r}: {result}")
                else:
                    file_hash, pixel_hash, _, features = result
                    if features is None:
                        self._resumed_count += 1
                    else:
                        checkpoint.add_features(file_hash, pixel_hash, features)
                    record_id = record.record_id or f"pixels:{pixel_hash}"
                    file_hashes[record._replace(record_id=record_id)] = file_hash
                self.report_progress(index + 1, len(records))
        return file_hashes

    def _embed_batch(
        self, pixel_hashes: Mapping[bytes, str | None], records: Sequence[ImageRecord]
    ) -> list[_ImageResult | str]:
        """Return each record's result, or an error message. Runs in a worker thread.

        Small images are decoded together, since the encoder evicts the decoder from the CPU caches.
        """
        results: list[_ImageResult | str] = []
        start_index = byte_count = 0
        for record in records:
            results.append(self._decode_record(pixel_hashes, record))
            byte_count += _count_pixel_bytes(results[-1])
            if byte_count > _MAX_DECODED_BYTES or len(results) == len(records):
                results[start_index:] = map(self._add_features, results[start_index:])
                start_index, byte_count = len(results), 0
        return results

    def _decode_record(
        self, pixel_hashes: Mapping[bytes, str | None], record: ImageRecord
    ) -> _ImageResult | str:
        try:
            content = read_file(self.directory.root / record.file)
            file_hash = hashlib.sha256(content).digest()
            if file_hash in pixel_hashes and (record.record_id or pixel_hashes[file_hash]):
                return _ImageResult(file_hash, pixel_hashes[file_hash])
            pixels = decode_pixels(content)
            pixel_hash = None if record.record_id else hash_image(content, pixels)
            return _ImageResult(file_hash, pixel_hash, pixels)
        except LatticeError as error:
            return error.message

    def _add_features(self, result: _ImageResult | str) -> _ImageResult | str:
        if isinstance(result, str) or result.pixels is None:
            return result
        try:
            features = self.encoder.embed_pixels(result.pixels)
        except LatticeError as error:
            return error.message
        return result._replace(pixels=None, features=features.tobytes())

    def _remove_repeated_ids(
        self,
        file_hashes: Mapping[ImageRecord, bytes],
        checkpoint: Checkpoint,
        *,
        has_pixel_ids: bool,
    ) -> list[ImageRecord]:
        """Keep the first of several copies, and none of the records that disagree under one ID."""

        def read_content(record: ImageRecord) -> bytes:
            # Images whose pixels differ can have one `hash_image`.
            file_hash = file_hashes[record]
            return checkpoint.read_features(file_hash) if has_pixel_ids else file_hash

        records_by_id = defaultdict(list)
        for record in file_hashes:
            records_by_id[record.record_id].append(record)
        records = []
        for first, *others in records_by_id.values():
            if all(
                other._replace(file=first.file) == first
                and read_content(other) == read_content(first)
                for other in others
            ):
                records.append(first)
                for other in others:
                    self._report_skipped(f"{other.file!r} is a copy of {first.file!r}")
                continue
            shared = "pixels" if has_pixel_ids else "record ID"
            for record, other in [(first, others[0]), *((other, first) for other in others)]:
                self._report_failure(
                    f"{record.file!r} has the {shared} of {other.file!r}, but their records differ"
                )
        return records

    def _report_failure(self, message: str) -> None:
        self._failed_count += 1
        self.report_message(f"failed: {message}")

    def _report_skipped(self, message: str) -> None:
        self._skip_messages.append(message)
        if len(self._skip_messages) <= _MAX_REPORTED_SKIP_COUNT:
            self.report_message(f"skipped: {message}")

    def _write_skip_file(self, path: Path) -> None:
        """List every skipped image in `path` if some were not reported, or else delete `path`."""
        unreported_count = len(self._skip_messages) - _MAX_REPORTED_SKIP_COUNT
        if unreported_count <= 0:
            path.unlink(missing_ok=True)
            return
        write_private_file(path, "".join(f"{line}\n" for line in self._skip_messages).encode())
        self.report_message(f"skipped: {unreported_count} more; {path} names every skipped image")


def _count_pixel_bytes(result: _ImageResult | str) -> int:
    return 0 if isinstance(result, str) or result.pixels is None else result.pixels.nbytes
