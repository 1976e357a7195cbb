"""What a running node last observed about its connection, for `lattice seller status`.

It is a file of its own, because each change of the database wakes the node's background jobs.
"""

from pathlib import Path

import msgspec

from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.seller.state.locks import is_node_running

_FILE_NAME = "connection.json"


class ConnectionStatus(msgspec.Struct, frozen=True):
    """`gateway_url` is None while disconnected. `problem` names a cause and the next step.

    Attributes:
        is_paused: The gateway reports that the operator has paused the seller.
    """

    gateway_url: str | None = None
    problem: str | None = None
    format_version: int = 1
    is_paused: bool = False


def write_connection_status(data_directory: Path, status: ConnectionStatus) -> None:
    """Replace the status of the node that runs on `data_directory`."""
    write_private_file(data_directory / _FILE_NAME, msgspec.json.encode(status))


def read_connection_status(data_directory: Path) -> ConnectionStatus:
    """Return the status of the node on `data_directory`, whether or not it runs."""
    if not is_node_running(data_directory):
        return ConnectionStatus(problem="the node is not running; start `lattice seller run`")
    path = data_directory / _FILE_NAME
    if not path.exists():
        return ConnectionStatus()
    return decode_record(path.read_bytes(), ConnectionStatus, msgspec.json.decode)
