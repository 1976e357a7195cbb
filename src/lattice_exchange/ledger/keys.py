"""The layout of ledger rows in the store."""

import hashlib
import stringprep
import unicodedata
from urllib.parse import quote

from lattice_exchange.store.base import TRANSACTION_PREFIX

HEAD_KEY = f"{TRANSACTION_PREFIX}head"
DEPOSIT_WINDOW_KEY = f"{TRANSACTION_PREFIX}deposit-window"
WITHDRAWAL_WINDOW_KEY = f"{TRANSACTION_PREFIX}withdrawal-window"
ACCOUNT_PREFIX = f"{TRANSACTION_PREFIX}account/"
PAYMENT_PREFIX = f"{TRANSACTION_PREFIX}payment/"
JOURNAL_PREFIX = f"{TRANSACTION_PREFIX}journal/"
LISTING_PREFIX = f"{TRANSACTION_PREFIX}listing/"
POLICY_PREFIX = f"{TRANSACTION_PREFIX}policy/"
# One row for each seller, keyed by its latest change, so that readers fetch only the changes.
CATALOGUE_PREFIX = f"{TRANSACTION_PREFIX}catalogue/"
# Indexes of the payments that await audits, and of those that await delivery.
HELD_PREFIX = f"{TRANSACTION_PREFIX}held/"
UNDELIVERED_PREFIX = f"{TRANSACTION_PREFIX}undelivered/"
IDEMPOTENCY_PREFIX = f"{TRANSACTION_PREFIX}idempotency/"
# The operator chooses a transfer's key, so it does not share the buyer's namespace.
TRANSFER_OUTCOME_PREFIX = f"{IDEMPOTENCY_PREFIX}transfer:"
# The first spelling of each transfer's key.
TRANSFER_SPELLING_PREFIX = f"{TRANSACTION_PREFIX}transfer-spelling/"
STATEMENT_PREFIX = f"{TRANSACTION_PREFIX}statement/"
# The entries that concern an account without posting to it, and one log of all listings.
EVENT_INDEX_PREFIX = f"{TRANSACTION_PREFIX}event-index/"
LISTING_INDEX_PREFIX = f"{EVENT_INDEX_PREFIX}listings/"
# One row of each for a buyer.
CREDIT_PREFIX = f"{TRANSACTION_PREFIX}credit/"
ACTIVITY_PREFIX = f"{TRANSACTION_PREFIX}activity/"
HISTORY_PREFIX = f"{TRANSACTION_PREFIX}history/"
BUYER_HISTORY_PREFIX = f"{TRANSACTION_PREFIX}buyer-history/"


def build_sequence_key(prefix: str, sequence: int) -> str:
    """Return a key whose lexicographic order is the numeric order of `sequence`."""
    return f"{prefix}{sequence:016d}"


def build_idempotency_key(account_id: str, idempotency_key: str) -> str:
    """Return the key of the stored outcome of an account's request."""
    return f"{IDEMPOTENCY_PREFIX}{_escape_identifier(account_id)}/{idempotency_key}"


def build_transfer_outcome_key(account_id: str, idempotency_key: str) -> str:
    """Return the key of the stored outcome of a deposit or withdrawal."""
    return f"{TRANSFER_OUTCOME_PREFIX}{_escape_identifier(account_id)}/{idempotency_key}"


def build_transfer_spelling_key(idempotency_key: str) -> str:
    """Return one key for all spellings that differ in spacing, letter case or Unicode form."""
    # This is the compatibility caseless match of the Unicode Standard, section 3.13.
    text = unicodedata.normalize("NFD", idempotency_key)
    for _ in range(2):
        text = unicodedata.normalize("NFKD", text.casefold())
    # Table B.1 has the invisible characters, such as variation selectors.
    visible_text = "".join(x for x in text if not (x.isspace() or stringprep.in_table_b1(x)))
    return TRANSFER_SPELLING_PREFIX + hashlib.sha256(visible_text.encode()).hexdigest()


def build_retired_key(seller_id: str, commitment_id: str) -> str:
    """Return the key of the marker that keeps a replaced commitment from being listed again."""
    return f"{TRANSACTION_PREFIX}retired/{_escape_identifier(seller_id)}/{commitment_id}"


def build_statement_prefix(account_id: str) -> str:
    """Return the prefix of an account's statement log."""
    return f"{STATEMENT_PREFIX}{_escape_identifier(account_id)}/"


def build_event_index_prefix(account_id: str) -> str:
    """Return the prefix of the log of an account's entries that its statement lacks."""
    return f"{EVENT_INDEX_PREFIX}{_escape_identifier(account_id)}/"


def build_history_prefix(buyer_id: str | None) -> str:
    """Return the prefix of the payment log of one buyer, or of all buyers for None."""
    if buyer_id is None:
        return HISTORY_PREFIX
    return f"{BUYER_HISTORY_PREFIX}{_escape_identifier(buyer_id)}/"


def _escape_identifier(identifier: str) -> str:
    return quote(identifier, safe=":")
