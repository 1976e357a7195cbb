"""Objects in an S3-compatible bucket, which must support conditional writes."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta

from obstore.exceptions import AlreadyExistsError, BaseError
from obstore.store import S3Store

from lattice_exchange.objects.backend import ObjectBackend
from lattice_exchange.objects.base import ObjectUnavailableError
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_MAX_RETRY_COUNT = 4
_CONFLICT_BACKOFF_SECONDS = 0.1
_RETRY_TIMEOUT = timedelta(seconds=60)


class BucketBackend(ObjectBackend):
    """The objects under `s3://BUCKET/PREFIX`. The standard `AWS_*` variables configure it."""

    def __init__(self, url: str) -> None:
        self.location = url
        # Without them, the library would request credentials from an instance metadata service.
        if not all(map(os.environ.get, _CREDENTIAL_VARIABLES)):
            message = f"the bucket {url} needs the variables {' and '.join(_CREDENTIAL_VARIABLES)}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        is_plain_http = os.environ.get("AWS_ENDPOINT_URL", "").startswith("http://")
        with self._convert_errors():
            self._bucket = S3Store.from_url(
                url,
                client_options={"allow_http": is_plain_http},
                retry_config={"max_retries": _MAX_RETRY_COUNT, "retry_timeout": _RETRY_TIMEOUT},
            )

    def find_object(self, name: str) -> bytes | None:
        with self._convert_errors(), suppress(FileNotFoundError):
            return bytes(self._bucket.get(name).bytes())
        return None

    def has_object(self, name: str) -> bool:
        with self._convert_errors(), suppress(FileNotFoundError):
            self._bucket.head(name)
            return True
        return False

    def create_object(self, name: str, content: bytes) -> bool:
        for attempt_index in range(_MAX_RETRY_COUNT + 1):
            time.sleep(attempt_index * _CONFLICT_BACKOFF_SECONDS)
            with self._convert_errors(), suppress(AlreadyExistsError):
                self._bucket.put(name, content, mode="create", use_multipart=False)
                return True
            # The library also raises it for HTTP 409, after which S3 may have stored nothing.
            if self.has_object(name):
                return False
        message = f"the bucket {self.location} answers each upload of {name} with a conflict"
        raise ObjectUnavailableError(message)

    def replace_object(self, name: str, content: bytes) -> None:
        with self._convert_errors():
            self._bucket.put(name, content, use_multipart=False)

    def remove_objects(self, path: str) -> None:
        with self._convert_errors():
            self._bucket.delete([path, *self.list_names(f"{path}/")])

    def list_children(self, directory_name: str) -> list[str]:
        with self._convert_errors():
            listing = self._bucket.list_with_delimiter(directory_name)
        paths = [*listing["common_prefixes"], *(item["path"] for item in listing["objects"])]
        return [path.rpartition("/")[2] for path in paths]

    def list_names(self, prefix: str) -> list[str]:
        with self._convert_errors():  # The library matches only whole path components.
            pages = self._bucket.list(prefix.rpartition("/")[0] or None)
            return [
                item["path"] for page in pages for item in page if item["path"].startswith(prefix)
            ]

    def measure_disk(self) -> None:
        return None

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (BaseError, FileNotFoundError) as error:
            cause = str(error).partition("\n\nDebug source")[0]
            message = f"a request to the bucket {self.location} failed: {cause}"
            raise ObjectUnavailableError(message) from error
