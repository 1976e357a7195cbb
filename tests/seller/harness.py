"""A scripted gateway and a real node process, connected over mutual TLS on loopback."""

import asyncio
import csv
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np
from websockets.asyncio.server import serve

from lattice_exchange.audit import possession
from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.erasure_proof.statement import decode_update
from lattice_exchange.audit.erasure_proof.verifier import verify_erasure
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.segment import build_enrolled_version
from lattice_exchange.audit.segment_list import check_segment_list
from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.migrations.seller.id_assignment import assign_ids
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.training_messages import OpenTraining, TrainingRound
from lattice_exchange.protocol.network.certificates import SELLER_LIFETIME, CertificateAuthority
from lattice_exchange.protocol.network.tls import create_server_context
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.records.changes.corrections import correct_records
from lattice_exchange.seller.records.changes.erasure import ErasureRequest, erase_records
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_index import NO_BUDGET
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, Export, SketchScope
from lattice_exchange.seller.state.segments import close_open_batch
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from testing.frames import MessageAssembler
from testing.waiting import wait_until

WIDTH = 16
CLASS_COUNT = 2
PARAMETER_COUNT = Architecture(WIDTH, 0, CLASS_COUNT).parameter_count
TIMEOUT_SECONDS = 300
REPOSITORY_ROOT = Path(__file__).parents[2]


def sample_records(row_count, seed):
    """Return float32 features and class indices."""
    rng = np.random.default_rng(seed)
    labels = rng.integers(CLASS_COUNT, size=row_count)
    features = rng.normal(size=(row_count, WIDTH))
    features[:, 0] += 2 * labels
    return features.astype(np.float32), labels


SCHEMA = build_schema(*sample_records(2_000, seed=0))
PROJECTED_SCHEMA = build_schema(*sample_records(2_000, seed=0), max_dimension=8)
# The records of a `NodeProcess`.
FEATURES, LABELS = sample_records(3_000, seed=1)
ROWS = ExactProjection(SCHEMA.transform).quantize_features(FEATURES)


def list_record_ids(row_count, seed):
    """Return the IDs of `sample_records`. Those of `FEATURES` are their indices."""
    return (seed - 1) * 10**6 + np.arange(row_count)


def write_records(path, row_count, seed):
    """Write an NPZ file and return its path."""
    features, labels = sample_records(row_count, seed)
    np.savez(path, features=features, labels=labels, record_id=list_record_ids(row_count, seed))
    return path


def write_selection(state, indices, **arrays):
    """Write the records at `indices`, with further or other `arrays`. None omits an array."""
    path = state.directory.parent / "selection.npz"
    defaults = {"features": FEATURES[indices], "labels": LABELS[indices], "record_id": indices}
    np.savez(path, **{name: x for name, x in (defaults | arrays).items() if x is not None})
    return SourceFile(path)


def add_selection(state, indices, options=None, **arrays):
    """Add the file of `write_selection`, and return the report."""
    options = {"has_no_patients": "patients" not in arrays} | (options or {})
    return ingest_file(
        state, write_selection(state, indices, **arrays), IngestionOptions(**options)
    )


def add_new_records(state, row_count, seed, options=None, **arrays):
    """Add the records of `sample_records`, and return the report."""
    features, labels = sample_records(row_count, seed)
    defaults = {
        "features": features,
        "labels": labels,
        "record_id": list_record_ids(row_count, seed),
    }
    return add_selection(state, [], options, **defaults | arrays)


def write_sheet(state, **columns):
    """Write a CSV file of `columns`, and return its path."""
    path = state.directory.parent / f"{'-'.join(columns)}.csv"
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([columns, *zip(*columns.values(), strict=True)])
    return path


def declare_distinct(state, **columns):
    """Return the options of `add_selection` that declare the IDs in `columns` distinct."""
    return {"similarity": SimilarityOptions(write_sheet(state, **columns))}


def correct_by_sheet(state, similarity=None, **columns):
    """Run `correct_records` on a sheet of `columns`."""
    source = SourceFile(write_sheet(state, **columns))
    return correct_records(state, source, similarity or SimilarityOptions())


def assign_selection(state, indices, similarity=None, **arrays):
    """Run `assign_ids` on the file of `write_selection`."""
    return assign_ids(
        state, write_selection(state, indices, **arrays), similarity or SimilarityOptions()
    )


def list_batch_ids(state):
    """Return the IDs of the stored batches, oldest first."""
    return [batch.batch_id for batch in state.get_all(Batch)]


def list_export_ids(state):
    """Return the IDs that `add` has printed for the stored exports, oldest first."""
    return [export.export_id for export in state.get_all(Export)]


def find_batch_ids(state, batch_numbers):
    """Return the IDs of the stored batches that `batch_numbers` count from 1."""
    return tuple(list_batch_ids(state)[number - 1] for number in batch_numbers)


def erase_selection(state, indices=None, *, is_dry_run=False, batch_numbers=(), **fields):
    """Erase the records at `indices`, and what the `fields` of an `ErasureRequest` name."""
    defaults = {
        "sources": [] if indices is None else [write_selection(state, indices)],
        "batch_ids": [list_export_ids(state)[number - 1] for number in batch_numbers],
    }
    return erase_records(state, ErasureRequest(**defaults | fields), is_dry_run=is_dry_run)


def list_budget_numbers(state):
    """Return the number, from 1, of the batch that pays for each row. A withheld row has 0."""
    budget_ids = RecordStore(state, SCHEMA).map_metadata()["budget_batch_id"]
    return list(map([NO_BUDGET, *list_batch_ids(state)].index, budget_ids))


def list_stored_indices(state, row_count=20):
    """Return which of the first `FEATURES` have their table row in any file of the node."""
    stored_bytes = read_stored_bytes(state.directory)
    # A fixture's transform was fitted on another processor, which may choose other axes.
    rows = ExactProjection(load_schema(state).transform).quantize_features(FEATURES[:row_count])
    return [index for index, row in enumerate(rows) if row.tobytes() in stored_bytes]


def release_counts(state, rho=0.06):
    """Pay for the class counts of all batches, as an enrollment does first."""
    close_open_batch(state)
    batch_ids = tuple(list_batch_ids(state))
    SketchAccountant(state).charge_counts(SketchScope(rho, batch_ids, batch_ids))


def read_stored_bytes(directory):
    """Return the content of all files under `directory`, except those that vanish meanwhile."""
    contents = []
    for path in filter(Path.is_file, directory.rglob("*")):
        # Closing a descriptor of an open SQLite database would drop this process's locks on it.
        if path.name.startswith("state.sqlite"):
            contents.append(subprocess.run(["cat", path], capture_output=True).stdout)
        else:
            with suppress(FileNotFoundError):
                contents.append(path.read_bytes())
    return b"".join(contents)


def create_state(directory, schema=SCHEMA):
    """Return a node's database that already has `schema`."""
    state = SellerState(directory)
    state.schema_file.write_bytes(msgspec.msgpack.encode(schema))
    with state.edit_settings() as settings:
        settings.schema_hash, settings.fingerprint_key = schema.hash, bytes(32)
    return state


def build_open_request(commitment_id, pilot_id="pilot-1", **changes):
    """Return a cheap, valid `OpenTraining` with `changes`."""
    fields = {
        "purpose": "pilot",
        "hidden_units": 0,
        "round_count": 4,
        "steps_per_round": 10,
        "sampling_rate": 0.05,
        "noise_multiplier": 2.0,
        "clip_norm": 1.0,
    }
    return OpenTraining(pilot_id, commitment_id, **fields | changes)


def build_round_request(round_index, pilot_id="pilot-1", **changes):
    """Return a valid `TrainingRound` from zero parameters, with `changes`."""
    fields = {
        "parameters": bytes(4 * PARAMETER_COUNT),
        "learning_rates": (0.5,) * 10,
        "weight_decay": 0.0,
    }
    return TrainingRound(pilot_id, round_index, **fields | changes)


class RecordingSocket:
    """Appends the frame of each whole message to `frames`."""

    def __init__(self, socket, frames, assembler):
        self._assembler = assembler
        self.send = socket.send
        self._socket = socket
        self._frames = frames

    async def recv(self):
        data = await self._socket.recv()
        if frame := self._assembler.add_frame(data):
            self._frames.append(frame)
        return data


class ScriptedGateway:
    """Answers a node's requests like an exchange, and sends only what the test tells it to."""

    def __init__(self, directory):
        self.authority = CertificateAuthority.load_or_create(directory / "authority")
        self._files = self.authority.issue_files(directory / "gateway", "exchange", "e0")
        self.frames, self.manifests, self.errors, self.policy_requests = [], [], [], []
        self.delisted_id = self.offered_receipt = None
        self.channel = self.heartbeat = self.checkpoint = self.commitment_id = None
        self.versions, self.segments, self.stored_counts = {}, (), None
        self.revision, self.assembler = None, MessageAssembler()
        self.stores_checkpoints, self.is_locked = True, False
        self.is_rate_limited = self.rejects_updates = False
        self.schema, self.redirect_url = SCHEMA, None
        self.certificate_lifetime = SELLER_LIFETIME
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()
        self._servers = [self._run_coroutine(self._start_listener()) for _ in range(2)]
        self.urls = tuple(
            f"wss://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in self._servers
        )

    def close(self):
        for server in self._servers:
            self._run_coroutine(self._close_server(server))
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def close_connected_listener(self):
        """Stop the one of the two listeners that the node is using."""
        (server,) = (server for server in self._servers if server.connections)
        self._run_coroutine(self._close_server(server))

    @contextmanager
    def freeze_connection(self):
        """Block the event loop, leaving its connections open."""
        thawed = threading.Event()
        self._loop.call_soon_threadsafe(thawed.wait)
        try:
            yield
        finally:
            thawed.set()

    def send_request(self, message):
        """Return the node's reply, or its `RefusalCode`."""
        return self.start_request(message).result()

    def send_notification(self, message):
        self._run_coroutine(self.channel.send_notification(message))

    def start_request(self, message):
        """Return a future for the result of `send_request`."""
        channel = wait_until(lambda: self.channel, "the node is connected")

        async def get_reply():
            try:
                return await channel.send_request(message, Message, timeout_seconds=TIMEOUT_SECONDS)
            except RefusedError as error:
                return error.code

        return asyncio.run_coroutine_threadsafe(get_reply(), self._loop)

    def wait_for_manifest(self, sequence_number):
        def find_manifest():
            for encoded in self.manifests:
                if decode_manifest(encoded).header.sequence_number == sequence_number:
                    return encoded

        return wait_until(find_manifest, f"the node offers manifest {sequence_number}")

    def wait_for_heartbeat(self, predicate):
        return wait_until(
            lambda: (heartbeat := self.heartbeat) and predicate(heartbeat) and heartbeat,
            "the heartbeat has the expected value",
        )

    def answer_manifest(self, sequence_number=1):
        """Challenge and verify a manifest. Return the verdict, which is not yet sent."""
        encoded, seed = self.wait_for_manifest(sequence_number), os.urandom(32)
        manifest, manifest_hash = decode_manifest(encoded), messages.hash_manifest(encoded)
        reply = self.send_request(messages.EnrollmentChallenge(manifest_hash, seed))
        self.sketch = verify_enrollment(manifest, seed, reply.answer, random_bytes=os.urandom)
        segment_id = self.sketch.commitment_id
        self.versions[segment_id] = build_enrolled_version(manifest, segment_id)
        return messages.EnrollmentVerdict(manifest_hash, segment_id, b"receipt")

    def enroll_node(self, sequence_number=1):
        """Verify a manifest and wait until the node lists it. Return the ID to train on."""
        verdict = self.answer_manifest(sequence_number)
        self.send_request(verdict)
        self.wait_for_heartbeat(
            lambda heartbeat: (
                verdict.segment_id in self.list_segment_ids()
                and heartbeat.commitment_id == self.commitment_id
            )
        )
        return messages.derive_table_id(self.list_segment_ids())

    def list_segment_ids(self):
        return [reference.segment_id for reference in self.segments]

    def list_credited_counts(self):
        return [self.versions[item.version_id].credited_row_count for item in self.segments]

    def audit_possession(self, segments=None):
        """Return True if the node proves possession of the listing, or its refusal code."""
        segments, seed = segments or self.segments, os.urandom(32)
        assert segments
        reply = self.send_request(messages.PossessionChallenge("c", "audit-1", seed, segments))
        if isinstance(reply, messages.RefusalCode):
            return reply
        for reference, proof in zip(segments, reply.proofs, strict=True):
            challenge = possession.PossessionChallenge(reference.segment_id, "audit-1", seed)
            possession.verify_possession(self.versions[reference.version_id], challenge, proof)
        return True

    def _publish_listing(self, request):
        assert all(reference.version_id in self.versions for reference in request.segments)
        check_segment_list([self.versions[item.version_id].header for item in request.segments])
        if request.previous_id == self.commitment_id:
            self.commitment_id = os.urandom(32).hex() if request.segments else None
            self.segments = request.segments
            self.stored_counts = request.stored_counts if request.segments else None
            self.revision = request.revision or self.revision
        revision_id = request.revision and self.revision and self.revision.revision_id
        return messages.ListingState(
            self.commitment_id, self.segments, self.stored_counts, revision_id
        )

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _start_listener(self):
        context = create_server_context(self._files, ssl.CERT_REQUIRED)
        return await serve(
            self._serve_connection,
            "127.0.0.1",
            0,
            ssl=context,
            max_size=messages.MAX_FRAME_BYTES,
            process_request=self._redirect_request,
        )

    def _redirect_request(self, connection, _):
        if self.redirect_url in (None, f"wss://127.0.0.1:{connection.local_address[1]}"):
            return None
        response = connection.respond(302, "")
        response.headers["Location"] = self.redirect_url
        return response

    async def _close_server(self, server):
        server.close()
        await server.wait_closed()

    async def _serve_connection(self, socket):
        channel = self.channel = Channel(RecordingSocket(socket, self.frames, self.assembler))
        await channel.serve_requests(self._handle_message, self.errors.append)
        if self.channel is channel:
            self.channel = self.heartbeat = None

    async def _handle_message(self, message):
        match message:
            case messages.Hello():
                schema = msgspec.msgpack.encode(self.schema)
                return messages.Welcome(
                    self.schema.hash,
                    schema,
                    commitment_id=self.commitment_id,
                    segments=self.segments,
                    checkpoint=self.checkpoint,
                    heartbeat_interval_seconds=0.1,
                    delisted_id=self.delisted_id,
                    stored_counts=self.stored_counts,
                    revision_id=self.revision and self.revision.revision_id,
                )
            case messages.Checkpoint():
                if not self.stores_checkpoints:
                    raise RefusedError(messages.RefusalCode.UNAVAILABLE)
                if self.checkpoint is None or message.counter > self.checkpoint.counter:
                    self.checkpoint = message
                return self.checkpoint
            case messages.RenewCertificate():
                certificate = self.authority.sign_seller_request(
                    message.signing_request, "s0", self.certificate_lifetime, issued_at=time.time()
                )
                return messages.IssuedCertificate("s0", certificate)
            case messages.StatementRequest():
                return messages.Statement(available_cents=120, held_cents=30)
            case messages.ApplyPolicy():
                self.policy_requests.append(message)
            case messages.Heartbeat():
                self.heartbeat = message
            case messages.ManifestOffer() | messages.PublishListing() if self.is_locked:
                raise RefusedError(messages.RefusalCode.NOT_APPROVED)
            case messages.ManifestOffer() if self.is_rate_limited:
                raise RefusedError(messages.RefusalCode.RATE_LIMITED, 3_600)
            case messages.ManifestOffer():
                self.offered_receipt = message.receipt
                self.manifests.append(message.manifest)
            case messages.SegmentUpdate() if self.rejects_updates:
                raise RefusedError(messages.RefusalCode.INVALID_REQUEST)
            case messages.SegmentUpdate():
                previous = self.versions[decode_update(message.update).previous_version_id]
                version = verify_erasure(previous, message.update, random_bytes=os.urandom)
                self.versions[version.version_id] = version
            case messages.PublishListing():
                return self._publish_listing(message)
        return messages.Acknowledgement()


class NodeProcess:
    """A node with 3,000 records, which it ingests when it first connects."""

    def __init__(self, directory, gateway):
        self.directory, self.gateway = directory, gateway
        self.data_directory, self.log_file = directory / "data", directory / "node.log"
        self.data_file = write_records(directory / "records.npz", 3_000, seed=1)
        self.config_file = directory / "seller.toml"
        self.config = SellerConfig(
            seller_id="s0",
            gateway_urls=gateway.urls,
            data_directory=str(self.data_directory),
            tls=gateway.authority.issue_files(directory / "tls", "seller", "s0"),
            initial_data_file=str(self.data_file),
            uses_feature_hashes=True,
        )
        self.process = None
        self.working_directory, self.python_options = REPOSITORY_ROOT, ()

    def start(self, module="lattice_exchange.seller", *arguments, **config_changes):
        self.config = msgspec.structs.replace(self.config, **config_changes)
        self.config_file.write_bytes(msgspec.toml.encode(self.config))
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [sys.executable, *self.python_options, "-m", module, self.config_file, *arguments],
                stdout=log,
                stderr=log,
                cwd=self.working_directory,
            )

    def kill(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            wait_until(lambda: self.gateway.channel is None, "the gateway sees the closure")

    def restart(self):
        self.kill()
        self.start()

    def back_up_disk(self):
        """Copy the data directory while the node is paused, as a disk snapshot would."""
        self.process.send_signal(signal.SIGSTOP)
        shutil.copytree(self.data_directory, self.directory / "backup")
        self.process.send_signal(signal.SIGCONT)

    def restore_disk(self, *, keeps_checkpoint_file=True):
        self.kill()
        if not keeps_checkpoint_file:
            (self.directory / "data.checkpoint.json").unlink()
        shutil.rmtree(self.data_directory)
        shutil.copytree(self.directory / "backup", self.data_directory)

    def open_clinic(self):
        return closing(Clinic(self.config))
