"""A seller is charged for a pilot only after the archive has what a restore needs to resume it."""

import asyncio
import math

from lattice_exchange.protocol.gateway.training_messages import CloseTraining, OpenTraining
from lattice_exchange.store.archive_markers import PROGRESS_KEY, ArchiveProgress
from tests.exchange.market.harness import run_with_market, wait_until
from tests.exchange.market.purchases import test_audit_verdicts
from tests.exchange.market.purchases.test_audit_verdicts import add_piloted_seller

allow_small_tables = test_audit_verdicts.allow_jobs_and_audits_on_small_tables


@run_with_market(outcome_audit_share=1.0)
async def test_audit_starts_after_its_plan_is_archived_and_closes_after_its_result_is(market):
    seller, quote_fields = await add_piloted_seller(market)
    node = market.nodes[0]
    node.archive._wait_seconds = math.inf

    def count_audit_requests(request_type):
        return sum(x.pilot_id.startswith("outcome") for x in seller.list_requests(request_type))

    async def assert_request_waits_for_the_archive(request_type):
        await asyncio.sleep(0.5)
        assert count_audit_requests(request_type) == 0
        answer_allowed = seller.block_requests(request_type)
        while not count_audit_requests(request_type):
            progress = ArchiveProgress("archive", 0, node.store.read_time())
            await node.store.put_object(PROGRESS_KEY, progress)
            await asyncio.sleep(0.02)
        answer_allowed.set()

    payment = await market.hold_payment([seller], **quote_fields)
    await wait_until(lambda: count_audit_requests(OpenTraining) or node.runner.list_jobs("outcome"))
    await assert_request_waits_for_the_archive(OpenTraining)
    await wait_until(lambda: node.evidence.has_outcome_pilot(seller.commitment_id))
    await assert_request_waits_for_the_archive(CloseTraining)

    node.archive._wait_seconds = 0
    assert (await market.wait_for_payment(payment)).status == "settled"
