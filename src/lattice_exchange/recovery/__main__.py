"""`python -m lattice_exchange.recovery CONFIG` follows a node's store into its archive."""

import sys
from pathlib import Path

from lattice_exchange.migrations.store.buyer_stores import require_merged_stores
from lattice_exchange.recovery.daemon import run_archiver
from lattice_exchange.store.archive_locations import load_archive_location

if __name__ == "__main__":
    config_file = Path(sys.argv[1])
    if (location := load_archive_location(config_file)) is None:
        sys.exit(f"{config_file} has no `archive`")
    run_archiver(config_file, location, require_merged_stores)
