"""Barriers, and changes to a replica's vote or the set's settings, through the primary.

A replica leaves in two configuration changes: it loses its vote, and then gets an exclusion tag.
It returns in the reverse order. MongoDB starts a change only after the previous one is on a
majority, which here means both other replicas. A disk whose configuration has the tag therefore
proves that the tagged replica has had no vote up to that disk's last write.
"""

import asyncio
import contextlib
from collections.abc import Collection
from typing import Any

from bson import Int64, ObjectId
from pymongo.errors import OperationFailure, PyMongoError

from lattice_exchange.store.base import STORE_FORMAT_VERSION
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    EVENT_COLLECTION_NAME,
    EXPIRY_FIELD,
    FORMAT_COLLECTION_NAME,
    HEALTH_COLLECTION_NAME,
    QUORUM_SIZE,
    REPLICA_SET_NAME,
    SPOOL_COLLECTION_NAME,
    BsonDocument,
    close_client,
    create_direct_client,
    create_set_client,
    insert_absent_rows,
    run_driver_call,
)
from lattice_exchange.store.mongodb_store.transactions import MAJORITY
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.messages import Fence, Position, ReplicationError
from lattice_exchange.store.replication.spool_transfer import iterate_spool_pages

STORE_CLIENT_NAME = "store-client"

_STORE_CLIENT_SUBJECT = f"CN={STORE_CLIENT_NAME},OU=exchange,O=Lattice Exchange"
_EXCLUSION_TAGS = {"excluded": "true"}
_COMMAND_TIMEOUT_SECONDS = 4.0
_COMMITMENT_POLL_SECONDS = 0.05
_PING_INTERVAL_SECONDS = 2.0
_STEP_DOWN_WAIT_SECONDS = 1.0
_CATCH_UP_SECONDS = 2
# A primary that has stepped down does not stand for election in this time.
_FREEZE_SECONDS = 5
_ALREADY_EXISTS_CODES = (48, 51002, 51003)  # Of a collection, a role and a user.
_EVENT_COLLECTION_BYTES = 16 * 2**20
_DIRECT_ACCESS_ROLE = "latticeDirectAccess"
_DIRECT_ACCESS_PRIVILEGES = [
    {
        "resource": {"db": "local", "collection": SPOOL_COLLECTION_NAME},
        "actions": ["find", "insert", "remove"],
    },
    {
        "resource": {"db": "local", "collection": HEALTH_COLLECTION_NAME},
        "actions": ["insert", "update"],
    },
    {"resource": {"cluster": True}, "actions": ["replSetGetStatus", "serverStatus"]},
]


def build_set_config(config: ReplicaConfig, voter_indexes: Collection[int]) -> BsonDocument:
    """Return a replica set configuration without exclusions."""
    return {
        "_id": REPLICA_SET_NAME,
        "members": [
            {"_id": index, "host": endpoint.database_address, **_build_vote(index in voter_indexes)}
            for index, endpoint in enumerate(config.endpoints)
        ],
        "writeConcernMajorityJournalDefault": True,
        "settings": build_set_settings(has_silent_voter=False),
    }


def build_fenced_config(
    config: ReplicaConfig, voter_indexes: Collection[int], fence: Fence, *, keeps_exclusion: bool
) -> BsonDocument:
    """Return the configuration of a recovery plan, as the server stores it on disk."""
    set_config = build_set_config(config, voter_indexes)
    set_config["settings"]["replicaSetId"] = ObjectId(fence.replica_set_id)
    for member in set_config["members"]:
        if keeps_exclusion and not member["votes"]:
            member["tags"] = _EXCLUSION_TAGS
    return set_config | {
        "version": fence.config_version,
        "term": fence.config_term,
        "protocolVersion": Int64(1),
    }


def build_set_settings(*, has_silent_voter: bool) -> BsonDocument:
    """Return the timeouts of the replica set. journal/replica-failover.md has their effects."""
    return {
        "electionTimeoutMillis": 2000,
        # A secondary's progress report to a silent primary blocks for 30 s. Until then its
        # acknowledgements reach the new primary only in heartbeats, so each write waits for one.
        "heartbeatIntervalMillis": 25 if has_silent_voter else 75,
        "heartbeatTimeoutSecs": 1,
        # A new primary has every acknowledged write, and would only wait for the silent replica.
        "catchUpTimeoutMillis": 0,
        # A secondary that is cut from the primary follows the other one. Otherwise it would have to
        # copy the writes of the whole partition before it could acknowledge one of a new primary.
        "chainingAllowed": has_silent_voter,
    }


def get_voter_indexes(set_config: BsonDocument) -> frozenset[int]:
    """Return the replicas that vote in `set_config`."""
    return frozenset(member["_id"] for member in set_config["members"] if member["votes"])


def get_excluded_index(set_config: BsonDocument) -> int | None:
    """Return the replica that has the exclusion tag in `set_config`."""
    members = set_config["members"]
    return next((item["_id"] for item in members if item.get("tags") == _EXCLUSION_TAGS), None)


def parse_position(optime: BsonDocument) -> Position:
    """Convert a MongoDB `OpTime` or oplog entry. The set's first entry has no term."""
    return Position(int(optime.get("t", -1)), optime["ts"].time, optime["ts"].inc)


class Membership:
    """Administrative commands to whichever replica is primary. They raise `PyMongoError`."""

    def __init__(self, config: ReplicaConfig) -> None:
        addresses = [endpoint.database_address for endpoint in config.endpoints]
        self._client = create_set_client(addresses, config.tls)
        self._tls = config.tls
        self._peer_clients = {
            address.lower(): create_direct_client(address, config.tls, socketTimeoutMS=60_000)
            for address in addresses
            if address != config.endpoint.database_address
        }

    async def close(self) -> None:
        """Close the connections."""
        await asyncio.gather(*map(close_client, [self._client, *self._peer_clients.values()]))

    async def maintain_peer_connections(self) -> None:
        """Ping the peers until cancelled. A handshake would delay `request_step_down`."""
        while True:
            for client in self._peer_clients.values():
                with contextlib.suppress(PyMongoError):
                    await run_driver_call(client.admin.command("ping"), _COMMAND_TIMEOUT_SECONDS)
            await asyncio.sleep(_PING_INTERVAL_SECONDS)

    async def request_step_down(self, address: str) -> None:
        """Have the primary at `address` wait for a secondary to catch up, and hand over to it."""
        if address.lower() not in self._peer_clients:
            raise ReplicationError(f"{address=} is not among this replica's endpoints")
        call = self._peer_clients[address.lower()].admin.command(
            "replSetStepDown", _FREEZE_SECONDS, secondaryCatchUpPeriodSecs=_CATCH_UP_SECONDS
        )
        # Its own task keeps the deadline from the server. A step-down that is interrupted while it
        # waits for the disk leaves the log's truncation point set.
        await run_driver_call(asyncio.create_task(call), _STEP_DOWN_WAIT_SECONDS)

    async def commit_barrier(self) -> Position:
        """Commit a write on two voters, which then hold every write acknowledged before it."""
        update = {"q": {"_id": 0}, "u": {"$inc": {"count": 1}}, "upsert": True}
        reply = await self._run_command("supervision", "update", "barrier", updates=[update])
        return parse_position(reply["opTime"])

    async def exclude_replica(self, index: int, address: str | None = None) -> Position:
        """Take the vote of replica `index`, and optionally give it a new `address`.

        Returns:
            A position after every write that the replica has acknowledged as a voter.
        """
        await self.commit_barrier()
        await self._update_member(index, _build_vote(False))
        position = await self.commit_barrier()
        await self._replicate_spools()
        host = {} if address is None else {"host": address}
        await self._update_member(index, {"tags": _EXCLUSION_TAGS, **host}, required={"votes": 0})
        return position

    async def admit_replica(self, index: int) -> None:
        """Return the vote of replica `index`, which must have caught up with a barrier."""
        await self._replicate_spools()
        await self._update_member(index, {"tags": {}})
        await self._update_member(index, _build_vote(True), required={"tags": {}})

    async def update_settings(self, settings: BsonDocument) -> None:
        """Apply `settings` to the replica set. No vote or tag changes."""
        async with asyncio.timeout(_COMMAND_TIMEOUT_SECONDS):
            set_config = await self._wait_for_committed_config()
            set_config["settings"].update(settings)
            await self._commit_config(set_config)

    async def create_schema(self) -> None:
        """Create the store's collections, index, role and user, unless they exist."""
        fields = {"$setOnInsert": {"format_version": STORE_FORMAT_VERSION}}
        update = {"q": {"_id": 0}, "u": fields, "upsert": True}
        await self._run_command(DATABASE_NAME, "update", FORMAT_COLLECTION_NAME, updates=[update])
        expiry_index = {"key": {EXPIRY_FIELD: 1}, "name": "expiry", "sparse": True}
        await self._run_command(
            DATABASE_NAME, "createIndexes", COLLECTION_NAME, indexes=[expiry_index]
        )
        await self._create_event_collection()
        await self._create_if_absent(
            "admin",
            "createRole",
            _DIRECT_ACCESS_ROLE,
            privileges=_DIRECT_ACCESS_PRIVILEGES,
            roles=[],
        )
        roles = [
            {"role": "readWrite", "db": DATABASE_NAME},
            {"role": _DIRECT_ACCESS_ROLE, "db": "admin"},
        ]
        await self._create_if_absent("$external", "createUser", _STORE_CLIENT_SUBJECT, roles=roles)
        # The user of release 0.1.0 has only the first role.
        await self._run_command("$external", "grantRolesToUser", _STORE_CLIENT_SUBJECT, roles=roles)

    async def _create_event_collection(self) -> None:
        name, size = EVENT_COLLECTION_NAME, _EVENT_COLLECTION_BYTES
        await self._create_if_absent(DATABASE_NAME, "create", name, capped=True, size=size)
        # An insertion into an absent collection has created it without a cap.
        call = self._client[DATABASE_NAME][name].options()
        if not (await run_driver_call(call, _COMMAND_TIMEOUT_SECONDS)).get("capped"):
            await self._run_command(DATABASE_NAME, "convertToCapped", name, size=size)

    async def _replicate_spools(self) -> None:
        """Commit the rows in the voters' spools, before the set of voters gains or loses one.

        The second copy of such a row may be on the replica that leaves, or lost with an old disk.
        """
        async with asyncio.timeout(_COMMAND_TIMEOUT_SECONDS):
            set_config = await self._wait_for_committed_config()
        for member in set_config["members"]:
            if member["votes"]:
                await self._replicate_spool(member["host"])

    async def _replicate_spool(self, address: str) -> None:
        documents = self._client.get_database(DATABASE_NAME, write_concern=MAJORITY)[
            COLLECTION_NAME
        ]
        client = create_direct_client(address, self._tls)
        try:
            async for rows in iterate_spool_pages(client):
                await run_driver_call(insert_absent_rows(documents, rows), _COMMAND_TIMEOUT_SECONDS)
        finally:
            await close_client(client)

    async def _create_if_absent(
        self, database_name: str, command_name: str, name: str, **arguments: Any
    ) -> None:
        try:
            await self._run_command(database_name, command_name, name, **arguments)
        except OperationFailure as error:
            if error.code not in _ALREADY_EXISTS_CODES:
                raise

    async def _run_command(
        self, database_name: str, command_name: str, value: object = 1, **arguments: Any
    ) -> BsonDocument:
        database = self._client[database_name]
        call = database.command(command_name, value, writeConcern=MAJORITY.document, **arguments)
        reply = await run_driver_call(call, _COMMAND_TIMEOUT_SECONDS)
        # `command` raises for neither of these.
        if failure := reply.get("writeConcernError") or reply.get("writeErrors"):
            raise ReplicationError(f"{command_name} failed: {failure}")
        return dict(reply)

    async def _update_member(
        self, index: int, fields: BsonDocument, required: BsonDocument | None = None
    ) -> None:
        async with asyncio.timeout(_COMMAND_TIMEOUT_SECONDS):
            set_config = await self._wait_for_committed_config()
            member = set_config["members"][index]
            if not member.items() >= (required or {}).items():
                raise ReplicationError(f"another supervisor changed the vote of replica {index}")
            if member.items() >= fields.items() and member["votes"] == 1:
                return
            member.update(fields)
            if len(get_voter_indexes(set_config)) < QUORUM_SIZE:
                raise ReplicationError(f"replica {index} is one of only two voters")
            await self._commit_config(set_config)

    async def _commit_config(self, set_config: BsonDocument) -> None:
        # The version is a compare-and-swap, which also cancels delayed earlier changes.
        set_config["version"] += 1
        set_config.pop("term", None)
        call = self._client.admin.command("replSetReconfig", set_config)
        await run_driver_call(call, _COMMAND_TIMEOUT_SECONDS)
        await self._wait_for_committed_config()

    async def _wait_for_committed_config(self) -> BsonDocument:
        while True:
            call = self._client.admin.command("replSetGetConfig", commitmentStatus=True)
            reply = await run_driver_call(call, _COMMAND_TIMEOUT_SECONDS)
            if reply["commitmentStatus"]:
                return dict(reply["config"])
            await asyncio.sleep(_COMMITMENT_POLL_SECONDS)


def _build_vote(is_voter: bool) -> BsonDocument:
    return {"votes": int(is_voter), "priority": int(is_voter)}
