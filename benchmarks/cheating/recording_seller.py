"""An honest seller's node that also records each training round as the exchange sees it.

With `--no-noise` it omits all privacy noise, as the positive control of the membership test.
"""

import argparse
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from lattice_exchange.protocol.gateway.training_messages import OpenTraining, TrainingRound
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.node.node import run_node
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.releases import mixture
from lattice_exchange.seller.state.documents import MixtureRelease, TrainingSession
from lattice_exchange.simulation.dishonest_engines import AbsentNoiseEngine, ForgedUpdatesEngine

MODULE_NAME = "benchmarks.cheating.recording_seller"
_ROUND_DIRECTORY_NAME = "recorded-rounds"


class RecordedRound(msgspec.Struct):
    settings: OpenTraining
    unit_count: int
    request: TrainingRound
    update: bytes


class RecordingEngine(Engine):
    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        update = super().train_round(session, request)
        directory = self.state.directory / _ROUND_DIRECTORY_NAME
        directory.mkdir(exist_ok=True)
        recorded = RecordedRound(session.request, session.unit_count, request, update)
        path = directory / f"{request.pilot_id.replace('/', '-')}-{request.round_index}"
        path.write_bytes(msgspec.msgpack.encode(recorded))
        return update


class NoiselessRecordingEngine(RecordingEngine, AbsentNoiseEngine, ForgedUpdatesEngine):
    def compute_mixture(self, release: MixtureRelease, noise_key: bytes) -> bytes:
        with mock.patch.object(mixture, "sample_normal", lambda count, **_: np.zeros(count)):
            return super().compute_mixture(release, noise_key)


def read_rounds(data_directory: Path) -> list[RecordedRound]:
    paths = sorted(data_directory.glob(f"{_ROUND_DIRECTORY_NAME}/*"))
    return [msgspec.msgpack.decode(path.read_bytes(), type=RecordedRound) for path in paths]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-noise", action="store_true")
    parser.add_argument("config", type=Path)
    arguments = parser.parse_args()
    engine = NoiselessRecordingEngine if arguments.no_noise else RecordingEngine
    run_node(load_config(arguments.config), engine_name=f"{MODULE_NAME}:{engine.__name__}")
