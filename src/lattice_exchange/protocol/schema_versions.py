"""The consecutive numbers of a market's schemas. A message that names none means the first."""

from typing import Annotated

import msgspec

FIRST_SCHEMA_VERSION = 1
MAX_SCHEMA_VERSION = 16

SchemaVersion = Annotated[int, msgspec.Meta(ge=FIRST_SCHEMA_VERSION, le=MAX_SCHEMA_VERSION)]
OptionalSchemaVersion = SchemaVersion | msgspec.UnsetType


def encode_schema_version(schema_version: int) -> OptionalSchemaVersion:
    """Return a field value that is omitted for the first schema, so that no ID or hash changes."""
    return msgspec.UNSET if schema_version == FIRST_SCHEMA_VERSION else schema_version


def decode_schema_version(field_value: OptionalSchemaVersion) -> int:
    """Return the inverse of `encode_schema_version`."""
    return FIRST_SCHEMA_VERSION if field_value is msgspec.UNSET else field_value
