import pytest

from lattice_exchange.store.mongodb_store.replica_health import ProbeHistory, find_suspected_address
from lattice_exchange.store.replication.messages import ClientVerdict

NOW = 100.0
QUICK = [0.005] * 4


def build_history(latencies, silence_seconds=0.0):
    history = ProbeHistory()
    for latency_seconds in latencies:
        history.record_reply(latency_seconds)
    history.record_request(NOW - silence_seconds)
    return history


@pytest.mark.parametrize(
    ("probes", "is_suspected"),
    [
        pytest.param([([0.3] * 4, 0), (QUICK, 0), (QUICK, 0)], True, id="slow"),
        pytest.param([(QUICK, 1.5), (QUICK, 0), (QUICK, 0)], True, id="silent"),
        pytest.param([([], 1.5), (QUICK, 0), (QUICK, 0)], True, id="never reached"),
        pytest.param([(QUICK, 1.0), (QUICK, 0), (QUICK, 0)], False, id="brief stall"),
        pytest.param([([1, 1, 0.02, 1], 0), (QUICK, 0), (QUICK, 0)], False, id="queueing"),
        pytest.param([([1], 0), (QUICK, 0), (QUICK, 0)], False, id="first connection"),
        pytest.param([([0.9] * 4, 0), ([0.5] * 4, 0), ([0.4] * 4, 0)], False, id="overload"),
        pytest.param([(QUICK, 3), (QUICK, 3), ([*QUICK, 3], 0)], False, id="paused client"),
        pytest.param([(QUICK, 9), (QUICK, 9), (QUICK, 0)], False, id="client in a minority"),
        pytest.param([([0.085] * 4, 0), (QUICK, 0), (QUICK, 0)], False, id="remote site"),
    ],
)
def test_replica_is_suspected_only_in_comparison_with_both_others(probes, is_suspected):
    histories = {f"db{index}": build_history(*probe) for index, probe in enumerate(probes)}

    assert find_suspected_address(histories, NOW) == ("db0" if is_suspected else None)


@pytest.mark.parametrize(
    ("suspicion_count", "client_count", "is_suspected"),
    [(0, 0, False), (1, 1, True), (1, 2, False), (1, 3, False), (2, 3, True)],
)
def test_verdict_needs_most_clients(suspicion_count, client_count, is_suspected):
    assert ClientVerdict(client_count, {"db0": suspicion_count}).is_suspected("db0") == is_suspected
