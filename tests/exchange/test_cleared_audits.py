"""Which failed audits the console marks as cleared."""

import pytest

from lattice_exchange.exchange.audits.reports import (
    build_report_puts,
    list_cleared_ids,
    review_failure,
)
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview
from lattice_exchange.store.config import SqliteConfig, open_store


@pytest.mark.anyio
async def test_outcome_audit_is_cleared_by_a_reinstatement_on_another_page(tmp_path):
    reports = [
        AuditReport(
            audit_id=f"aud_{index}",
            seller_id="seller",
            commitment_id="commitment",
            kind="outcome",
            outcome="failed",
            reason="",
            created_at=float(index),
        )
        for index in range(3)
    ]
    store = await open_store(SqliteConfig(str(tmp_path / "store.db")))
    await store.write_documents([put for x in reports for put in build_report_puts(x)])
    await review_failure(store, "aud_1", AuditReview("reinstate"))

    cleared_ids = await list_cleared_ids(store, [reports[0], reports[2]])
    await store.close()

    assert cleared_ids == {"aud_0"}
