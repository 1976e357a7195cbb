"""An archive in an S3-compatible bucket."""

from lattice_exchange.objects.bucket import BucketBackend
from lattice_exchange.recovery.archive.objects import ArchiveBackend


class BucketObjects(BucketBackend, ArchiveBackend):
    """The archive under `s3://BUCKET/PREFIX`."""
