"""A node's copy of the latest journal entries, so that many followers cost one read of each."""

from typing import NamedTuple

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.state import list_index_prefixes
from lattice_exchange.ledger.types import HashedEntry, LedgerHead

# A few seconds of the ledger's highest rate.
MAX_ENTRY_COUNT = 2_048


class TailEntry(NamedTuple):
    """An entry, and the prefixes of the statements and event indexes that list it."""

    item: HashedEntry
    log_prefixes: frozenset[str]


class JournalTail:
    """It returns only entries whose hashes lead to the head that the caller has just read."""

    def __init__(self, ledger: LedgerReader) -> None:
        self._ledger = ledger
        self._entries: dict[int, TailEntry] = {}

    async def read_entries(self, after_sequence: int, head: LedgerHead) -> list[TailEntry] | None:
        """Return the entries from `after_sequence` up to `head`, or None if it cannot."""
        sequences = range(after_sequence + 1, head.journal_sequence + 1)
        if len(sequences) > MAX_ENTRY_COUNT:
            return None
        known = {x: self._entries[x] for x in sequences if x in self._entries}
        for item in await self._ledger.get_entries([x for x in sequences if x not in known]):
            prefixes = [keys.build_statement_prefix(x.account_id) for x in item.entry.postings]
            entry = TailEntry(item, frozenset(prefixes + list_index_prefixes(item.entry)))
            known[item.entry.sequence] = self._entries[item.entry.sequence] = entry
        if len(self._entries) > 2 * MAX_ENTRY_COUNT:
            self._entries = {x: self._entries[x] for x in sorted(self._entries)[-MAX_ENTRY_COUNT:]}
        expected_hash = head.journal_hash
        for item, _ in (known[sequence] for sequence in reversed(sequences)):
            if item.entry_hash != expected_hash:  # A restore has replaced the entries.
                self._entries.clear()
                return None
            expected_hash = item.entry.previous_hash
        return [known[sequence] for sequence in sequences]
