"""The spans of the current request, as a tree in memory.

Every request is recorded, because only its end shows whether it was slow. So a span has no ID and
no lock, and becomes an OpenTelemetry span only if its trace is exported (journal/tracing.md).

Invariants:
- Outside a request, and under a span that has ended, nothing is recorded. A long-lived task that
  a request has started therefore does not keep its trace growing.
- Times are `time.monotonic()` of this machine. `attach_remote_span` converts another machine's.
- Work that several requests share has one span, which is a child in each of their trees.
- A name or an attribute holds only constants, IDs, counts and durations: never a record's value,
  a request's body or an error's message.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from types import TracebackType

import msgspec

from lattice_exchange.protocol.api_traces import AttributeValue, SpanKind
from lattice_exchange.protocol.errors import LatticeError

MAX_CHILD_COUNT = 256


class Span(msgspec.Struct, array_like=True):
    """One step of a request. `ended_at` is None while it runs."""

    name: str
    kind: SpanKind
    started_at: float
    ended_at: float | None = None
    attributes: dict[str, AttributeValue] = {}
    children: "list[Span]" = []

    def add_child(self, child: "Span") -> None:
        """Record `child`, unless this span has ended or has `MAX_CHILD_COUNT` children."""
        if self.ended_at is None and len(self.children) < MAX_CHILD_COUNT:
            self.children.append(child)


@dataclass
class RequestScope:
    """A request's ID and root span. `finish` is called when the last holder has released it."""

    request_id: str
    root: Span
    finish: Callable[[], None] = lambda: None
    holder_count: int = 0


_current_span: ContextVar[Span | None] = ContextVar("current_span", default=None)
_current_request: ContextVar[RequestScope | None] = ContextVar("current_request", default=None)


class SpanScope:
    """Makes `span` the current one in a `with` block, and ends it with the block."""

    __slots__ = ("_token", "span")

    def __init__(self, span: Span | None) -> None:
        self.span = span

    def __enter__(self) -> Span | None:
        self._token = _current_span.set(self.span)
        return self.span

    def __exit__(
        self, _type: object, error: BaseException | None, _traceback: TracebackType | None
    ) -> None:
        _current_span.reset(self._token)
        if (span := self.span) is not None:
            span.ended_at = time.monotonic()
            if error is not None:
                is_refusal = isinstance(error, LatticeError)
                cause = getattr(error, "code", "") if is_refusal else type(error).__name__
                span.attributes["error"] = str(cause)


def get_current_span() -> Span | None:
    """Return the running span of the current task, or None if nothing is being recorded."""
    span = _current_span.get()
    return span if span is not None and span.ended_at is None else None


def get_request_id() -> str | None:
    """Return the ID of the unfinished request for which the current task works, if any."""
    request = _current_request.get()
    return request.request_id if request is not None and request.holder_count else None


def start_span(name: str, kind: SpanKind = "work", **attributes: AttributeValue) -> SpanScope:
    """Return a context manager that records its block as a child of the current span."""
    return start_child_span(get_current_span(), name, kind, **attributes)


def start_child_span(
    parent: Span | None, name: str, kind: SpanKind = "work", **attributes: AttributeValue
) -> SpanScope:
    """Like `start_span`, for a task that works for the request of `parent`."""
    if parent is None:
        return SpanScope(None)
    parent.add_child(span := Span(name, kind, time.monotonic(), None, attributes))
    return SpanScope(span)


def create_shared_span(name: str, kind: SpanKind = "work", **attributes: AttributeValue) -> Span:
    """Return a span without a parent. Run its work in a `SpanScope`, and `attach_span` it."""
    return Span(name, kind, time.monotonic(), None, attributes)


def start_wait(name: str) -> Span | None:
    """Return a span for a wait in the queue `name`. Whoever serves the queue calls `end_span`."""
    return start_span(name, "queue").span


def end_span(span: Span | None) -> None:
    """End `span`, unless it has ended."""
    if span is not None and span.ended_at is None:
        span.ended_at = time.monotonic()


def attach_span(span: Span | None) -> None:
    """Make `span` a child of the current span. A trace shows only the time that both overlap."""
    if span is not None and (parent := get_current_span()) is not None:
        parent.add_child(span)


def attach_remote_span(span: Span | None) -> None:
    """Attach the ended `span` of another machine, whose reply the current span has just received.

    The clocks are unrelated, so the request and the reply are taken to have travelled equally long.
    """
    if span is None or span.ended_at is None or (parent := get_current_span()) is None:
        return
    shift_seconds = (parent.started_at + time.monotonic() - span.started_at - span.ended_at) / 2
    pending = [span]
    while pending:
        pending += (item := pending.pop()).children
        item.started_at += shift_seconds
        if item.ended_at is not None:
            item.ended_at += shift_seconds
    parent.add_child(span)


def set_span_attributes(**attributes: AttributeValue) -> None:
    """Add `attributes` to the current span."""
    if (span := get_current_span()) is not None:
        span.attributes.update(attributes)


def set_request_attributes(**attributes: AttributeValue) -> None:
    """Add `attributes` to the root span of the current request."""
    if (request := _current_request.get()) is not None and request.holder_count:
        request.root.attributes.update(attributes)


@contextmanager
def enter_request(request: RequestScope) -> Iterator[None]:
    """Record the block, and the tasks that it starts, under `request.root`."""
    request_token, span_token = _current_request.set(request), _current_span.set(request.root)
    request.holder_count += 1
    try:
        yield
    finally:
        _current_span.reset(span_token)
        _current_request.reset(request_token)
        _release_request(request)


@contextmanager
def serve_remote_request(request_id: str | None, node_id: str) -> Iterator[Span | None]:
    """Record this node's part of another node's request. The reply must carry the yielded span."""
    if request_id is None:
        yield None
        return
    root = create_shared_span("node.serve", node_id=node_id)
    with enter_request(RequestScope(request_id, root)):
        yield root


def hold_request() -> Callable[[object], None]:
    """Keep the current trace open after the response, until the returned callback is called."""
    if (request := _current_request.get()) is None or not request.holder_count:
        return lambda _: None
    request.holder_count += 1
    return lambda _: _release_request(request)


def _release_request(request: RequestScope) -> None:
    request.holder_count -= 1
    if not request.holder_count:
        request.root.ended_at = time.monotonic()
        request.finish()
