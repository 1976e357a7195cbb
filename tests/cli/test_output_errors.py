"""A command that cannot write its output reports the cause, and replaces no special file."""

import errno
import os
import subprocess
import sys
from contextlib import suppress
from unittest.mock import Mock

import pytest

from lattice_exchange import Client, LatticeError
from lattice_exchange.cli import buyer
from testing.cli import call_lattice

PAYMENT_PROGRAM = """
from unittest.mock import Mock
from lattice_exchange.cli import buyer, main

buyer.connect_client = Mock()
main.main()
"""


def test_settled_payment_is_not_reported_as_refused(monkeypatch):
    client = Mock(**{"settle_quote.return_value.status": "settled"})
    monkeypatch.setattr(buyer, "connect_client", lambda *_: client)
    monkeypatch.setattr(buyer, "print_result", Mock(side_effect=OSError(errno.ENOSPC, "No space")))

    assert call_lattice("buyer", "pay", "quote").returncode != 1


def test_download_does_not_replace_a_fifo(tmp_path):
    os.mkfifo(path := tmp_path / "model.npz")
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    client = Mock(**{"_transport.call_route.return_value": b"model"})

    with suppress(LatticeError):
        Client.download_model(client, "payment", path)

    os.close(descriptor)
    assert path.is_fifo()


@pytest.mark.parametrize("is_unbuffered", ["", "1"])
def test_full_disk_under_stdout_gives_outcome_unknown(is_unbuffered):
    with open("/dev/full", "w") as output:
        process = subprocess.run(
            [sys.executable, "-c", PAYMENT_PROGRAM, "buyer", "pay", "quote", "--id-only"],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | {"PYTHONUNBUFFERED": is_unbuffered},
        )

    assert process.returncode == 4
    assert process.stderr.startswith("error: outcome_unknown: No space left on device")


@pytest.mark.parametrize("is_unbuffered", ["", "1"])
@pytest.mark.parametrize(("redirection", "expected_status"), [(">/dev/full 2>&1", 4), (">&-", 0)])
def test_unwritable_streams_are_no_refusal(redirection, expected_status, is_unbuffered):
    command = [sys.executable, "-c", PAYMENT_PROGRAM, "buyer", "pay", "quote", "--id-only"]

    process = subprocess.run(
        ["sh", "-c", f'exec "$@" {redirection}', "sh", *command],
        env=os.environ | {"PYTHONUNBUFFERED": is_unbuffered},
    )

    assert process.returncode == expected_status
