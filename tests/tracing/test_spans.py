"""Spans follow tasks, and the critical path divides a trace's duration."""

import asyncio

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.batching import Batcher
from lattice_exchange.tracing import spans
from lattice_exchange.tracing.critical_path import MAX_SPAN_COUNT, flatten_spans
from lattice_exchange.tracing.spans import RequestScope, Span, enter_request, start_span

pytestmark = pytest.mark.anyio


def create_request(**options):
    return RequestScope("request-1", spans.create_shared_span("root"), **options)


def list_names(request):
    return [(span.depth, span.name) for span in flatten_spans(request.root)]


def test_critical_path_follows_the_child_that_ends_last():
    read = Span("read", "remote", 1.0, 3.0)
    valuation = Span("valuation", "work", 2.0, 7.0, children=[Span("queue", "queue", 2.0, 6.0)])
    hidden, unfinished = Span("hidden", "remote", 3.0, 4.0), Span("write", "remote", 8.0)
    root = Span("root", "work", 0.0, 10.0, children=[read, valuation, hidden, unfinished])

    seconds = {span.name: span.critical_seconds for span in flatten_spans(root)}

    assert seconds == {"root": 2, "read": 1, "valuation": 1, "queue": 4, "hidden": 0, "write": 2}


TIMES = st.integers(-5, 105).map(float)
TREES = st.recursive(
    st.just([]),
    lambda children: st.lists(
        st.builds(
            Span, st.just(""), st.just("work"), TIMES, st.none() | TIMES, st.just({}), children
        ),
        max_size=4,
    ),
)


@settings(derandomize=True, deadline=None, database=None)
@given(TREES)
def test_critical_seconds_sum_to_the_duration_of_any_tree(children):
    flat_spans = flatten_spans(Span("root", "work", 0.0, 100.0, children=children))

    assert sum(span.critical_seconds for span in flat_spans) == 100
    assert all(0 <= span.critical_seconds <= span.duration_seconds for span in flat_spans)


def test_a_large_trace_keeps_its_critical_path():
    leaves = [Span("leaf", "work", 0.0, 1.0)] * spans.MAX_CHILD_COUNT
    children = [Span("group", "work", 0.0, 1.0, children=leaves)] * 8 + [Span("last", "work", 1, 9)]

    flat_spans = flatten_spans(Span("root", "work", 0.0, 9.0, children=children))

    assert len(flat_spans) <= MAX_SPAN_COUNT + 3
    assert (flat_spans[-1].name, flat_spans[-1].critical_seconds) == ("last", 8)


def test_a_span_has_an_errors_code_and_never_its_message():
    with enter_request(request := create_request()):
        for error in (LatticeError(ErrorCode.UNKNOWN_LABEL, "melanoma"), ValueError("melanoma")):
            with pytest.raises(type(error)), start_span("step"):
                raise error

    attributes = [span.attributes for span in request.root.children]
    assert attributes == [{"error": "unknown_label"}, {"error": "ValueError"}]


async def test_a_task_that_outlives_its_request_records_nothing():
    async def run_later():
        await asyncio.sleep(0)
        with start_span("late") as span:
            return span, spans.get_request_id()

    with enter_request(request := create_request()):
        task = asyncio.create_task(run_later())

    assert await task == (None, None)
    assert request.root.children == []


async def test_a_held_request_finishes_after_its_background_work():
    finished, is_released = [], asyncio.Event()

    async def settle_payment():
        with start_span("settlement"):
            await is_released.wait()
            with start_span("payout"):
                pass

    with enter_request(request := create_request(finish=lambda: finished.append(True))):
        task = asyncio.create_task(settle_payment())
        task.add_done_callback(spans.hold_request())
    assert not finished
    is_released.set()
    await task

    assert finished == [True]
    assert list_names(request) == [(0, "root"), (1, "settlement"), (2, "payout")]


async def test_each_request_of_a_batch_has_its_spans():
    async def process_batch(items):
        with start_span("store.write", "remote"):
            await asyncio.sleep(0)
        return items

    async def send_request():
        with enter_request(request := create_request()):
            await batcher.submit_request(None)
        return request

    batcher = Batcher(process_batch, max_batch_size=10)

    for request in await asyncio.gather(send_request(), send_request()):
        expected = [(0, "root"), (1, "store.queue"), (1, "store.batch"), (2, "store.write")]
        assert list_names(request) == expected
        assert request.root.children[1].attributes == {"request_count": 2}


def test_a_remote_span_is_moved_to_the_callers_clock():
    remote = Span("node.serve", "work", 1e9, 1e9, children=[Span("worker.run", "work", 1e9, 1e9)])

    with enter_request(request := create_request()), start_span("node.call", "remote"):
        spans.attach_remote_span(remote)

    assert [name for _, name in list_names(request)][2:] == ["node.serve", "worker.run"]
