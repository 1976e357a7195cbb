"""Which traces a node keeps, and what it does when its disk refuses them."""

import json

import pytest

from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.traces import recorder
from lattice_exchange.exchange.traces.recorder import TraceRecorder
from lattice_exchange.tracing.spans import get_current_span

pytestmark = pytest.mark.anyio


@pytest.fixture
def metrics():
    return NodeMetrics()


@pytest.fixture
def create_recorder(tmp_path, metrics):
    return lambda: TraceRecorder("node", tmp_path / "requests", metrics, slow_request_seconds=600)


def record_request(traces, request_id, status=200, *, is_slow=False, is_probe=False, parent=""):
    with traces.trace_request(request_id, parent) as outcome:
        outcome.status, outcome.is_probe = status, is_probe
        get_current_span().started_at -= 600 * is_slow
    return outcome.request_id


async def find_ids(traces, text=None):
    return [trace.request.request_id for trace in await traces.find_traces(text, 100)]


async def test_slow_and_failed_traces_survive_a_restart(create_recorder, tmp_path):
    traces = create_recorder()
    record_request(traces, "fast-request")
    record_request(traces, "slow-request", is_slow=True)
    record_request(traces, "failed-request", 503)
    record_request(traces, "good-probe", is_probe=True)
    record_request(traces, "failed-probe", 503, is_probe=True)
    expected_ids = ["fast-request", "slow-request", "failed-request", "failed-probe"]
    assert [await find_ids(traces, x) for x in expected_ids] == [[x] for x in expected_ids]
    await traces.close()

    restarted = create_recorder()

    assert [x for x in expected_ids if await find_ids(restarted, x)] == expected_ids[1:]
    assert await find_ids(restarted) == ["slow-request"]
    lines = (tmp_path / "requests/access.jsonl").read_text().splitlines()
    assert [json.loads(line)["request_id"] for line in lines] == expected_ids


async def test_a_flood_of_refusals_is_bounded_and_displaces_no_slow_trace(
    create_recorder, tmp_path, monkeypatch
):
    monkeypatch.setattr(recorder, "MAX_LOG_FILE_BYTES", 2_000)
    monkeypatch.setattr(recorder, "RECENT_TRACE_COUNT", 5)
    traces = create_recorder()
    record_request(traces, "slow-request", is_slow=True)
    for index in range(100):
        record_request(traces, f"refusal-{index}", 429)
        await traces.flush_traces()

    assert await find_ids(traces, "slow-request") == ["slow-request"]
    assert await find_ids(traces, "refusal-94") == ["refusal-94"]
    assert await find_ids(traces, "refusal-1") == []
    assert max(path.stat().st_size for path in (tmp_path / "requests").iterdir()) < 3_000


async def test_a_line_that_was_cut_off_costs_no_other(create_recorder, tmp_path):
    traces = create_recorder()
    record_request(traces, "first-request", is_slow=True)
    await traces.flush_traces()
    path = tmp_path / "requests/slow.jsonl"
    path.write_bytes(path.read_bytes()[:-20])
    record_request(traces, "second-request", is_slow=True)

    assert await find_ids(traces) == ["second-request"]


async def test_a_trace_is_found_although_the_disk_refuses_it(create_recorder, tmp_path, metrics):
    (tmp_path / "requests").touch()
    record_request(traces := create_recorder(), "failed-request", 503)

    assert await find_ids(traces, "failed-request") == ["failed-request"]
    assert metrics.registry.get_sample_value("lattice_unwritten_log_lines_total") == 2


@pytest.mark.parametrize("request_id", ["", "short", "x" * 65, 'with "quotes"', "line\nbreak-id"])
async def test_invalid_headers_count_as_absent(create_recorder, request_id):
    assigned_id = record_request(traces := create_recorder(), request_id, parent="00-zz-0-01")

    (trace,) = await traces.find_traces(assigned_id, 1)
    assert len(assigned_id) == 32
    assert trace.request.trace_id == assigned_id
