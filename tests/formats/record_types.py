"""The type as which the exchange reads each key of the store."""

from fnmatch import fnmatch

from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.audits import audit_log, challenges, outcome, reports
from lattice_exchange.exchange.cluster_version import MigrationProgress
from lattice_exchange.exchange.enrollment import checkpoints, listings
from lattice_exchange.exchange.enrollment.enrollment import Enrollment
from lattice_exchange.exchange.gateway import consent, liveness, presence, rosters
from lattice_exchange.exchange.market import (
    evidence,
    market_priors,
    mixture_store,
    published_results,
)
from lattice_exchange.exchange.parties import directory, transfer_log
from lattice_exchange.exchange.quotes import valuation_jobs
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.exchange.tasks import (
    storage_quota,
    task_deletion,
    task_jobs,
    task_quota,
    task_store,
)
from lattice_exchange.exchange.training import reservations
from lattice_exchange.ledger import types as ledger_types
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.policy_rules import SellerPolicy
from lattice_exchange.migrations.store.model_files import PurchasedModel
from lattice_exchange.mixtures.payload import MixturePayload
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.api_operator import NodeStatus
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.protocol.key_ring import KeyRing
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store import archive_markers, base, blobs
from lattice_exchange.store.groups.records import Group
from lattice_exchange.valuation.pilots.coordinator import PilotResult

# None marks a document whose value is empty or a chunk, and `bytes` one that is a random ID.
DOCUMENT_TYPES = {
    "archive/*/*": archive_markers.ArchiveMarker,
    "archive/nodes-archive": archive_markers.NodesArchive,
    "archiver/node-location": archive_markers.NodeLocation,
    "archiver/progress": archive_markers.ArchiveProgress,
    "archiver/recent-recovery": None,
    "archiver/recovery-id": bytes,
    "audit/cleared-failures/*": reports._ClearedFailures,
    "audit/log-end/*": audit_log.AuditLogEnd,
    "audit/log/*": audit_log.AuditLogItem,
    "audit/outcome/*": outcome._StoredVerdict,
    "audit/pending/*": challenges.PendingAudit,
    "audit/report/*": reports._StoredReport,
    "audit/review/*": reports._StoredReport,
    "audit/selection/*": outcome._Selection,
    "blob/*": blobs._Manifest,
    "blob-chunk/*": None,
    "consent/*": consent.Consent,
    "directory/action/*": directory._HistoryEntry,
    "directory/log/*": directory.LogEntry,
    "feed/*": base._Feed,
    "directory/logged/*": None,
    "directory/operator-revocation": None,
    "directory/party-change/*": None,
    "directory/transfer-cursor": transfer_log._TransferCursor,
    "enrollment/*": Enrollment,
    "evidence/log/*": list[evidence._Entry],
    "evidence/mixture/*": mixture_store.MixtureRecord,
    "evidence/pilot/*": PilotResult,
    "group-schedule/*": None,
    "group/*": Group,
    "issued/*": SignedDocument,
    "key-ring/*": KeyRing,
    "index/copies/*": published_results._PublishedResult,
    "index/entry/*": published_results._PublishedResult,
    "index/party-change/*": None,
    "ledger/account/*": ledger_types.Account,
    "ledger/activity/*": ledger_types.BuyerActivity,
    "ledger/buyer-history/*": list[tuple[int, str]],
    "ledger/catalogue/*": ledger_types.CatalogueRow,
    "ledger/credit/*": ledger_types.BuyerCredit,
    "ledger/event-index/*": list[tuple[int, str]],
    "ledger/head": ledger_types.LedgerHead,
    "ledger/history/*": list[tuple[int, str]],
    "ledger/idempotency/*": Outcome,
    "ledger/deposit-window": ledger_types.WithdrawalWindow,
    "ledger/journal/*": ledger_types.JournalEntry,
    "ledger/listing/*": ledger_types.Listing,
    "ledger/payment/*": ledger_types.Payment,
    "ledger/policy/*": SellerPolicy,
    "ledger/retired/*": bool,
    "ledger/statement/*": list[tuple[int, ledger_types.StatementLine]],
    "ledger/transfer-spelling/*": str,
    "ledger/withdrawal-window": ledger_types.WithdrawalWindow,
    "lost/*": None,
    "market/prior-sample*": market_priors._PriorSample,
    "market/plaintext-before": float,
    "market/storage-key": bytes,
    "migration/plaintext-tasks": None,
    "migration/progress": MigrationProgress,
    "node/*": NodeStatus,
    "pilot/reservation/*": reservations._Reservation,
    "presence/heartbeat/*": liveness._NodeHeartbeat,
    "presence/roster/*": rosters.Roster,
    "presence/seller/*": presence.Presence,
    "purchase/*": Purchase,
    "purchased-model/*": PurchasedModel,
    "purchased-score/*": float,
    "quote/*": SignedDocument,
    "schema/chunk/*": None,
    "schema/current": Schema,
    "schema/version/*": Schema,
    "seller-checkpoint/*": checkpoints._StoredCheckpoint,
    "task-deletion/*": task_deletion.Deletion,
    "task-history/*": Task,
    "task-quota/*": task_quota._QuotaUsage,
    "task-storage/*": storage_quota._StorageUsage,
    "task/*": task_store.StoredTask,
    "update-usage/*": listings._UpdateUsage,
    "valuation/job/*": valuation_jobs._JobRecord,
}
# None marks a manifest or a model file, which other tests read.
BLOB_TYPES = {
    "blob/evidence/manifest/*": None,
    "blob/evidence/mixture/*": MixturePayload,
    "blob/evidence/sketch/*": Sketch,
    "blob/evidence/version/*": SegmentVersion,
    "blob/key-ring/*": SignedDocument,
    "blob/purchased-model/*": None,
    "blob/schema/reference/*": Dataset,
    "blob/task/*": task_jobs._StoredTaskRequest,
}


def get_record_type(types: dict[str, object], key: str) -> object:
    matches = [record_type for pattern, record_type in types.items() if fnmatch(key, pattern)]
    assert len(matches) == 1, f"{key=} matches {len(matches)} patterns"
    return matches[0]
