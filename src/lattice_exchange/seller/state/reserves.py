"""The clinic's two ways to release the budget that is reserved for a change of encoder.

A released reserve never returns to its batch, so the budget that the exchange expects an audit to
find only grows. Call each function in the transaction of the clinic's decision.
"""

from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch


def spend_reserves(state: SellerState) -> None:
    """Let each batch that has paid for a sketch use its reserve for a second listing."""
    budget = Accountant(state).get_budget()
    for batch in state.get_all(Batch):
        if budget.get_spending(batch.batch_id, "sketch").release_count:
            batch.allocation = batch.allocation.spend_reserve()
            state.put_document(batch, batch.batch_id)


def give_up_reserves(state: SellerState) -> None:
    """Add the reserve of every stored and later batch to its pilot and training budgets."""
    with state.edit_settings() as settings:
        settings.allocation = DEFAULT_ALLOCATION.give_up_reserve()
    for batch in state.get_all(Batch):
        batch.allocation = batch.allocation.give_up_reserve()
        state.put_document(batch, batch.batch_id)


def keep_later_reserves(state: SellerState) -> None:
    """Undo `give_up_reserves` for later batches, and for those that have spent nothing."""
    with state.edit_settings() as settings:
        settings.allocation = DEFAULT_ALLOCATION
    charged_ids = Accountant(state).list_charged_batch_ids()
    for batch in state.get_all(Batch):
        if batch.batch_id not in charged_ids:
            batch.allocation = DEFAULT_ALLOCATION
            state.put_document(batch, batch.batch_id)
