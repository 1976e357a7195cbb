"""Maps parties to ledger accounts, and ledger records to their wire form."""

from lattice_exchange.ledger import types as ledger_types
from lattice_exchange.protocol.api_operator import Party
from lattice_exchange.protocol.api_payments import Account, StatementEntry


def build_account_id(party: Party) -> str:
    """Return the ID of the party's account in the ledger."""
    if party.role == "buyer":
        return ledger_types.build_buyer_account_id(party.party_id)
    return ledger_types.build_seller_account_id(party.party_id)


def describe_account(party: Party, account: ledger_types.Account) -> Account:
    """Return the wire form of the party's balances."""
    return Account(
        party.party_id, account.available_cents, account.held_cents, account.pending_cents
    )


def describe_line(line: ledger_types.StatementLine) -> StatementEntry:
    """Return the wire form of a statement line."""
    changes = (line.available_change_cents, line.held_change_cents, line.pending_change_cents)
    return StatementEntry(
        journal_sequence=line.journal_sequence,
        created_at=line.timestamp,
        kind=line.kind.value,
        amount_cents=sum(changes),
        reference=line.reference,
        available_cents=line.available_cents,
        held_cents=line.held_cents,
        pending_cents=line.pending_cents,
    )
