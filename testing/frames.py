"""Rebuilds whole messages from the frames that one end of a gateway connection has sent."""

import msgspec

from lattice_exchange.protocol.gateway.pieces import Piece
from lattice_exchange.protocol.gateway.seller_channel import decode_frame, encode_frame


class MessageAssembler:
    """Joins pieces, so that a search for a record cannot miss one that spans two of them.

    Attributes:
        contents: The bytes of each split message by its digest, also if it is incomplete.
    """

    def __init__(self):
        self.contents = {}

    def add_frame(self, data):
        """Return the frame of the unsplit message that `data` is or completes, or None."""
        frame = decode_frame(data)
        if frame.kind == "acknowledgement":
            return None
        if frame.kind != "piece":
            return data
        piece = msgspec.msgpack.decode(frame.body, type=Piece)
        content = self.contents.setdefault(piece.digest, bytearray(piece.total_bytes))
        end = piece.offset + len(piece.content)
        content[piece.offset : end] = piece.content
        if end < piece.total_bytes:
            return None
        return encode_frame(piece.kind, frame.request_id, msgspec.Raw(bytes(content)))
