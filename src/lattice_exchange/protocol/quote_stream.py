"""The JSON messages of the WebSocket that carries any number of concurrent quote requests."""

from typing import Annotated

import msgspec

QUOTE_STREAM_PATH = "/v1/quote-stream"
# A message over the limit of a JSON body closes the stream, so the SDK sends a large one over HTTP.
MAX_STREAMED_BODY_BYTES = 2**18

RequestId = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class StreamRequest(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Requests a quote for the `QuoteRequest` in `body`. Without one, it cancels `request_id`.

    Attributes:
        request_id: Numbers the requests of this stream.
        x_request_id: The header `X-Request-ID`.
        traceparent: The header of that name.
        timeout_seconds: The header `Lattice-Timeout-Seconds`.
    """

    request_id: RequestId
    body: msgspec.Raw = msgspec.Raw()
    x_request_id: str = ""
    traceparent: str = ""
    timeout_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None


class StreamResponse(msgspec.Struct, frozen=True):
    """The status, headers and body with which `POST /v1/quotes` would have answered."""

    request_id: RequestId
    status: int
    body: msgspec.Raw
    queue_seconds: float
    retry_after: str = ""
    task_node: str = ""
    x_request_id: str = ""
