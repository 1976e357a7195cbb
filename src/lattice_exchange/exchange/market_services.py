"""Assembles the parts of a node that deal with sellers and payments."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass

from prometheus_client import Gauge

from lattice_exchange.exchange.audits import possession
from lattice_exchange.exchange.audits.outcome import OutcomeAuditor
from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.enrollment import status
from lattice_exchange.exchange.gateway import presence
from lattice_exchange.exchange.gateway.gateway import MONITOR_INTERVAL_SECONDS, Gateway
from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.http.payment_routes import PAYMENT_ENDPOINTS
from lattice_exchange.exchange.http.seller_routes import SELLER_ENDPOINTS
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement import suspensions
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.delivery_reader import DeliveryReader
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.exchange.settlement.stall_detector import SWEEP_INTERVAL_SECONDS
from lattice_exchange.exchange.training import joint_pilots, solo_pilots
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.protocol.api_operator import SellerStatus
from lattice_exchange.store.base import Fence

MARKET_ENDPOINTS = [*PAYMENT_ENDPOINTS, *SELLER_ENDPOINTS]

_LEASE_SECONDS = 3.0
_LEASE_RETRY_SECONDS = 0.5


@dataclass(frozen=True)
class MarketServices:
    """What the HTTP handlers call."""

    node: NodeContext
    payments: PaymentService
    deliveries: DeliveryService
    delivery_reader: DeliveryReader
    joint_pilots: joint_pilots.JointPilotScheduler

    async def list_seller_statuses(self, seller_ids: Sequence[str]) -> list[SellerStatus]:
        """Return the status of each of `seller_ids`, in order."""
        return await status.list_seller_statuses(self.node, seller_ids)

    async def count_pending_joint_pilots(self) -> int:
        """Return the number of joint pilots that are running or due."""
        return await self.joint_pilots.count_pending()


@asynccontextmanager
async def open_market_services(node: NodeContext) -> AsyncIterator[MarketServices]:
    """Listen for sellers and run the background work while the context is open."""
    router = SellerRouter(node)
    auditor = possession.PossessionAuditor(node, router)
    runner = PilotRunner(node, router)
    gateway = Gateway(node, router, auditor)
    solo = solo_pilots.SoloPilotScheduler(node, router, runner)
    joint = joint_pilots.JointPilotScheduler(node, runner)
    deliveries = DeliveryService(node, runner)
    payments = PaymentService(node, auditor, OutcomeAuditor(node, runner), deliveries)
    Gauge(
        "lattice_connected_sellers",
        "Sellers connected to this node.",
        registry=node.metrics.registry,
    ).set_function(lambda: len(router.sessions))

    async with AsyncExitStack() as stack:
        await stack.enter_async_context(gateway.create_server())
        for close in (router.close, auditor.close, joint.close, deliveries.close, payments.close):
            stack.push_async_callback(close)
        loops = run_in_background(
            run_periodically(gateway.monitor_sessions, MONITOR_INTERVAL_SECONDS),
            run_periodically(node.presence.publish_roster, presence.POLL_INTERVAL_SECONDS),
            run_periodically(node.presence.poll_rosters, presence.POLL_INTERVAL_SECONDS),
            run_periodically(auditor.schedule_audits, possession.SCHEDULE_INTERVAL_SECONDS),
            run_periodically(solo.schedule_pilots, solo_pilots.SCHEDULE_INTERVAL_SECONDS),
            _run_on_one_node(
                node, "joint-pilots", joint.schedule_pilots, joint_pilots.SCHEDULE_INTERVAL_SECONDS
            ),
            _run_on_one_node(node, "payments", payments.sweep_payments, SWEEP_INTERVAL_SECONDS),
            run_periodically(deliveries.sweep_deliveries, SWEEP_INTERVAL_SECONDS),
            _run_on_one_node(
                node,
                "suspensions",
                lambda _: suspensions.reconcile_suspensions(node, payments),
                suspensions.RECONCILE_INTERVAL_SECONDS,
            ),
        )
        await stack.enter_async_context(loops)
        yield MarketServices(node, payments, deliveries, DeliveryReader(node, runner), joint)


async def _run_on_one_node(
    node: NodeContext,
    lease_name: str,
    function: Callable[[Fence], Awaitable[None]],
    interval_seconds: float,
) -> None:
    """Compete for the lease `lease_name`, and call `function` periodically while holding it."""

    async def run_while_holding(fence: Fence) -> None:
        async def run_leased_step() -> None:
            await function(fence)

        await run_periodically(run_leased_step, interval_seconds)

    async def compete_for_lease() -> None:
        await node.leases.run_exclusively(lease_name, run_while_holding, _LEASE_SECONDS)

    await run_periodically(compete_for_lease, _LEASE_RETRY_SECONDS)
