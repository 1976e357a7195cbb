"""Nodes with planted defects: `python -m tests.seller.leaky_node CONFIG DEFECT`."""

import logging
import sys
import threading
import warnings
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.node.node import SellerNode, run_node
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.releases.mixture import MixtureTable


class FailingEngine(Engine):
    """A library that prints a record and puts it in an exception. The node must contain this."""

    def train_round(self, session, request):
        if request.round_index != 2:
            return super().train_round(session, request)
        return self._raise_record()

    def compute_mixture(self, release, noise_key):
        return self._raise_record()

    def _raise_record(self):
        row = self.store.map_rows()[7]
        print(row.tolist(), flush=True)
        warnings.warn(str(row), stacklevel=1)
        raise ValueError(f"invalid row {row.tolist()} {row.tobytes()}")


class RowInProofEngine(Engine):
    def prove_possession(self, segment, request):
        proof = super().prove_possession(segment, request)
        return proof and proof + self.store.map_rows()[7].tobytes()


class FingerprintInProofEngine(Engine):
    def prove_possession(self, segment, request):
        proof = super().prove_possession(segment, request)
        return proof and proof + self.store.map_index().identities["fingerprint"][7].tobytes()


class RowInMixtureEngine(Engine):
    def compute_mixture(self, release, noise_key):
        rows = next(MixtureTable(release, self.store, self.random_bytes).read_blocks())
        return super().compute_mixture(release, noise_key) + rows.inputs.projected[7].tobytes()


class StalledMixtureEngine(Engine):
    def compute_mixture(self, release, noise_key):
        threading.Event().wait()


class InterruptedMixtureEngine(Engine):
    """Records each attempt's result in a file, and then fails."""

    def compute_mixture(self, release, noise_key):
        content = super().compute_mixture(release, noise_key)
        (self.state.directory.parent / f"attempt-{release.attempt_count}").write_bytes(content)
        raise TimeoutError


class NoiselessEngine(Engine):
    def train_round(self, session, request):
        session.request = msgspec.structs.replace(session.request, noise_multiplier=1e-9)
        return super().train_round(session, request)


class StalledCommitEngine(Engine):
    """Writes a manifest's files, and never tells the node."""

    def commit_records(self, *arguments):
        super().commit_records(*arguments)
        threading.Event().wait()


class LoggingNode(SellerNode):
    async def handle_request(self, request, channel):
        row = np.fromfile(self.state.directory / "records" / "rows.bin", np.int8, count=16)
        logging.warning("handling a request near %s", row)
        return await super().handle_request(request, channel)


if __name__ == "__main__":
    config, defect = load_config(Path(sys.argv[1])), sys.argv[2]
    if defect == "LoggingNode":
        run_node(config, node_class=LoggingNode)
    else:
        run_node(config, engine_name=f"tests.seller.leaky_node:{defect}")
