"""The record of one run: client calls, injected faults, and the final statements.

Times are Unix seconds from `read_clock`. All calls of a history come from one process, so their
order does not depend on any server's clock.
"""

import time
from pathlib import Path
from typing import Literal

import msgspec

from lattice_exchange.protocol.api_access import ApiKey
from lattice_exchange.protocol.api_events import Event, EventPage
from lattice_exchange.protocol.api_operator import AuditReport, ClusterStatus, OperatorAction, Party
from lattice_exchange.protocol.api_payments import Account, Delivery, Payment, StatementEntry
from lattice_exchange.protocol.api_quotes import QuoteRequest, Task, ValuationJob
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.protocol.key_ring import KeyRing
from lattice_exchange.protocol.signatures import SignedDocument
from testing.faults.record_log import RecordLog, iterate_records

HISTORY_FILE_NAME = "history.jsonl.gz"
# The code of a call that never reached a node, because no connection could be opened.
NOT_SENT = "not_sent"
# The kind of the fault in which all disks are lost, and the archive is restored.
RESTORE_KIND = "restored_archive"
# The `node_index` of a call through the SDK, which chooses its nodes and retries.
SDK_NODE_INDEX = -1
# The nodes of a full run build the model of a task with one of these names from all but the first
# of its sellers, or fail to build it.
WEAKENED_TASK_NAME, FAILING_TASK_NAME = "weakened-build", "failing-build"

CallKind = Literal[
    "deposit",
    "withdrawal",
    "get_account",
    "request_quote",
    "get_quote",
    "delete_task",
    "pay",
    "get_payment",
    "get_delivery",
    "get_model",
    "get_statement",
    "submit_job",
    "get_job",
    "access_foreign",
    "set_status",
    "pause_seller",
    "pause_settlement",
    "set_tariff",
    "get_directory_version",
    "issue_key",
    "use_key",
    "reissue",
    "set_policy",
    "get_cluster_status",
    "change_schema",
    "get_provenance",
    "list_events",
    "create_named_key",
    "revoke_named_key",
    "use_named_key",
    "rotate_signing_key",
    "revoke_signing_key",
]
Outcome = Literal["success", "refusal", "unknown"]

_CLOCK_OFFSET_SECONDS = time.time() - time.monotonic()


class Call(msgspec.Struct, kw_only=True, omit_defaults=True):
    """One attempt at one node. A retry is another call.

    Attributes:
        party_id: The buyer that called, or the party that an operator's call names.
        outcome: A `refusal` changed nothing. An `unknown` call may take effect at any later time.
        code: The error code of a call that did not succeed.
        subject: The ID of the quote, payment, job or task in the request, the status to set, or
            the seller's command.
        value: The commitment ID after a reissue, the SHA-256 digest of a model, or the ID of a
            signing key that was activated or revoked.
        key_name: The named key that paid, or that the call created, revoked or tried.
        api_key: The key that the call issued or tried. Only buyers that never trade have one here.
        score: The accuracy of a downloaded model on its buyer's validation set, in percent.
        policy: The clinic's whole policy after its command.
        unavailable_message: That of a `seller_unavailable` error, which names the reasons.
    """

    kind: CallKind
    party_id: str
    node_index: int = 0
    start: float = 0.0
    end: float = 0.0
    outcome: Outcome = "unknown"
    code: str | None = None
    subject: str | None = None
    idempotency_key: str | None = None
    amount_cents: int = 0
    quote_request: QuoteRequest | None = None
    account: Account | None = None
    quote: SignedDocument | None = None
    payment: Payment | None = None
    delivery: Delivery | None = None
    cluster_status: ClusterStatus | None = None
    statement: list[StatementEntry] | None = None
    job: ValuationJob | None = None
    value: str | None = None
    api_key: str | None = None
    score: float | None = None
    policy: Policy | None = None
    unavailable_message: str | None = None
    key_name: str | None = None
    provenance: SignedDocument | None = None
    deletion: SignedDocument | None = None
    event_page: EventPage | None = None

    def format_summary(self) -> str:
        """Return the fields that locate this call in the history and in the nodes' logs."""
        return (
            f"{self.kind}({self.party_id}, {self.subject or self.idempotency_key or ''}) at node "
            f"{self.node_index} in [{self.start:.3f}, {self.end:.3f}]: {self.code or self.outcome}"
        )


class FaultRecord(msgspec.Struct, kw_only=True):
    """A fault that was in force for all of [`start`, `end`].

    Attributes:
        target: The process or host. Records with the same `fault_id` are parts of one fault.
        stops_replica: Whether `target` is a replica that could not acknowledge anything.
        stops_seller: Whether `target` is a seller that could not answer anything.
        hits_leader: Whether `target` led the store when the fault began.
        minority_node_indices: Exchange nodes that could not reach a majority of the replicas.
    """

    fault_id: str
    kind: str
    target: str
    start: float
    end: float
    stops_replica: bool = False
    stops_seller: bool = False
    hits_leader: bool = False
    minority_node_indices: list[int] = []


class History(msgspec.Struct, kw_only=True):
    """A run on a ledger that was empty at its start.

    Attributes:
        forging_seller_ids: Their first pilots are honest, and those of outcome audits useless.
        load_end_time: When the last request of the load arrived.
        idle_time: When no funds were held or pending any more.
        statements: Each party's statement. It and the later fields are read after `idle_time`.
        events: All events of the parties that `list_events` calls have followed.
        named_keys: By buyer ID.
    """

    format_version: Literal[1] = 1
    public_key: bytes
    replica_count: int
    node_count: int
    cheating_seller_ids: list[str] = []
    forging_seller_ids: list[str] = []
    load_end_time: float = 0.0
    idle_time: float = 0.0
    tasks: list[Task] = []
    calls: list[Call] = []
    faults: list[FaultRecord] = []
    statements: dict[str, list[StatementEntry]] = {}
    payments: list[Payment] = []
    parties: list[Party] = []
    failed_audits: list[AuditReport] = []
    actions: list[OperatorAction] = []
    events: dict[str, list[Event]] = {}
    named_keys: dict[str, list[ApiKey]] = {}
    key_ring: KeyRing | None = None

    def list_calls(self, *kinds: CallKind, outcome: Outcome | None = None) -> list[Call]:
        """Return the calls of `kinds`, with any outcome unless `outcome` is given."""
        return [
            call for call in self.calls if call.kind in kinds and outcome in (None, call.outcome)
        ]


class _Entry(msgspec.Struct, omit_defaults=True):
    index: int = 0
    call: Call | None = None
    state: History | None = None


def read_clock() -> float:
    """Return Unix seconds that ignore any later change of the system clock."""
    return time.monotonic() + _CLOCK_OFFSET_SECONDS


class HistoryWriter:
    """Writes a history as it happens. A later record of the same call or state replaces it."""

    def __init__(self, path: Path) -> None:
        self._log = RecordLog(path)
        self.close = self._log.close

    def write_call(self, index: int, call: Call) -> None:
        """Write the present state of the call at `index` of `History.calls`."""
        self._log.append_record(_Entry(index, call))

    def write_state(self, history: History) -> None:
        """Write all of `history` but its calls."""
        self._log.append_record(_Entry(state=msgspec.structs.replace(history, calls=[])))


def read_history(path: Path) -> History:
    """Read what a `HistoryWriter` has written so far."""
    calls, states = {}, []
    for entry in iterate_records(path, _Entry):
        if entry.state is None:
            calls[entry.index] = entry.call
        else:
            states.append(entry.state)
    return msgspec.structs.replace(states[-1], calls=[calls[index] for index in sorted(calls)])


def append_fault(path: Path, record: FaultRecord) -> None:
    """Add `record` to a JSON Lines file."""
    with path.open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")


def read_faults(path: Path) -> list[FaultRecord]:
    """Read a file of `append_fault`."""
    return msgspec.json.Decoder(FaultRecord).decode_lines(path.read_bytes())
