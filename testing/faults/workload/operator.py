"""The operator's traffic: transfers, reads, pauses, suspensions, revocations and new API keys."""

import asyncio
import itertools
from collections.abc import Coroutine

from lattice_exchange.protocol.api_operator import MarketSettings
from testing.faults.recorder import retry_call
from testing.faults.workload.context import (
    POOR_BUYER_SHARE,
    REUSED_KEY_SHARE,
    SAME_KEY_RACE_SHARE,
    TrafficContext,
)

AMPLE_DEPOSIT_CENTS = 10**11
TRANSIENT_DEPOSIT_CENTS = 1_000
DEPOSIT_SHARE = 0.8
STATEMENT_SHARE = 0.1
PAUSE_SECONDS = 1.25
TARIFF_INTERVAL_SECONDS = 1.0
KEY_PROBE_COUNT = 2
STATUS_SEQUENCES = (
    ["suspended"],
    ["suspended"],
    ["suspended", "active"],
    ["suspended", "revoked"],
    ["revoked"],
)


async def raise_tariff(context: TrafficContext) -> None:
    """Keep list prices ahead of the buyers' credits, so that most payments move funds."""
    for factor in itertools.count(2):
        await asyncio.sleep(TARIFF_INTERVAL_SECONDS)
        cents_per_point = factor * MarketSettings().cents_per_point
        await context.start_task(context.recorder.set_tariff(cents_per_point))


class OperatorTraffic:
    """Acts on the parties of `Roles`, and on buyers of its own.

    Attributes:
        transient_buyer_ids: The buyers that were admitted during the load.
    """

    def __init__(self, context: TrafficContext) -> None:
        self._context = context
        self._recorder, self._random, self._roles = context.recorder, context.random, context.roles
        buyer_id, seller_id = self._roles.funded_buyer_ids[-1], self._roles.steady_seller_ids[-1]
        # Each switch is (kind of call, party, the value that stops trade).
        self._party_switches = [
            ("set_status", buyer_id, "suspended"),
            ("set_status", seller_id, "suspended"),
            ("pause_seller", seller_id, "paused"),
        ]
        self._settlement_switch = ("pause_settlement", "operator", "paused")
        self.transient_buyer_ids: list[str] = []

    async def fund_buyers(self) -> None:
        """Give all but the poor buyers more than they can spend."""
        roles = self._roles
        for buyer_id in [*roles.funded_buyer_ids, *roles.revoked_buyer_ids, roles.mix_buyer_id]:
            await self._transfer_funds("deposit", buyer_id, AMPLE_DEPOSIT_CENTS)

    def list_loops(self) -> list[Coroutine]:
        """Return the coroutines that send traffic until they are cancelled."""
        context, options = self._context, self._context.options
        return [
            context.repeat_action(self._read_account, options.read_rate),
            context.repeat_action(self._move_funds, options.transfer_rate),
            context.repeat_action(self._admit_and_remove_buyer, options.admission_rate),
            context.repeat_action(self._recorder.get_cluster_status, 1.0),
            self._cycle_switches(self._party_switches, options.suspension_interval_seconds),
            self._cycle_switches([self._settlement_switch], options.pause_interval_seconds),
            self._revoke_parties(),
            raise_tariff(context),
        ]

    async def end_suspensions(self) -> None:
        """Resume everything that the load pauses or suspends."""
        for kind, party_id, _ in [*self._party_switches, self._settlement_switch]:
            await retry_call(self._recorder.set_switch, kind, party_id, "active")

    async def _read_account(self) -> None:
        roles = self._roles
        groups = [roles.poor_buyer_ids, roles.buyer_ids, roles.honest_seller_ids]
        party_id = self._random.choice(self._random.choice(groups))
        is_statement = self._context.is_drawn(STATEMENT_SHARE)
        read = self._recorder.get_statement if is_statement else self._recorder.get_account
        await read(party_id)

    async def _move_funds(self) -> None:
        """Fund about half of the poor buyers' purchases, or withdraw a whole balance."""
        roles, options = self._roles, self._context.options
        if self._context.is_drawn(DEPOSIT_SHARE):
            ratio = POOR_BUYER_SHARE * options.purchase_rate / options.transfer_rate
            amount_cents = 1 + int(
                self._random.uniform(0, 2 * ratio) * self._context.typical_price_cents
            )
            buyer_id = self._random.choice(roles.poor_buyer_ids)
            await self._transfer_funds("deposit", buyer_id, amount_cents)
            return
        party_ids = self._random.choice([roles.poor_buyer_ids, roles.honest_seller_ids])
        party_id = self._random.choice(party_ids)
        if account := (await self._recorder.get_account(party_id)).account:
            # A seller's pending credits must not cover the excess.
            excess_cents = self._random.choice((0, account.pending_cents))
            amount_cents = max(1, account.available_cents + excess_cents)
            await self._transfer_funds("withdrawal", party_id, amount_cents)

    async def _transfer_funds(self, kind: str, party_id: str, amount_cents: int) -> None:
        context, transfer_funds = self._context, self._recorder.transfer_funds
        key, attempt_count = context.create_key(), 1 + context.is_drawn(SAME_KEY_RACE_SHARE)
        arguments = (kind, party_id, amount_cents, key)

        def is_abandoned() -> bool:
            return context.options.abandons_transfers and bool(context.history.load_end_time)

        await asyncio.gather(
            *[
                retry_call(transfer_funds, *arguments, is_abandoned=is_abandoned)
                for _ in range(attempt_count)
            ]
        )
        if context.is_drawn(REUSED_KEY_SHARE):
            await transfer_funds(kind, party_id, amount_cents + 1, key)
        await self._recorder.get_account(party_id)

    async def _admit_and_remove_buyer(self) -> None:
        """Admit a buyer and replace its key. Then change its status, and never repeat that call."""
        buyer_id = f"transient-{len(self.transient_buyer_ids)}"
        self.transient_buyer_ids.append(buyer_id)
        api_keys = []
        for _ in range(2):
            api_keys.append((await retry_call(self._recorder.issue_key, buyer_id)).api_key)
            await self._probe_keys(buyer_id, api_keys)
        await self._transfer_funds("deposit", buyer_id, TRANSIENT_DEPOSIT_CENTS)
        for status in self._random.choice(STATUS_SEQUENCES):
            await self._recorder.set_switch("set_status", buyer_id, status)
            await self._probe_keys(buyer_id, api_keys[-1:])
            await self._transfer_funds("withdrawal", buyer_id, 1)

    async def _probe_keys(self, buyer_id: str, api_keys: list[str]) -> None:
        keys = api_keys * KEY_PROBE_COUNT
        await asyncio.gather(*[self._recorder.use_key(buyer_id, api_key) for api_key in keys])

    async def _cycle_switches(self, switches: list[tuple], interval_seconds: float) -> None:
        for switch in itertools.cycle(switches):
            await asyncio.sleep(interval_seconds)
            await self._context.start_task(self._toggle_switch(*switch))

    async def _toggle_switch(self, kind: str, party_id: str, value: str) -> None:
        await retry_call(self._recorder.set_switch, kind, party_id, value)
        await asyncio.sleep(PAUSE_SECONDS)
        await retry_call(self._recorder.set_switch, kind, party_id, "active")

    async def _revoke_parties(self) -> None:
        roles = self._roles
        for party_ids in itertools.zip_longest(roles.revoked_buyer_ids, roles.revoked_seller_ids):
            await asyncio.sleep(self._context.options.removal_interval_seconds)
            for party_id in filter(None, party_ids):
                await self._context.start_task(self._revoke_party(party_id))

    async def _revoke_party(self, party_id: str) -> None:
        """Revoke a party in the middle of its trades, and try to undo that."""
        for status in ("revoked", "active"):
            await retry_call(self._recorder.set_switch, "set_status", party_id, status)
        await self._transfer_funds("withdrawal", party_id, 1)
