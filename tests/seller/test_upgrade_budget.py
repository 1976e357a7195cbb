"""A clinic that release 0.1.0 left without a listing keeps its budget for another sketch."""

import sqlite3
from contextlib import closing

import pytest

from lattice_exchange.migrations.seller.directory import migrate_data_directory
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.privacy.budget import PURPOSES
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.formats.conftest import ARCHIVE_PATHS
from tests.formats.fixture import unpack_fixture


def test_unlisted_batch_keeps_the_budget_shares_of_the_first_release(tmp_path):
    directory = unpack_fixture(ARCHIVE_PATHS[0], tmp_path).seller_data
    with closing(sqlite3.connect(directory / "state.sqlite")) as database, database:
        assert database.execute("DELETE FROM documents WHERE kind = 'Commitment'").rowcount

    migrate_data_directory(directory)
    with closing(SellerState(directory)) as state:
        accountant = SketchAccountant(state)
        assert accountant.can_afford(1, 0.125)

    budget = accountant.budget
    limits = [
        get_rho(budget.get_spending(1, purpose).divergences, budget.order)
        + budget.compute_remaining_rho(1, purpose)
        for purpose in PURPOSES
    ]
    assert [limit / budget.total_rho for limit in limits] == pytest.approx([0.33, 0.52, 0.15])
