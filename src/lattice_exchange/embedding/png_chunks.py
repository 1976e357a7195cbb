"""Removes the metadata of a PNG file that the conversion ignores, before Pillow can refuse it."""

PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"
PNG_BIT_DEPTH_OFFSET = 24
_USED_ANCILLARY_TYPES = (b"tRNS", b"eXIf", b"acTL", b"fcTL", b"fdAT")
# Pillow also finds the orientation in text chunks with these keywords.
_ORIENTATION_KEYWORDS = (b"XML:com.adobe.xmp\0", b"Raw profile type exif\0", b"exif\0")
# The length, the type and the checksum.
_CHUNK_OVERHEAD_BYTES = 12


def remove_unused_chunks(content: bytes) -> bytes:
    """Return the PNG file `content` with only the chunks that affect its upright pixels."""
    parts, kept_start, start = [], 0, len(PNG_SIGNATURE)
    while start + _CHUNK_OVERHEAD_BYTES <= len(content):
        chunk_type = content[start + 4 : start + 8]
        stop = start + _CHUNK_OVERHEAD_BYTES + int.from_bytes(content[start : start + 4])
        if chunk_type == b"IEND" or not chunk_type.isalpha() or stop > len(content):
            break
        is_used = chunk_type[:1].isupper() or chunk_type in _USED_ANCILLARY_TYPES
        if not (is_used or content.startswith(_ORIENTATION_KEYWORDS, start + 8)):
            parts.append(content[kept_start:start])
            kept_start = stop
        start = stop
    return b"".join([*parts, content[kept_start:]])
