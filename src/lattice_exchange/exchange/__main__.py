"""Entry point: `python -m lattice_exchange.exchange CONFIG`."""

import argparse
import sys
from pathlib import Path

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.main import run_node
from lattice_exchange.protocol.errors import LatticeError

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Run an exchange node.")
    parser.add_argument("config_file", type=Path)
    try:
        run_node(load_config(parser.parse_args().config_file))
    except LatticeError as error:
        sys.exit(f"error: {error}")
