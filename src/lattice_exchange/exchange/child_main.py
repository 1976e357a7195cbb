"""Entry point of a process that serves buyers. `main` starts it, and passes its configuration."""

import os
import signal
import sys
import threading

import msgspec

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.main import run_node
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.formats import decode_record


def _stop_with_parent() -> None:
    # A daemon thread must not hold the lock of `sys.stdin` while the interpreter exits.
    while os.read(sys.stdin.fileno(), 1):
        pass
    os.kill(os.getpid(), signal.SIGTERM)


if __name__ == "__main__":
    config = decode_record(bytes.fromhex(input()), ExchangeConfig, msgspec.msgpack.decode)
    threading.Thread(target=_stop_with_parent, daemon=True).start()
    try:
        run_node(config)
    except LatticeError as error:
        sys.exit(f"error: {config.node_id}: {error}")
