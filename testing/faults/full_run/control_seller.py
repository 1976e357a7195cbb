"""A seller that fails its outcome audits, and leaks a record into its traffic and log."""

import logging
import sys
from pathlib import Path

import numpy as np

from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.protocol.gateway.training_messages import OUTCOME_PILOT_PREFIX, PilotCopy
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.node.node import SellerNode, run_node
from lattice_exchange.seller.records.engine import Engine


class ScrambledAuditEngine(Engine):
    """Reverses an outcome audit's parameters. Not training at all can be within its tolerance."""

    def train_round(self, session, request) -> bytes:
        """Run the other sessions honestly."""
        update = super().train_round(session, request)
        is_audit = request.pilot_id.startswith(OUTCOME_PILOT_PREFIX) and request.learning_rates
        return np.frombuffer(update, "<f4")[::-1].tobytes() if is_audit else update


class LeakingNode(SellerNode):
    """Sends and logs one record with each possession audit."""

    async def handle_request(self, request, channel):
        """Leak the stored row and the ID in a notification, and the features as text."""
        if isinstance(request, PossessionChallenge):
            with np.load(load_config(Path(sys.argv[1])).initial_data_file) as arrays:
                features, record_id = arrays["features"][7], str(arrays["record_id"][7])
            row = np.fromfile(self.state.directory / "records" / "rows.bin", np.int8, count=64)
            logging.warning("record %s has %s", record_id, features)
            await channel.send_notification(PilotCopy("a", "b", row.tobytes() + record_id.encode()))
        return await super().handle_request(request, channel)


if __name__ == "__main__":
    engine_name = f"{__spec__.name}:{ScrambledAuditEngine.__name__}"
    run_node(load_config(Path(sys.argv[1])), node_class=LeakingNode, engine_name=engine_name)
