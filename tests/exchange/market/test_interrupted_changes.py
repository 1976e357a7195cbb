"""The market completes an operator's change whose node failed after the first of two writes."""

from lattice_exchange.protocol.api_operator import SettingsUpdate
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until


@run_with_market()
async def test_pause_and_resumption_in_the_directory_reach_the_ledger(market):
    async def is_ledger_current():
        return (await market.ledger.get_head()).is_paused == directory.settings.settlement_paused

    directory = market.nodes[0].directory
    for is_paused in (True, False):
        await directory.update_settings(SettingsUpdate(settlement_paused=is_paused))

        await wait_until(is_ledger_current)

        assert (await market.ledger.get_head()).is_paused == is_paused


@run_with_market()
async def test_transfer_in_the_ledger_reaches_the_action_log_once(market):
    async def list_withdrawals():
        page = await market.nodes[0].directory.list_actions(None, 100)
        return [item for item in page.items if item.action == "record_withdrawal"]

    await market.ledger.record_withdrawal(f"buyer:{BUYER_ID}", 7, idempotency_key="wire")

    (action,) = await wait_until(list_withdrawals)
    assert action.target == BUYER_ID
    assert action.parameters.items() >= {("amount_cents", "7"), ("idempotency_key", "wire")}
