"""An exchange node that kills itself between two steps of a payment or of a suspension.

Run it as `python -m testing.faults.crashing_node CONFIG`. It behaves like any node until a file
named `crash-after-<step>` appears beside CONFIG. The next request to finish that step removes the
file, and the node dies with all its workers.
"""

import functools
import os
import runpy
import signal
from pathlib import Path

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.ledger.service import Ledger

# The steps of docs/concepts/payments.md. `confirm` records that the audits have passed, and
# `deliver` stores the model, which leaves the release of the credits.
STEP_METHODS = {
    "verify": (PurchaseStore, "create_purchase"),
    "hold": (Ledger, "hold_payment"),
    "reserve": (DeliveryService, "reserve_job"),
    "possession_audit": (PaymentService, "_audit_possession"),
    "confirm": (PurchaseStore, "confirm_purchase"),
    "settle": (Ledger, "settle_payment"),
    "deliver": (PurchaseStore, "record_delivery"),
    # A party's new status is in the directory, and not yet in the ledger.
    "status_change": (Directory, "update_party"),
}


def get_trigger_path(node_directory: Path, step: str) -> Path:
    """Return the file whose existence makes the node crash after `step`."""
    return node_directory / f"crash-after-{step}"


def install_crash_point(step: str) -> None:
    """Wrap the method that ends `step`. The node's working directory holds its configuration."""
    owner, method_name = STEP_METHODS[step]
    method, trigger_path = getattr(owner, method_name), get_trigger_path(Path.cwd(), step)

    @functools.wraps(method)
    async def run_then_crash(*arguments, **keywords):
        result = await method(*arguments, **keywords)
        if trigger_path.exists():
            trigger_path.unlink()
            os.killpg(0, signal.SIGKILL)
        return result

    setattr(owner, method_name, run_then_crash)


if __name__ == "__main__":
    if os.getpgid(0) != os.getpid():
        os.setsid()  # So that a crash does not kill the shell that started the node.
    for step_name in STEP_METHODS:
        install_crash_point(step_name)
    runpy.run_module("lattice_exchange.exchange", run_name="__main__")
