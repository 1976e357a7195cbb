"""A scripted gateway and a real node process, connected over mutual TLS on loopback."""

import asyncio
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
import numpy as np
from websockets.asyncio.server import serve

from lattice_exchange.audit.enrollment_verifier import verify_enrollment
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.certificates import SELLER_LIFETIME, CertificateAuthority
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.tls import create_server_context
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.state.database import SellerState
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


def write_records(path, row_count, seed):
    """Write an NPZ file and return its path."""
    features, labels = sample_records(row_count, seed)
    np.savez(path, features=features, labels=labels)
    return path


def create_state(directory, schema=SCHEMA):
    """Return a node's database that already has `schema`."""
    state = SellerState(directory)
    state.schema_file.write_bytes(msgspec.msgpack.encode(schema))
    with state.edit_settings() as settings:
        settings.schema_hash = schema.hash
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
    return messages.OpenTraining(pilot_id, commitment_id, **fields | changes)


def build_round_request(round_index, pilot_id="pilot-1", **changes):
    """Return a valid `TrainingRound` from zero parameters, with `changes`."""
    fields = {
        "parameters": bytes(4 * PARAMETER_COUNT),
        "learning_rates": (0.5,) * 10,
        "weight_decay": 0.0,
    }
    return messages.TrainingRound(pilot_id, round_index, **fields | changes)


class RecordingSocket:
    """Appends each received frame to `frames`."""

    def __init__(self, socket, frames):
        self.send = socket.send
        self._socket = socket
        self._frames = frames

    async def recv(self):
        self._frames.append(await self._socket.recv())
        return self._frames[-1]


class ScriptedGateway:
    """Answers a node's requests like an exchange, and sends only what the test tells it to."""

    def __init__(self, directory):
        self.authority = CertificateAuthority.load_or_create(directory / "authority")
        self._files = self.authority.issue_files(directory / "gateway", "exchange", "e0")
        self.frames, self.manifests, self.errors = [], [], []
        self.channel = self.heartbeat = self.checkpoint = self.commitment_id = None
        self.stores_checkpoints = True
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
        channel = wait_until(lambda: self.channel, "the node is connected")
        try:
            request = channel.send_request(
                message, messages.Message, timeout_seconds=TIMEOUT_SECONDS
            )
            return self._run_coroutine(request)
        except RefusedError as error:
            return error.code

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

    def enroll_node(self, sequence_number=1):
        """Challenge, verify and list a manifest. Return the commitment ID."""
        manifest, seed = self.wait_for_manifest(sequence_number), os.urandom(32)
        manifest_hash = messages.hash_manifest(manifest)
        reply = self.send_request(messages.EnrollmentChallenge(manifest_hash, seed))
        self.sketch = verify_enrollment(
            decode_manifest(manifest), seed, reply.answer, random_bytes=os.urandom
        )
        self.commitment_id = self.sketch.commitment_id
        self.send_request(messages.EnrollmentVerdict(manifest_hash, self.commitment_id))
        self.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id == self.commitment_id)
        return self.commitment_id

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
        channel = self.channel = Channel(RecordingSocket(socket, self.frames))
        await channel.serve_requests(self._handle_message, self.errors.append)
        if self.channel is channel:
            self.channel = self.heartbeat = None

    async def _handle_message(self, message):
        match message:
            case messages.Hello():
                schema = msgspec.msgpack.encode(self.schema)
                return messages.Welcome(
                    self.schema.hash, schema, self.commitment_id, self.checkpoint, 0.1
                )
            case messages.Checkpoint():
                if not self.stores_checkpoints:
                    raise RefusedError(messages.RefusalCode.UNAVAILABLE)
                if self.checkpoint is None or message.counter > self.checkpoint.counter:
                    self.checkpoint = message
                return self.checkpoint
            case messages.RenewCertificate():
                certificate = self.authority.sign_seller_request(
                    message.signing_request, "s0", self.certificate_lifetime
                )
                return messages.IssuedCertificate("s0", certificate)
            case messages.StatementRequest():
                return messages.Statement(available_cents=120, held_cents=30)
            case messages.Heartbeat():
                self.heartbeat = message
            case messages.ManifestOffer():
                self.manifests.append(message.manifest)
            case messages.Reissue() if message.commitment_id == self.commitment_id:
                self.commitment_id = messages.derive_reissued_id(self.commitment_id)
            case messages.Retire() if message.commitment_id == self.commitment_id:
                self.commitment_id = None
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
