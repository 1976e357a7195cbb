"""The documents that the store retains for each settled payment."""

from lattice_exchange.exchange.tasks.task_store import build_task_key
from lattice_exchange.ledger.types import Payment


def list_sold_keys(payment: Payment) -> list[str]:
    """Return the keys that the store must keep for the settled `payment`."""
    if payment.is_purchase_lost:
        return []
    task_keys = [build_task_key(payment.buyer_id, payment.task_id)] if payment.task_id else []
    return [build_quote_key(payment.buyer_id, payment.quote_id), *task_keys]


def build_quote_key(buyer_id: str, quote_id: str) -> str:
    """Return the key of a signed quote."""
    return f"quote/{buyer_id}/{quote_id}"
