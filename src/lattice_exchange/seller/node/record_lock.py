"""The node's use of the writer lock, which excludes the clinic's `add` and `erase`."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.locks import hold_writer_lock
from lattice_exchange.seller.state.segment_files import destroy_unused_files


@asynccontextmanager
async def lock_records(state: SellerState, worker: Worker) -> AsyncIterator[None]:
    """Hold the writer lock once no step is pending, and then destroy the files left unused."""
    while True:
        async with hold_writer_lock(state.directory):
            if state.get_store_version().pending_step is None:
                try:
                    yield
                finally:
                    destroy_unused_files(state)
                return
        await worker.run_job("recover_store")
