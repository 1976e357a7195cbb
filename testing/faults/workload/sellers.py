"""The commands with which sellers replace their commitments."""

import itertools
from collections.abc import Iterator

import numpy as np

from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.roles import Roles

# The arguments of some `lattice seller` commands, of which the last replaces the commitment.
SellerCommands = list[list[str]]

ERASURES_PER_APPEND = 8


def iterate_replacements(
    cluster: LocalCluster, roles: Roles
) -> Iterator[tuple[str, SellerCommands]]:
    """Yield reissues and erasures of one record in turn, and some appends, each with its seller."""
    donor_ids = roles.revoked_seller_ids.copy()
    for row_index in itertools.count():
        for seller_id in roles.reissuing_seller_ids:
            yield seller_id, [["reissue"]]
        for seller_id in roles.reissuing_seller_ids:
            record_file = cluster.state_directory / f"erased-record-{seller_id}.npz"
            with np.load(cluster.market.get_seller_path(seller_id)) as arrays:
                np.savez(record_file, **{x: arrays[x][[row_index]] for x in ("features", "labels")})
            yield seller_id, [["erase", "--records", str(record_file)]]
        if donor_ids and row_index % ERASURES_PER_APPEND == 0:
            added_file = cluster.market.get_seller_path(donor_ids.pop(0))
            yield roles.reissuing_seller_ids[0], [["add", str(added_file)], ["commit"]]
