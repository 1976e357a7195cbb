"""Writers of a node's database exclude each other, checkpoints of the WAL included."""

from contextlib import closing

import pytest
from filelock import FileLock, Timeout

from lattice_exchange.seller.state import database as state_module
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import LostSpending, SentMessage


@pytest.mark.parametrize(
    "write",
    [
        lambda state: state.put_document(LostSpending(())),
        lambda state: state.delete_document(LostSpending, ""),
        lambda state: state.append_sent_message(SentMessage(0.0, "url", "Hello", 0, "", {})),
    ],
)
def test_every_write_takes_the_file_lock(tmp_path, monkeypatch, write):
    monkeypatch.setattr(state_module, "_LOCK_TIMEOUT_SECONDS", 0.0)

    with closing(SellerState(tmp_path)) as state:
        with FileLock(tmp_path / "state.lock"), pytest.raises(Timeout):
            write(state)
        write(state)
