"""The disk space that a store leaves to uploads."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.exchange.tasks.store_space import MAX_HEADROOM_BYTES
from lattice_exchange.store import disk_space
from lattice_exchange.store.mongodb_store import replica_group

GIBIBYTE = 2**30


@pytest.mark.parametrize(
    ("total_gibibytes", "free_gibibytes", "reusable_gibibytes", "expected_gibibytes"),
    [(100, 3, 0, 2), (1, 0.75, 0, 0.25), (100, 1, 50, 0.5), (100, 0.25, 50, -0.25)],
)
def test_reserve_fits_the_disk_and_purged_pages_replace_half_of_it(
    total_gibibytes, free_gibibytes, reusable_gibibytes, expected_gibibytes
):
    spare_bytes = disk_space.compute_spare_bytes(
        total_bytes=total_gibibytes * GIBIBYTE,
        free_bytes=free_gibibytes * GIBIBYTE,
        reusable_bytes=reusable_gibibytes * GIBIBYTE,
        max_reserve_bytes=GIBIBYTE,
    )

    assert spare_bytes == expected_gibibytes * GIBIBYTE


@pytest.mark.parametrize(
    ("replica_bytes", "expected_bytes"),
    [
        ((-1, 5, 7), 5),
        ((5, -1, 7), 5),
        ((7, -2, -1), -1),
        ((GIBIBYTE, 90 * GIBIBYTE, 80 * GIBIBYTE), 80 * GIBIBYTE),
        ((MAX_HEADROOM_BYTES + GIBIBYTE, 90 * GIBIBYTE, 80 * GIBIBYTE), 80 * GIBIBYTE),
    ],
)
def test_spare_bytes_are_those_of_a_majority(monkeypatch, replica_bytes, expected_bytes):
    monkeypatch.setattr(replica_group, "_THIRD_REPLICA_TIMEOUT_SECONDS", 600.0)

    def create_link(spare_bytes):
        process = object()
        return Mock(
            process=process,
            identify_process=AsyncMock(return_value=process),
            read_spare_bytes=AsyncMock(return_value=spare_bytes),
            run_call=lambda call: call,
        )

    group = replica_group.ReplicaGroup(Mock(timeout_seconds=600.0), Mock(), reports_health=False)
    group._links = dict(enumerate(map(create_link, replica_bytes)))
    group.rank_links = lambda: group._links

    assert asyncio.run(group.read_spare_bytes()) == expected_bytes
