"""The initialization of a worker process, which must not import the node's services.

The fork server imports this module, and so the jobs, once for all workers.
"""

import lattice_exchange.exchange.audits.audit_jobs
import lattice_exchange.exchange.quotes.quote_jobs
import lattice_exchange.exchange.quotes.simulation_jobs
import lattice_exchange.exchange.settlement.model_selection
import lattice_exchange.exchange.tasks.task_jobs
import lattice_exchange.exchange.training.initialization  # noqa: F401
from lattice_exchange.exchange.market.worker_state import attach_shared_caches


def initialize_worker(result_descriptor: int, table_descriptor: int | None = None) -> None:
    """Map the caches of results and of synthetic tables. A temporary worker has only the first."""
    attach_shared_caches(result_descriptor, table_descriptor)
