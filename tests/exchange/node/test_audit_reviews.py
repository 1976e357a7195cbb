"""A delayed review of a failed audit undoes nothing that happened after the operator decided."""

import asyncio

import pytest

from lattice_exchange.exchange.audits import reports
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.config import SqliteConfig, open_store

pytestmark = pytest.mark.anyio


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture
async def store(tmp_path):
    opened_store = await open_store(SqliteConfig(str(tmp_path / "store.sqlite3")))
    yield opened_store
    await opened_store.close()


async def record_failure(store, created_at):
    report = AuditReport(
        audit_id=reports.derive_audit_id(created_at, "possession"),
        seller_id="seller",
        commitment_id="commitment",
        kind="possession",
        outcome="failed",
        reason="invalid proof",
        created_at=created_at,
    )
    await store.write_documents(reports.build_report_puts(report))
    return report.audit_id


async def test_delayed_reinstatement_does_not_replace_a_later_review(store):
    audit_id = await record_failure(store, 1.0)
    await reports.review_failure(store, audit_id, AuditReview("uphold"), review_count=0)

    with pytest.raises(LatticeError, match="version_conflict"):
        await reports.review_failure(store, audit_id, AuditReview("reinstate"), review_count=0)

    assert (await reports.get_failed_report(store, audit_id)).review_decision == "uphold"
    assert await reports.count_failures(store, "seller") == 1


async def test_one_of_two_concurrent_reviews_applies(store):
    audit_id = await record_failure(store, 1.0)

    results = await asyncio.gather(
        *(reports.review_failure(store, audit_id, AuditReview("uphold"), 0) for _ in range(2)),
        return_exceptions=True,
    )

    assert {type(result) for result in results} == {AuditReport, LatticeError}


async def test_reinstatement_clears_earlier_failures_and_no_later_one(store):
    _, audit_id, _ = [await record_failure(store, created_at) for created_at in (1.0, 2.0, 3.0)]

    await reports.review_failure(store, audit_id, AuditReview("reinstate"))

    assert await reports.count_failures(store, "seller") == 1
