"""Converts the documents of format 4, in which each added file was a batch."""

from collections.abc import Collection

from msgspec.structs import replace

from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION, Allocation
from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.seller.state import documents
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import CountRelease, Export
from lattice_exchange.seller.state.segments import get_committed_stop_index

_FIRST_ALLOCATION = Allocation(sketch=0.33, pilot=0.52, training=0.15)
_FORMER_PILOT_SHARE = 0.63


class Batch(documents.Batch):
    """That of formats 1 to 4, which also describes the file."""

    source: str = ""
    magnitude: float = 0.0
    mean_excess: float = 0.0


class Settings(documents.Settings):
    """That of formats 2 to 4.

    Attributes:
        first_release_batch_ids: Those that release 0.1.0 had sketched and left without a listing.
    """

    first_release_batch_ids: frozenset[int] = frozenset()


def keep_first_allocation(state: SellerState, batch_ids: Collection[int]) -> None:
    """Give `batch_ids` the allocation of release 0.1.0."""
    for batch in state.get_all(Batch):
        if batch.batch_id in batch_ids:
            state.put_document(replace(batch, allocation=_FIRST_ALLOCATION), batch.batch_id)


def create_exports(state: SellerState) -> None:
    """Store one export for each batch. Call this before a batch or `Settings` is stored."""
    for settings in state.get_all(Settings):
        keep_first_allocation(state, settings.first_release_batch_ids)
    for batch in state.get_all(Batch):
        export = Export(
            export_id=batch.batch_id,
            batch_id=batch.batch_id,
            checkpoint_id=batch.batch_id,
            source=batch.source,
            start_index=batch.start_index,
            stop_index=batch.stop_index,
            record_count=batch.record_count,
            magnitude=batch.magnitude,
            mean_excess=batch.mean_excess,
        )
        state.put_document(export, export.export_id)


def convert_documents(state: SellerState) -> None:
    """Complete the exports. Each is alone in a closed batch, with its ID and spending."""
    sequence_number = Accountant(state).get_checkpoint().manifest_sequence
    for export in state.get_all(Export):
        batch = state.get_batch(export.batch_id)
        export.erasure_sequence_number = sequence_number if batch.is_erased else None
        export.is_withdrawn = batch.is_withdrawn
        state.put_document(export, export.export_id)
        if batch.is_committed:
            batch.committed_stop_index = batch.stop_index
        state.put_document(batch, batch.batch_id)
    if (release := state.get_document(CountRelease)) and release.inputs:
        release.inputs = replace(release.inputs, stop_index=get_committed_stop_index(state))
        state.put_document(release)


def assign_allocations(state: SellerState) -> None:
    """Give each batch the default allocation, or as much of its reserve as is still free."""
    budget = Accountant(state).get_budget()
    for batch in state.get_all(documents.Batch):
        if batch.allocation == DEFAULT_ALLOCATION:
            batch.allocation = _select_allocation(budget, batch.batch_id)
            state.put_document(batch, batch.batch_id)


def _select_allocation(budget: PrivacyBudget, batch_id: int) -> Allocation:
    """The exchange expects a piloted batch to afford audits from its former pilot share."""
    is_piloted = budget.get_spending(batch_id, "pilot").release_count > 0
    training_rho = get_rho(budget.get_spending(batch_id, "training").divergences, budget.order)
    sketch, pilot = DEFAULT_ALLOCATION.sketch, DEFAULT_ALLOCATION.pilot
    pilot = _FORMER_PILOT_SHARE if is_piloted else pilot
    free_share = 1 - sketch - pilot
    training = min(max(training_rho / budget.total_rho, DEFAULT_ALLOCATION.training), free_share)
    return Allocation(sketch, pilot, training, reserve=free_share - training)
