"""`cluster.json`: the addresses, keys and processes of a local cluster."""

from pathlib import Path
from typing import Literal

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record

STATE_FILE_NAME = "cluster.json"

ProcessRole = Literal["exchange", "replica", "seller", "archiver"]


class ProcessRecord(msgspec.Struct, kw_only=True):
    """One supervised process.

    Attributes:
        pid: Of the latest start, or null before the first. The process leads its own session.
        data_directory: Holds no configuration or key, so it can be emptied to simulate a new disk.
    """

    role: ProcessRole
    id: str
    pid: int | None = None
    data_directory: str
    config_file: str
    log_file: str


class ClusterState(msgspec.Struct, kw_only=True):
    """The content of `cluster.json`, which only its owner can read."""

    format_version: int = 1
    api_urls: list[str] = []
    gateway_urls: list[str] = []
    ca_file: str
    operator_api_key: str
    buyer_api_keys: dict[str, str] = {}
    seller_api_keys: dict[str, str] = {}
    replica_count: int
    processes: list[ProcessRecord] = []
    # Releases 0.4.0 and 0.5.0 started these. They are only stopped.
    archivers: list[ProcessRecord] = []

    def list_processes(self, role: ProcessRole | None = None) -> list[ProcessRecord]:
        """Return those of `processes` that have `role`, or all of them."""
        return [item for item in self.processes if role in (None, item.role)]

    def get_process(self, process_id: str) -> ProcessRecord:
        """Return the process whose `id` is `process_id`."""
        for process in self.list_processes():
            if process.id == process_id:
                return process
        raise LatticeError(ErrorCode.NOT_FOUND, f"the cluster has no process {process_id!r}")


def read_state(state_directory: Path) -> ClusterState:
    """Read `cluster.json` in `state_directory`."""
    state_file = state_directory / STATE_FILE_NAME
    try:
        return decode_record(state_file.read_bytes(), ClusterState, msgspec.json.decode)
    except FileNotFoundError:
        raise LatticeError(ErrorCode.NOT_FOUND, f"{state_file} does not exist") from None
    except (OSError, msgspec.DecodeError) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{state_file}: {error}") from None


def read_own_state(state_directory: Path) -> ClusterState:
    """Like `read_state`, but refuse a copy, whose paths and processes are the original's."""
    state = read_state(state_directory)
    original_directory = Path(state.ca_file).resolve().parents[1]
    if Path(state.ca_file).resolve() != (state_directory / "keys" / "ca.pem").resolve():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{state_directory} was copied or moved from {original_directory}, and its "
            "configuration files still name that path; use it there",
        )
    return state


def write_state(state_directory: Path, state: ClusterState) -> None:
    """Atomically replace `cluster.json` in `state_directory`."""
    content = msgspec.json.format(msgspec.json.encode(state))
    write_private_file(state_directory / STATE_FILE_NAME, content)
