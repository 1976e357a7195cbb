"""An archive in an S3-compatible bucket."""

from lattice_exchange.objects.bucket import BucketBackend
from lattice_exchange.store.archive.objects import ObjectStore


class BucketObjects(BucketBackend, ObjectStore):
    """The archive under `s3://BUCKET/PREFIX`."""
