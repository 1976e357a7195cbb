"""Direct calls on the quickest one or two replicas, and the probes that rank them."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import TypeVar

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.hedging import Hedger
from lattice_exchange.store.mongodb_store.client import QUORUM_SIZE, REPLICA_COUNT, MongoClient
from lattice_exchange.store.mongodb_store.replica_health import (
    PROBE_INTERVAL_SECONDS,
    HealthReport,
    find_suspected_address,
)
from lattice_exchange.store.mongodb_store.replica_link import ReplicaLink, ServerProcess, VoterView
from lattice_exchange.store.settings import MongoConfig, format_address

T = TypeVar("T")
ReplicaCall = Callable[[ReplicaLink], Awaitable[T]]

_MIN_HEDGE_DELAY_SECONDS = 0.05
_RETRY_DELAY_SECONDS = 0.1
# The primary also runs the ledger, so it is chosen only if it is quicker by this much.
_PRIMARY_PENALTY_SECONDS = 0.02
# A replica whose log is further behind is chosen last, because its answers would be inconclusive.
_MAX_LAG_SECONDS = 1.5
# Below this, the spare bytes of two replicas are compared with those of the third.
_LOW_SPARE_BYTES = 2**28
# Two that differ are also compared below this, which exceeds a buyer's headroom and the alert's.
_AMPLE_SPARE_BYTES = 2**33
_THIRD_REPLICA_TIMEOUT_SECONDS = 1.0


class ReplicaGroup:
    """Links to the replicas that `set_client`, a client of the whole set, has discovered.

    With `reports_health`, it probes the replicas and so votes on replacing the primary.
    """

    def __init__(
        self, config: MongoConfig, set_client: MongoClient, *, reports_health: bool = True
    ) -> None:
        self._config = config
        self._set_client = set_client
        self._links: dict[str, ReplicaLink] = {}
        self._single_hedger = Hedger(_MIN_HEDGE_DELAY_SECONDS)
        self._quorum_hedger = Hedger(_MIN_HEDGE_DELAY_SECONDS)
        self._probe_task = asyncio.create_task(self._probe_replicas()) if reports_health else None

    def rank_links(self) -> dict[str, ReplicaLink]:
        """Return the links to the current members by address, in order of preference."""
        now, latencies = time.monotonic(), {}
        servers = self._set_client.topology_description.server_descriptions()
        last_write_time = max(
            (item.last_write_date or 0.0 for item in servers.values()), default=0.0
        )
        for (host, port), server in servers.items():
            if (address := format_address(host, port)) not in self._links:
                self._links[address] = ReplicaLink(address, self._config)
            penalty_seconds = _PRIMARY_PENALTY_SECONDS if server.is_writable else 0.0
            lag_seconds = last_write_time - (server.last_write_date or 0.0)
            if lag_seconds > _MAX_LAG_SECONDS or self._links[address].is_catching_up:
                penalty_seconds += _MAX_LAG_SECONDS
            latencies[address] = self._links[address].estimate_latency(now) + penalty_seconds
        return {key: self._links[key] for key in sorted(latencies, key=latencies.__getitem__)}

    async def call_any(self, call: ReplicaCall[T]) -> T:
        """Return the result of `call` on one replica that has caught up since its start."""
        timeout_seconds = self._config.timeout_seconds
        replies = await self._call_replicas(call, 1, self._single_hedger, timeout_seconds)
        return replies[0][1]

    async def call_quorum(
        self,
        call: ReplicaCall[T],
        *,
        is_hedged: bool = True,
        omitted_links: Collection[ReplicaLink] = (),
    ) -> list[T]:
        """Return the results of `call` on two servers that had both caught up before either call.

        The supervisors guarantee that two such servers hold every acknowledged write. Two that ran
        at different times need not: the second can have restarted with an old disk.

        Without `is_hedged`, the third replica is called at once.
        """
        deadline = time.monotonic() + self._config.timeout_seconds
        hedger = self._quorum_hedger if is_hedged else Hedger(min_delay_seconds=0)
        while (timeout_seconds := deadline - time.monotonic()) > 0:
            known_processes = {link.process for link in self._links.values()}
            replies = await self._call_replicas(
                call, QUORUM_SIZE, hedger, timeout_seconds, omitted_links
            )
            if len(known_processes.intersection(dict(replies))) == QUORUM_SIZE:
                return [result for _, result in replies]
        raise self._build_timeout_error()

    async def call_voters(self, call: ReplicaCall[T], *, is_hedged: bool = True) -> list[T]:
        """Like `call_quorum`, on two replicas that afterwards both count each other as voters.

        The other two can recover without an excluded replica, so no spooled row may depend on it.
        """

        async def call_and_read_voters(link: ReplicaLink) -> tuple[T, ReplicaLink, VoterView]:
            return await call(link), link, await link.read_voters()

        deadline = time.monotonic() + self._config.timeout_seconds
        omitted_links: list[ReplicaLink] = []
        while time.monotonic() < deadline:
            replies = await self.call_quorum(
                call_and_read_voters, is_hedged=is_hedged, omitted_links=omitted_links
            )
            views = {link: view for _, link, view in replies}
            addresses = {view.address for view in views.values()}
            if all(addresses <= view.voter_addresses for view in views.values()):
                return [result for result, _, _ in replies]
            voters = max(views.values(), key=lambda view: view.config_version).voter_addresses
            omitted_links = [link for link, view in views.items() if view.address not in voters][:1]
            if not omitted_links:  # One replica has yet to learn that the other votes again.
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        raise self._build_timeout_error()

    async def call_all(self, call: ReplicaCall[T]) -> list[T]:
        """Return the results of `call` on all three replicas, whether or not they have caught up.

        Of the two disks that have a write, at most one can have lost it.
        """

        async def call_and_read_address(link: ReplicaLink) -> tuple[str, T]:
            return (await link.read_voters()).address, await call(link)

        links = self.rank_links().values()
        replies = await asyncio.gather(*(x.run_call(call_and_read_address(x)) for x in links))
        if len({address for address, _ in replies} - {""}) < REPLICA_COUNT:
            raise StoreError(ErrorCode.UNAVAILABLE, "not every store replica has answered")
        return [result for _, result in replies]

    async def read_spare_bytes(self) -> int:
        """Return the bytes that two replicas can each take, so one full disk refuses nothing."""

        async def read_replica(link: ReplicaLink) -> int:
            spare_bytes[link] = await link.read_spare_bytes()
            return spare_bytes[link]

        spare_bytes: dict[ReplicaLink, int] = {}
        min_bytes, max_bytes = sorted(await self.call_quorum(read_replica))
        may_understate = min_bytes + _LOW_SPARE_BYTES < min(max_bytes, _AMPLE_SPARE_BYTES)
        if min_bytes < _LOW_SPARE_BYTES or may_understate:
            with contextlib.suppress(StoreError):
                await self._call_replicas(
                    read_replica, 1, Hedger(0), _THIRD_REPLICA_TIMEOUT_SECONDS, [*spare_bytes]
                )
        return sorted(spare_bytes.values())[-QUORUM_SIZE]

    async def close(self) -> None:
        """Stop the probes and close the links."""
        if self._probe_task is not None:
            self._probe_task.cancel()
        await asyncio.gather(*[link.close() for link in self._links.values()])

    async def _call_replicas(
        self,
        call: ReplicaCall[T],
        result_count: int,
        hedger: Hedger,
        timeout_seconds: float,
        omitted_links: Collection[ReplicaLink] = (),
    ) -> list[tuple[ServerProcess, T]]:
        async def call_and_identify(link: ReplicaLink) -> tuple[ServerProcess, T]:
            while True:
                process = link.process or await link.identify_process()
                result = await call(link)
                if await link.identify_process() == process:
                    return process, result

        async def call_until_answered(link: ReplicaLink) -> tuple[ServerProcess, T]:
            # An error may be brief, as at a change of role, while the other replicas are silent.
            while True:
                try:
                    return await link.run_call(call_and_identify(link))
                except StoreError as error:
                    errors.append(error)
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

        errors = [self._build_timeout_error()]
        links = [link for link in self.rank_links().values() if link not in omitted_links]
        calls = [partial(call_until_answered, link) for link in links]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                if len(calls) >= result_count:
                    return await hedger.collect_results(calls, result_count)
        raise errors[-1]

    def _build_timeout_error(self) -> StoreError:
        timeout_seconds = self._config.timeout_seconds
        message = f"no majority of store replicas answered within {timeout_seconds=:g}"
        return StoreError(ErrorCode.UNAVAILABLE, message)

    async def _probe_replicas(self) -> None:
        client_id = secrets.token_hex(8)
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            links = self.rank_links()
            histories = {address: link.probe_history for address, link in links.items()}
            address = find_suspected_address(histories, now := time.monotonic())
            is_unreachable = address is not None and histories[address].is_unreachable(now)
            report = HealthReport(suspected_address=address, is_unreachable=is_unreachable)
            for link in links.values():
                link.start_probe(client_id, report)
