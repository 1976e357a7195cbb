"""The operator's SDK: the schema, parties, funds, settings and audits."""

import secrets
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import Literal

import numpy as np
from msgspec.structs import asdict, replace

from lattice_exchange.client import key_changes
from lattice_exchange.client.base import BaseClient
from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.client.polling import DEFAULT_WAIT_SECONDS, poll_state
from lattice_exchange.client.schema_files import upload_file
from lattice_exchange.datasets.labels import (
    format_label,
    infer_class_names,
    require_no_placeholder_class,
)
from lattice_exchange.datasets.uploads import DataSource, read_reference_dataset
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import RequestBody, SchemaInfo
from lattice_exchange.protocol.api_access import Approval
from lattice_exchange.protocol.api_operator import (
    Admission,
    AdmissionRequest,
    AuditReport,
    AuditReview,
    ClusterStatus,
    MarketSettings,
    OperatorAction,
    Party,
    PartyStatus,
    PartyUpdate,
    Quota,
    SchemaRequest,
    SettingsUpdate,
    TransferRequest,
    UpgradeRequest,
    UpgradeStatus,
)
from lattice_exchange.protocol.api_payments import Account, Payment, StatementEntry
from lattice_exchange.protocol.api_routes import ResponseT, Route
from lattice_exchange.protocol.api_signing import NodeKey
from lattice_exchange.protocol.api_traces import TraceList
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION, encode_schema_version
from lattice_exchange.protocol.signatures import DocumentSigner


class OperatorClient(BaseClient):
    """The operator's connection. The exchange logs every change that it makes."""

    def publish_schema(
        self,
        reference: DataSource,
        *,
        class_names: Sequence[str] | None = None,
        encoder: str = "unspecified",
        encoder_version: str = "1",
        max_dimension: int | None = None,
        label_column: str | None = None,
        excluded_columns: Iterable[str] = (),
        encoding: str | None = None,
        encoder_file: str | Path | None = None,
        probe_directory: str | Path | None = None,
        schema_version: int = FIRST_SCHEMA_VERSION,
    ) -> SchemaInfo:
        """Fit the public transform on `reference`, whose labels are the default classes.

        Every party can download the ONNX `encoder_file`, and the images in `probe_directory`.
        A further schema takes the next unused `schema_version`.
        """
        files = None
        with classify_errors():
            if encoder_file is not None:
                from lattice_exchange.embedding.publication import build_schema_files

                probe_path = None if probe_directory is None else Path(probe_directory)
                files = build_schema_files(Path(encoder_file), probe_path)
            elif probe_directory is not None:
                raise LatticeError(
                    ErrorCode.INVALID_REQUEST, "`probe_directory` requires `encoder_file`"
                )
            dataset, feature_names = read_reference_dataset(
                reference,
                excluded_columns,
                label_column,
                files.encoder.sha256 if files else None,
                encoding,
            )
            if files and files.encoder.width != dataset.width:
                raise LatticeError(
                    ErrorCode.WRONG_WIDTH,
                    f"reference has {dataset.width} features, the encoder {files.encoder.width}",
                )
            if class_names is None:
                class_names = infer_class_names(np.asarray(dataset.labels))
                require_no_placeholder_class(class_names)
            elif isinstance(class_names, str | Mapping):
                raise LatticeError(
                    ErrorCode.INVALID_REQUEST,
                    f"class_names must be a list of labels, got {type(class_names).__name__}",
                )
        names = [str(name) if isinstance(name, str) else format_label(name) for name in class_names]
        request = SchemaRequest(
            dataset,
            names,
            encoder,
            encoder_version,
            max_dimension,
            feature_names,
            schema_version=encode_schema_version(schema_version),
        )
        if files:
            request = replace(
                request,
                encoder_chunks=upload_file(self._transport, files.encoder_content, schema_version),
                probe_chunks=upload_file(self._transport, files.probe_content, schema_version),
            )
        return self._transport.call_route(api_routes.PUBLISH_SCHEMA, request)

    def admit_party(
        self,
        party_id: str,
        role: Literal["buyer", "seller"],
        display_name: str = "",
        *,
        keep_seller_key: bool = False,
    ) -> Admission:
        """Issue an API key, and a join token to a seller. A repeat replaces both.

        It also revokes the party's named keys.
        A repeat also disconnects a seller until it joins again, unless `keep_seller_key` is set.
        """
        request = AdmissionRequest(party_id, role, display_name, keep_seller_key)
        return self._apply_change(api_routes.ADMIT_PARTY, request, self._get_precondition())

    def update_party(
        self,
        party_id: str,
        *,
        status: PartyStatus | None = None,
        paused: bool | None = None,
        quota: Quota | None = None,
        directory_version: int | None = None,
    ) -> Party:
        """Suspend, reactivate or revoke a party, pause a seller, or set a buyer's quota.

        See `get_directory_version` for `directory_version`.
        """
        update = PartyUpdate(status, paused, _omit_default_limits(quota))
        return self._apply_change(
            api_routes.UPDATE_PARTY,
            update,
            self._get_precondition(directory_version),
            party_id=party_id,
        )

    def list_parties(self) -> list[Party]:
        """Return every admitted buyer and seller."""
        return list(self._transport.iterate_items(api_routes.LIST_PARTIES))

    def get_account(self, party_id: str) -> Account:
        """Return the balance of a buyer or seller."""
        return self._transport.call_route(api_routes.GET_PARTY_ACCOUNT, party_id=party_id)

    def iterate_statement(self, party_id: str) -> Iterator[StatementEntry]:
        """Yield the changes to the balances of a buyer or seller, newest first."""
        return self._transport.iterate_items(api_routes.LIST_PARTY_STATEMENT, party_id=party_id)

    def get_payment(self, payment_id: str) -> Payment:
        """Return any buyer's payment."""
        return self._transport.call_route(api_routes.GET_PAYMENT, payment_id=payment_id)

    def record_deposit(self, party_id: str, amount_cents: int, *, idempotency_key: str) -> Account:
        """Credit money that entered the market. A repeat with the same key changes nothing.

        Above the approval threshold, it raises `approval_required` and awaits `approve_request`.
        """
        request = TransferRequest(party_id, amount_cents, idempotency_key)
        return self._transport.call_route(api_routes.RECORD_DEPOSIT, request)

    def record_withdrawal(
        self, party_id: str, amount_cents: int, *, idempotency_key: str
    ) -> Account:
        """Debit money that left the market. A repeat with the same key changes nothing.

        Above the approval threshold, it raises `approval_required` and awaits `approve_request`.
        """
        request = TransferRequest(party_id, amount_cents, idempotency_key)
        return self._transport.call_route(api_routes.RECORD_WITHDRAWAL, request)

    def get_settings(self) -> MarketSettings:
        """Return the tariff, the default quota and the settlement switch."""
        return self._transport.call_route(api_routes.GET_SETTINGS)

    def update_settings(
        self, update: SettingsUpdate, *, directory_version: int | None = None
    ) -> MarketSettings:
        """Change the settings that `update` sets. See also `get_directory_version`."""
        update = replace(update, default_quota=_omit_default_limits(update.default_quota))
        return self._apply_change(
            api_routes.UPDATE_SETTINGS, update, self._get_precondition(directory_version)
        )

    def iterate_failed_audits(self) -> Iterator[AuditReport]:
        """Yield the failed audits, reviewed or not."""
        return self._transport.iterate_items(api_routes.LIST_FAILED_AUDITS)

    def get_failed_audit(self, audit_id: str) -> AuditReport:
        """Return one failed audit, with its latest review."""
        return self._transport.call_route(api_routes.GET_FAILED_AUDIT, audit_id=audit_id)

    def review_audit(
        self, audit_id: str, decision: Literal["uphold", "reinstate"], note: str = ""
    ) -> AuditReport:
        """Record a decision on a failed audit."""
        return self._apply_change(
            api_routes.REVIEW_AUDIT,
            AuditReview(decision, note),
            {"review_count": self.get_failed_audit(audit_id).review_count},
            audit_id=audit_id,
        )

    def iterate_approvals(self) -> Iterator[Approval]:
        """Yield the requests that have needed a second key, newest first."""
        return self._transport.iterate_items(api_routes.LIST_APPROVALS)

    def approve_request(self, approval_id: str) -> Approval:
        """Approve another key's request, which then takes effect. An admission is repeated."""
        return self._transport.call_route(api_routes.APPROVE_REQUEST, approval_id=approval_id)

    def reject_request(self, approval_id: str) -> Approval:
        """Reject a pending request."""
        return self._transport.call_route(api_routes.REJECT_REQUEST, approval_id=approval_id)

    def iterate_actions(self) -> Iterator[OperatorAction]:
        """Yield the log of operator actions."""
        return self._transport.iterate_items(api_routes.LIST_ACTIONS)

    def get_cluster_status(self) -> ClusterStatus:
        """Return the state of every node, replica and seller."""
        return self._transport.call_route(api_routes.GET_CLUSTER_STATUS)

    def find_traces(self, request_id: str | None = None, *, limit: int = 20) -> TraceList:
        """Return the traces with a request ID or a trace ID, or else the latest slow ones."""
        query: dict[str, str | float] = {"limit": limit}
        if request_id is not None:
            query["request_id"] = request_id
        return self._transport.call_route(api_routes.LIST_TRACES, query=query)

    def finalize_upgrade(
        self, *, ignore_offline_nodes: bool = False, timeout_seconds: float = DEFAULT_WAIT_SECONDS
    ) -> UpgradeStatus:
        """Start the formats of the release that all nodes run, and wait for its migrations.

        The previous release cannot start afterwards. The nodes migrate even if this call ends.
        """
        call_route = self._transport.call_route
        call_route(api_routes.FINALIZE_UPGRADE, UpgradeRequest(ignore_offline_nodes))
        return poll_state(
            lambda: call_route(api_routes.GET_UPGRADE), ("complete",), timeout_seconds
        )

    def list_node_keys(self) -> list[NodeKey]:
        """Return every key that a node has signed with or that is revoked."""
        return list(self._transport.iterate_items(api_routes.LIST_NODE_KEYS))

    def rotate_key(self, node_id: str, root_key_file: str | Path) -> NodeKey:
        """Have a running node sign with a new key, which never leaves it.

        `root_key_file` is the market's `keys/signing.key`. It is used in this process only.
        """
        root_signer = self._load_root_signer(root_key_file)
        api_urls = {node.node_id: node.api_url for node in self.get_cluster_status().nodes}
        if node_id not in api_urls:
            message = f"no running node has {node_id=}, expected one of {sorted(api_urls)}"
            raise InputError(ErrorCode.INVALID_REQUEST, message)
        with closing(self._create_transport(api_urls[node_id])) as transport:
            return key_changes.rotate_key(transport, node_id, root_signer)

    def revoke_key(
        self, key_id: str, root_key_file: str | Path, *, force: bool = False
    ) -> list[NodeKey]:
        """Refuse all that a key signs from now on, and return all keys. A repeat is safe.

        `force` permits a key that no node has published, or an active one, whose node then stops.
        """
        root_signer = self._load_root_signer(root_key_file)
        if not force:
            key_changes.require_unused_key(self.list_node_keys(), key_id)
        return key_changes.revoke_key(self._transport, key_id, root_signer)

    def get_directory_version(self) -> int:
        """Return the `directory_version` for a change that depends on values read after this call.

        A change fails with `version_conflict` if it would overwrite one that followed its
        `directory_version`, which by default is read when the change starts.
        """
        return self._transport.call_route(api_routes.GET_DIRECTORY_VERSION).version

    def _load_root_signer(self, root_key_file: str | Path) -> DocumentSigner:
        public_key = self._transport.call_route(api_routes.GET_SIGNING_KEY).public_key
        return key_changes.load_root_signer(Path(root_key_file), public_key)

    def _get_precondition(self, directory_version: int | None = None) -> dict[str, int]:
        if directory_version is None:
            directory_version = self.get_directory_version()
        return {"directory_version": directory_version}

    def _apply_change(
        self, route: Route[ResponseT], body: RequestBody, precondition: dict[str, int], **path: str
    ) -> ResponseT:
        """Give all attempts one `precondition` and one `request_id`, so at most one applies."""
        return self._transport.call_route(
            route, body, query={**precondition, "request_id": secrets.token_hex(16)}, **path
        )


class _SparseQuota(Quota, frozen=True, omit_defaults=True):
    """Omits default limits, because an older exchange refuses fields that it does not know."""


def _omit_default_limits(quota: Quota | None) -> Quota | None:
    return _SparseQuota(**asdict(quota)) if isinstance(quota, Quota) else quota
