"""A statement of any length is read and written page by page."""

import asyncio
import csv
import json
from types import SimpleNamespace

import pytest

from lattice_exchange.cli.output import print_statement
from lattice_exchange.exchange.console.account_pages import download_statement
from lattice_exchange.exchange.parties.accounts import describe_line
from lattice_exchange.ledger import reader
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api import MAX_PAGE_SIZE, Page
from lattice_exchange.store.sqlite import SqliteStore


@pytest.mark.anyio
async def test_console_sends_each_page_before_it_reads_the_next(tmp_path, monkeypatch):
    store, cursors = await SqliteStore.open(tmp_path / "store.db"), []
    ledger, references = Ledger(store), [f"wire-{x}" for x in range(2 * MAX_PAGE_SIZE + 1)]
    for start in range(0, len(references), 70):
        keys = references[start : start + 70]
        await asyncio.gather(
            *(ledger.record_deposit("buyer:b", 1, idempotency_key=x) for x in keys)
        )
    monkeypatch.setattr(reader, "_MAX_LOG_ROW_COUNT", 4, raising=False)

    async def list_statement(_route, limit, cursor=None):
        cursors.append(cursor)
        page = await ledger.get_statement("buyer:b", cursor=cursor, limit=limit)
        return Page(list(map(describe_line, page.items)), page.next_cursor)

    response = await download_statement.fn(SimpleNamespace(call_api=list_statement))
    chunks_by_read_count = {len(cursors): chunk async for chunk in response.iterator}
    await store.close()

    assert list(chunks_by_read_count) == [1, 2, 3]
    rows = csv.DictReader("".join(chunks_by_read_count.values()).splitlines())
    assert [row["reference"] for row in rows] == references[::-1]


@pytest.mark.parametrize("entry_count", [0, 1, 3])
def test_command_prints_each_json_entry_before_it_reads_the_next(capsys, entry_count):
    entries, outputs = [{"reference": f"wire-{index}"} for index in range(entry_count)], []

    def iterate_entries():
        for entry in entries:
            yield entry
            outputs.append(capsys.readouterr().out)
            assert entry["reference"] in outputs[-1]

    print_statement(iterate_entries(), as_json=True)

    assert json.loads("".join(outputs) + capsys.readouterr().out) == entries
