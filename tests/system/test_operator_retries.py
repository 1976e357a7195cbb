"""Each operator's call applies once, and undoes no later one, whatever the network does."""

import asyncio
import itertools
import secrets
import threading
import time
from pathlib import Path

import pytest

from lattice_exchange import LatticeError
from lattice_exchange.exchange.audits import reports
from lattice_exchange.protocol.api_operator import AuditReport, Quota, SettingsUpdate
from lattice_exchange.store.config import load_store_config, open_store
from testing.api_proxy import serve_api_proxy
from testing.cli import run_lattice
from testing.clusters import create_test_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_test_cluster(tmp_path_factory.mktemp("cluster"), seller_count=0) as running:
        yield running


@pytest.fixture
def operator(cluster):
    with cluster.create_operator_client() as client:
        yield client


@pytest.fixture
def party_id(cluster, operator):
    """A new buyer. A failed audit has the same ID."""
    party_id = operator.admit_party(f"party-{secrets.token_hex(4)}", "buyer").party.party_id
    operator.record_deposit(party_id, 100, idempotency_key=f"initial-{party_id}")
    fields = dict.fromkeys(("audit_id", "seller_id", "commitment_id", "kind", "reason"), party_id)
    report = AuditReport(**fields, outcome="failed", created_at=time.time())

    async def store_report():
        config_file = Path(cluster.state.get_process("exchange-0").config_file)
        store = await open_store(load_store_config(config_file))
        await store.write_documents(reports.build_report_puts(report))
        await store.close()

    asyncio.run(store_report())
    return party_id


def set_status(client, party_id, index):
    return client.update_party(party_id, status=("active", "suspended")[index])


def set_tariff(client, party_id, index):
    return client.update_settings(SettingsUpdate(cents_per_point=100 + index))


def set_pause(client, party_id, index):
    return client.update_settings(SettingsUpdate(settlement_paused=bool(index)))


def replace_key(client, party_id, index):
    return client.admit_party(party_id, "buyer", f"name {index}")


def review_audit(client, party_id, index):
    return client.review_audit(party_id, "uphold", f"note {index}")


def transfer_funds(client, party_id, index):
    record_transfer = (client.record_deposit, client.record_withdrawal)[index]
    return record_transfer(party_id, 5, idempotency_key=f"{party_id}-{index}")


CONFLICTING_CHANGES = [set_status, set_tariff, set_pause, replace_key, review_audit]


def read_market_state(operator, party_id):
    return (
        operator.list_parties(),
        operator.get_settings(),
        operator.get_account(party_id),
        operator.get_failed_audit(party_id),
        list(operator.iterate_actions()),
    )


def intercept_first_change(handle_first):
    """Return a handler under which each later attempt waits for the first."""
    indices, lock = itertools.count(), threading.Lock()

    def handle_change(forward_request):
        with lock:
            return forward_request() if next(indices) else handle_first(forward_request)

    return handle_change


@pytest.mark.parametrize("apply_change", [*CONFLICTING_CHANGES, transfer_funds])
def test_change_with_a_lost_response_applies_once_and_undoes_no_later_change(
    cluster, operator, party_id, apply_change
):
    action_count, expected_states, responses = len(list(operator.iterate_actions())), [], []

    def lose_response(forward_request):
        responses.append(forward_request())
        apply_change(operator, party_id, 1)
        expected_states.append(read_market_state(operator, party_id))
        responses.append(forward_request())

    with (
        serve_api_proxy(cluster, intercept_first_change(lose_response)) as url,
        cluster.create_operator_client(api_urls=url) as client,
    ):
        apply_change(client, party_id, 0)

    assert [read_market_state(operator, party_id)] == expected_states
    assert len(list(operator.iterate_actions())) == action_count + 2
    assert responses[0] == responses[1]


@pytest.mark.parametrize("apply_change", CONFLICTING_CHANGES)
def test_delayed_change_does_not_undo_a_later_change(cluster, operator, party_id, apply_change):
    expected_states = []

    def delay_request(forward_request):
        apply_change(operator, party_id, 1)
        expected_states.append(read_market_state(operator, party_id))
        return forward_request()

    with (
        serve_api_proxy(cluster, intercept_first_change(delay_request)) as url,
        cluster.create_operator_client(api_urls=url) as client,
        pytest.raises(LatticeError, match="version_conflict"),
    ):
        apply_change(client, party_id, 0)

    assert [read_market_state(operator, party_id)] == expected_states


def test_delayed_change_applies_after_a_change_of_another_field(cluster, operator, party_id):
    def delay_request(forward_request):
        operator.update_party(party_id, quota=Quota(tasks_per_day=1))
        return forward_request()

    with (
        serve_api_proxy(cluster, intercept_first_change(delay_request)) as url,
        cluster.create_operator_client(api_urls=url) as client,
    ):
        party = client.update_party(party_id, status="suspended")

    assert (party.status, party.quota.tasks_per_day) == ("suspended", 1)


def test_admission_with_a_lost_response_returns_a_working_key(cluster):
    def lose_response(forward_request):
        forward_request()

    with (
        serve_api_proxy(cluster, intercept_first_change(lose_response)) as url,
        cluster.create_operator_client(api_urls=url) as client,
    ):
        api_key = client.admit_party("acme", "buyer").api_key
        with cluster.create_client("b0000", api_key=api_key) as buyer:
            assert buyer.get_account().account_id == "acme"
        assert client.admit_party("acme", "buyer").api_key != api_key


def test_conflict_after_a_lost_response_has_an_unknown_outcome(cluster, operator, party_id):
    def apply_without_request_id(_):
        """Release 0.2.0 applies a change without storing its `request_id`."""
        replace_key(operator, party_id, 0)

    with (
        serve_api_proxy(cluster, intercept_first_change(apply_without_request_id)) as url,
        cluster.create_operator_client(api_urls=url) as client,
        pytest.raises(LatticeError, match=r"^outcome_unknown") as raised,
    ):
        replace_key(client, party_id, 0)

    assert "not applied" not in raised.value.message


def test_delayed_set_quota_keeps_the_limit_of_a_later_command(cluster, operator, party_id):
    def delay_request(forward_request):
        operator.update_party(party_id, quota=Quota(tasks_per_day=1))
        return forward_request()

    with serve_api_proxy(cluster, intercept_first_change(delay_request)) as url:
        environment = {
            "LATTICE_API_URLS": url,
            "LATTICE_CA_FILE": cluster.state.ca_file,
            "LATTICE_API_KEY": cluster.state.operator_api_key,
        }
        arguments = ("operator", "set-quota", party_id, "--pending-valuations", 8)
        result = run_lattice(*arguments, environment=environment, check=False)

    quotas = {party.party_id: party.quota for party in operator.list_parties()}
    assert quotas[party_id] == Quota(tasks_per_day=1)
    assert "version_conflict" in result.stderr
