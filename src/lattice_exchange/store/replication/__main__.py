"""`python -m lattice_exchange.store.replication CONFIG` runs one replica."""

import sys
from pathlib import Path

from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.supervisor import run_supervisor

if __name__ == "__main__":
    run_supervisor(load_replica_config(Path(sys.argv[1])))
