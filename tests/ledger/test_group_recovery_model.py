"""No interleaving in `testing.group_recovery_model` loses a sale or keeps a deleted key."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.recovery.archive.groups import ArchivedGroups
from lattice_exchange.recovery.group_copier import GroupCopier
from testing.group_recovery_model import ViolationError, check_seed


@pytest.mark.parametrize("seed", range(6))
def test_interleavings_keep_the_invariants(tmp_path, seed):
    asyncio.run(check_seed(tmp_path, seed))


@pytest.mark.parametrize(
    ("owner", "method_name", "violation"),
    [(GroupCopier, "_copy_group", "lost_sale"), (ArchivedGroups, "erase_key", "kept_key")],
)
def test_model_finds_a_removed_safeguard(tmp_path, monkeypatch, owner, method_name, violation):
    monkeypatch.setattr(owner, method_name, AsyncMock())

    async def check_seeds():
        for seed in range(20):
            (directory := tmp_path / str(seed)).mkdir()
            await check_seed(directory, seed)

    with pytest.raises(ViolationError, match=violation):
        asyncio.run(check_seeds())
