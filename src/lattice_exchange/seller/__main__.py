"""`python -m lattice_exchange.seller CONFIG` runs a node without importing the command line."""

import sys
from pathlib import Path

from lattice_exchange.migrations.seller.directory import load_migrated_config
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.node.node import run_node

if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: python -m lattice_exchange.seller CONFIG")
    try:
        run_node(load_migrated_config(Path(sys.argv[1])))
    except LatticeError as error:
        sys.exit(f"error: {error}")
