"""Keeps the sellers' training from displacing the exchange when they share a machine."""

import time
from contextlib import suppress
from pathlib import Path

from lattice_exchange.simulation.cluster import processes
from lattice_exchange.simulation.cluster.state import ClusterState

SELLER_SESSION_NICE_VALUE = 15
# Fewer sellers cannot displace the exchange for long, and their audits should not wait.
MIN_SELLER_COUNT = 32
_RETRY_DELAY_SECONDS = 0.1


def lower_seller_priority(state: ClusterState) -> None:
    """Set the nice value of each seller's session, if the kernel schedules by session.

    Linux autogrouping ignores a process's nice value outside its session, so one training seller
    would get as much CPU time as a node with all of its workers.
    """
    sellers = state.list_processes("seller")
    if len(sellers) < MIN_SELLER_COUNT:
        return
    for record in sellers:
        if record.pid is not None and processes.is_running(record):
            with suppress(OSError):
                _set_session_nice_value(record.pid)


def _set_session_nice_value(pid: int) -> None:
    while True:
        try:
            Path(f"/proc/{pid}/autogroup").write_text(str(SELLER_SESSION_NICE_VALUE))
            return
        except BlockingIOError:
            # An unprivileged process may make ten changes a second.
            time.sleep(_RETRY_DELAY_SECONDS)
