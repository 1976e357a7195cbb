"""Lowers the CPU priority of the sellers, which in a real market have their own machines."""

import time
from pathlib import Path

from lattice_exchange.simulation.cluster import ClusterState, processes

_RETRY_DELAY_SECONDS = 0.1


def set_seller_priority(state: ClusterState, nice_value: int) -> None:
    """Set the nice value of each seller's session, until the seller restarts.

    Linux autogrouping ignores a process's nice value outside its session, so one training seller
    gets as much CPU time as a node with all of its workers. Other work on the machine starves a
    seller with a high `nice_value`, whose audits then time out.
    """
    for record in filter(processes.is_running, state.list_processes("seller")):
        _set_session_nice_value(record.pid, nice_value)


def _set_session_nice_value(pid: int, nice_value: int) -> None:
    while True:
        try:
            Path(f"/proc/{pid}/autogroup").write_text(str(nice_value))
            return
        except BlockingIOError:
            # An unprivileged process may make ten changes a second.
            time.sleep(_RETRY_DELAY_SECONDS)
