"""Three real object server processes on loopback without replicas, and faults to inject into them.

As a script, it runs one server. Its disk has the size in the file `DIRECTORY.capacity`, while
that exists.
"""

import asyncio
import contextlib
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import msgspec

from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.replicated import connect_servers
from lattice_exchange.objects.server import ServerConfig, serve_objects
from lattice_exchange.objects.volume import LIVE_PREFIX
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from testing.waiting import wait_until

SERVER_INDEXES = (0, 1, 2)
HOST = "127.0.0.1"


class ObjectServers:
    """Controls the processes and disks of three servers. `settings` are fields of their config."""

    def __init__(self, directory, *, catches_up=False, **settings):
        # Imported here because its package loads the exchange, which a server does not need.
        from lattice_exchange.simulation.cluster.ports import reserve_port

        self.authority = CertificateAuthority.load_or_create(directory / "authority")
        self.client_tls = self.authority.issue_files(directory / "client", "exchange", "client")
        tls = self.authority.issue_files(directory / "server", "replica", "server", [HOST])
        self.directories = [directory / f"objects-{index}" for index in SERVER_INDEXES]
        ports = [reserve_port() for _ in SERVER_INDEXES]
        self.addresses = tuple(f"{HOST}:{port}" for port in ports)
        self.configs = [
            ServerConfig(str(path), HOST, port, tls, self.addresses * catches_up, **settings)
            for path, port in zip(self.directories, ports, strict=True)
        ]
        self.processes = {}

    @contextlib.contextmanager
    def run(self):
        try:
            self.start_servers(*SERVER_INDEXES)
            yield self
        finally:
            self.kill_servers(*self.processes)

    def open_store(self, **options):
        """Return a context that yields a new client."""
        return connect_servers(self.addresses, self.client_tls, **options)

    def start_servers(self, *indexes):
        def is_listening(index):
            assert self.processes[index].poll() is None, f"server {index} has ended"
            with socket.socket() as probe:
                return probe.connect_ex((HOST, self.configs[index].port)) == 0

        for index in indexes:
            command = [sys.executable, "-m", __name__, msgspec.json.encode(self.configs[index])]
            self.processes[index] = subprocess.Popen(command, cwd=Path(__file__).parents[1])
        wait_until(lambda: all(map(is_listening, indexes)), "the object servers listen")

    def kill_servers(self, *indexes):
        for index in indexes:
            (process := self.processes.pop(index)).kill()
            process.wait()

    def pause_server(self, index):
        self.processes[index].send_signal(signal.SIGSTOP)

    def resume_server(self, index):
        self.processes[index].send_signal(signal.SIGCONT)

    def save_disk(self, index):
        """Copy the disk of a server that is idle, paused or stopped, for `restore_disk`."""
        saved_directory = self.directories[index].with_suffix(".saved")
        shutil.rmtree(saved_directory, ignore_errors=True)
        shutil.copytree(self.directories[index], saved_directory)

    def restore_disk(self, index):
        """Restart a server on the disk that `save_disk` copied."""
        self.kill_servers(index)
        shutil.rmtree(self.directories[index])
        shutil.copytree(self.directories[index].with_suffix(".saved"), self.directories[index])
        self.start_servers(index)

    def erase_disk(self, index):
        """Restart a server on an empty disk."""
        self.kill_servers(index)
        shutil.rmtree(self.directories[index])
        self.start_servers(index)

    def damage_disk(self, index):
        damage_objects(self.directories[index])

    def limit_disk(self, index, capacity_bytes):
        """Make a server see a disk of `capacity_bytes`, or with None its real one."""
        path = self.directories[index].with_suffix(".capacity")
        if capacity_bytes is None:
            path.unlink()
        else:
            path.with_suffix(".new").write_text(str(capacity_bytes))
            path.with_suffix(".new").replace(path)

    def list_names(self, index):
        return set(list_stored_names(self.directories[index]))

    def list_holders(self, name):
        """Return the index of each server whose disk has a file for `name`."""
        return [x for x in SERVER_INDEXES if (self.directories[x] / LIVE_PREFIX / name).exists()]


def list_stored_names(directory):
    return [
        x.removeprefix(LIVE_PREFIX) for x in DirectoryBackend(directory).list_names(LIVE_PREFIX)
    ]


def damage_objects(directory):
    """Invert the first byte of every object in a server's `directory`."""
    for name in list_stored_names(directory):
        path = directory / LIVE_PREFIX / name
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            first_byte = file.read(1) or b"\0"
            file.seek(0)
            file.write(bytes([first_byte[0] ^ 0xFF]))


def _run_server(config):
    measure_real_disk = DirectoryBackend.measure_disk
    directory = Path(config.directory)

    def measure_disk(backend):
        try:
            capacity_bytes = int(directory.with_suffix(".capacity").read_text())
        except FileNotFoundError:
            return measure_real_disk(backend)
        names = backend.list_names(LIVE_PREFIX)
        used_bytes = sum(len(backend.find_object(name) or b"") for name in names)
        return capacity_bytes, capacity_bytes - used_bytes

    DirectoryBackend.measure_disk = measure_disk
    asyncio.run(serve_objects(config))


if __name__ == "__main__":
    _run_server(msgspec.json.decode(sys.argv[1], type=ServerConfig))
