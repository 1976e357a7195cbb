"""A command that cannot write its output reports the cause, and replaces no special file."""

import errno
import os
from contextlib import suppress
from unittest.mock import Mock

import pytest

from lattice_exchange import Client, LatticeError
from lattice_exchange.cli import buyer
from testing.cli import call_lattice


@pytest.mark.xfail(raises=OSError, strict=True, reason="An OSError without a file name escapes")
def test_settled_payment_is_not_reported_as_refused(monkeypatch):
    client = Mock(**{"settle_quote.return_value.status": "settled"})
    monkeypatch.setattr(buyer, "connect_client", lambda *_: client)
    monkeypatch.setattr(buyer, "print_result", Mock(side_effect=OSError(errno.ENOSPC, "No space")))

    assert call_lattice("buyer", "pay", "quote").returncode != 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="The rename replaces any target")
def test_download_does_not_replace_a_fifo(tmp_path):
    os.mkfifo(path := tmp_path / "model.npz")
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    client = Mock(**{"_transport.call_route.return_value": b"model"})

    with suppress(LatticeError):
        Client.download_model(client, "payment", path)

    os.close(descriptor)
    assert path.is_fifo()
