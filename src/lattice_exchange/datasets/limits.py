"""Limits on input tables. Each is checked before the memory that it bounds is allocated."""

MAX_INPUT_WIDTH = 8_192
MAX_CLASS_COUNT = 128
MAX_LABEL_LENGTH = 256
# A table that is streamed in blocks.
MAX_ROW_COUNT = 20_000_000
# A table that is read whole: 1 GiB as float32.
MAX_LOADED_VALUE_COUNT = 2**28
