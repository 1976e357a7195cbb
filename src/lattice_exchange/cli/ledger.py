"""`lattice ledger`: verify, archive, back up and restore the store."""

import asyncio
import sys
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from lattice_exchange.cli.file_options import KeyRingOption
from lattice_exchange.cli.output import JsonOption, print_result
from lattice_exchange.exchange.config import find_node_config, load_config
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.ledger.journal_replay import MAX_PROBLEM_COUNT, VerificationReport
from lattice_exchange.migrations.backup_file import BackupFile
from lattice_exchange.migrations.node_copies.node_import import (
    import_writes,
    read_given_writes,
)
from lattice_exchange.migrations.node_copies.transfer_copies import count_lost_transfers
from lattice_exchange.migrations.saved_buyer_stores import add_buyer_stores, describe_missing_stores
from lattice_exchange.migrations.store.buyer_stores import require_merged_stores
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.key_ring import read_key_ring
from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.snapshot import (
    SavedStore,
    Snapshot,
    read_snapshot,
)
from lattice_exchange.recovery.archive.verification import (
    describe_archive_damage,
    describe_skipped_commit,
)
from lattice_exchange.recovery.archive_end import describe_lost_archive_end, is_archive_intact
from lattice_exchange.recovery.archiver import write_backup
from lattice_exchange.recovery.daemon import run_archiver
from lattice_exchange.recovery.group_verification import verify_archived_groups
from lattice_exchange.recovery.history import (
    compare_with_archive,
    read_saved_head,
)
from lattice_exchange.recovery.ledger_verification import (
    add_problems,
)
from lattice_exchange.recovery.market_restore import MarketRestore
from lattice_exchange.recovery.market_verification import (
    verify_market,
    verify_saved_market,
)
from lattice_exchange.recovery.receipt_import import ImportResult
from lattice_exchange.recovery.restore_marker import (
    UNFINISHED_OBJECTS_KEY,
    UNFINISHED_RESTORE_KEY,
)
from lattice_exchange.recovery.sources import select_newest_copy
from lattice_exchange.store.administration import connect_market
from lattice_exchange.store.archive_locations import load_archive_location
from lattice_exchange.store.base import DamagedStoreError, Store
from lattice_exchange.store.config import load_store_config

T = TypeVar("T")

app = typer.Typer()

_LOCATION_HELP = "A directory or s3://BUCKET/PREFIX. Default: `archive` in the configuration."

ConfigOption = Annotated[
    Path, typer.Option("--config", help="An exchange node's configuration, or a store.toml.")
]
OutputOption = Annotated[str | None, typer.Option("--output", help=_LOCATION_HELP)]
UntilOption = Annotated[
    str | None,
    typer.Option(help="Use the last state at or before this time, as in 2027-03-01T14:30:00Z."),
]


@app.command("verify")
def verify_ledger(
    config_file: ConfigOption,
    location: Annotated[str | None, typer.Option("--archive", help=_LOCATION_HELP)] = None,
    ignores_archive: Annotated[
        bool, typer.Option("--ignore-archive", help="For a machine that cannot read the archive.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Check each row against its checksum, the journal and the archive. Exits with 1 on a fault."""

    async def verify_store(store: Store, objects: ObjectStore) -> VerificationReport:
        await require_merged_stores(store)
        losses = []
        with suppress(DamagedStoreError):  # The report names the damaged row.
            if await store.get_many([UNFINISHED_RESTORE_KEY, UNFINISHED_OBJECTS_KEY]):
                losses.append("the restore has not ended; run the same command again")
            if not ignores_archive:
                archive_location = location or load_archive_location(config_file)
                losses += await compare_with_archive(store, archive_location)
        return add_problems(await verify_market(store, objects), losses)

    _print_report(_run_on_store(config_file, verify_store), as_json)


@app.command("archive")
def archive_store(
    config_file: ConfigOption,
    location: OutputOption = None,
    is_single_update: Annotated[
        bool, typer.Option("--once", help="Exit as soon as the archive is up to date.")
    ] = False,
    accepts_data_loss: Annotated[
        bool,
        typer.Option("--accept-data-loss", help="With --once: follow a store that is behind."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Copy each change of the store into an archive, as the nodes do, until SIGTERM or SIGINT."""
    location = _require_location(location, config_file)
    if is_single_update:
        update = _update_archive(config_file, location, accepts_data_loss, scrubs_archive=False)
        snapshot = asyncio.run(update)
        head = read_saved_head(snapshot)
        summary = {"entry_count": head.journal_sequence, "journal_hash": head.journal_hash}
        print_result(summary | {"archived_at": snapshot.archived_at}, as_json=as_json)
    elif accepts_data_loss:
        raise typer.BadParameter("--accept-data-loss needs --once")
    else:
        run_archiver(config_file, location, require_merged_stores)


@app.command("backup")
def back_up_store(
    config_file: ConfigOption, location: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Bring an archive up to date once while the store is in use, and verify it."""
    update = _update_archive(config_file, _require_location(location, config_file), False)
    report = verify_saved_market(snapshot := asyncio.run(update))
    problems = asyncio.run(verify_archived_groups(snapshot, reads_objects=False))
    _print_report(add_problems(report, problems), as_json)


@app.command("verify-backup")
def verify_backup(location: str, until: UntilOption = None, as_json: JsonOption = False) -> None:
    """Check the checksums, the ledger and the references of a backup or an archive."""
    merged = add_buyer_stores(saved := _open_saved_store(location, until))
    report = add_problems(verify_saved_market(merged), describe_missing_stores(merged))
    if isinstance(saved, Snapshot):
        report = add_problems(report, describe_archive_damage(saved.backend))
        report = add_problems(
            report, asyncio.run(verify_archived_groups(saved, reads_objects=True))
        )
    _print_report(report, as_json)


@app.command("restore")
def restore_backup(
    config_file: ConfigOption,
    location: Annotated[str | None, typer.Argument(help=_LOCATION_HELP)] = None,
    until: UntilOption = None,
    ignores_archive: Annotated[
        bool,
        typer.Option("--ignore-archive", help="Add no later records from `archive`."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Load a backup or an archive into an empty store of either engine."""
    saved = _open_saved_store(_require_location(location, config_file), until)
    archive_location = load_archive_location(config_file)
    sources = [saved]
    if location and archive_location and until is None and not ignores_archive:
        with _suggest_ignoring_archive(saved):
            sources.append(archive := read_snapshot(open_archive(archive_location)))
            saved = select_newest_copy(saved, archive)
    merged = add_buyer_stores(saved, [source for source in sources if source is not saved])

    async def load_market(store: Store, objects: ObjectStore) -> VerificationReport:
        restore = MarketRestore(config_file, store, objects, sources, _print_progress)
        migrate = partial(migrate_store, store, find_node_config(config_file))
        return await restore.restore_market(
            merged, f"{location} {until} {ignores_archive}", migrate
        )

    report = _run_on_store(config_file, load_market, may_create=True)
    # With an intact archive, an earlier state is the operator's choice.
    if (
        archive_location
        and until is None
        and not (ignores_archive and is_archive_intact(config_file, archive_location))
    ):
        report = add_problems(report, describe_lost_archive_end(config_file, saved))
    if until is not None and isinstance(saved, Snapshot):
        report = add_problems(report, describe_skipped_commit(saved, _parse_time(until)))
    if saved.archived_at:
        print(f"restored {saved.location} as of {format_time(saved.archived_at)}", file=sys.stderr)
    if archive_location is None:
        _print_progress("no `archive` is configured: any later payment needs `import-receipts`")
    _print_report(report, as_json)


@app.command("restore-objects")
def restore_objects(
    config_file: ConfigOption,
    location: Annotated[str | None, typer.Argument(help=_LOCATION_HELP)] = None,
    as_json: JsonOption = False,
) -> None:
    """Replace the lost and damaged objects of a market that may be running."""
    saved = read_snapshot(open_archive(_require_location(location, config_file)))

    async def copy_objects(store: Store, objects: ObjectStore) -> list[str]:
        restore = MarketRestore(config_file, store, objects, [saved], _print_progress)
        return await restore.restore_objects()

    problems = _run_on_store(config_file, copy_objects)
    print_result({"problems": problems[:MAX_PROBLEM_COUNT]}, as_json=as_json)
    if problems:
        raise typer.Exit(1)


@app.command("import-receipts")
def import_receipts(
    paths: Annotated[
        list[Path],
        typer.Argument(exists=True, help="JSON files of payments, or directories of them."),
    ],
    config_file: Annotated[Path, typer.Option("--config", help="A node's configuration.")],
    key_ring_file: KeyRingOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add each lost payment that a signed receipt proves, once. Exits with 1 on a refusal."""
    files = KeyFiles.locate_files(config := load_config(config_file))
    saved_ring = read_key_ring(key_ring_file) if key_ring_file else None

    async def import_files(
        store: Store, _: ObjectStore
    ) -> tuple[list[ImportResult], list[str], int]:
        verifier = await DocumentVerifier.load_keys(store, files, saved_ring)
        writes = read_given_writes(paths, config, verifier)
        lost_count = await count_lost_transfers(store, writes.transfers)
        results, problems = await import_writes(store, writes, config)
        return results, problems, lost_count - await count_lost_transfers(store, writes.transfers)

    results, problems, transfer_count = _run_on_store(config_file, import_files)
    if transfer_count:
        _print_progress(f"imported {transfer_count} deposits and withdrawals")
    if results or as_json or not transfer_count:
        print_result(results, as_json=as_json)
    for problem in problems:
        print(f"error: {problem}", file=sys.stderr)
    if problems or any(result.outcome == "refused" for result in results):
        raise typer.Exit(1)


async def _update_archive(
    config_file: Path, location: str, accepts_data_loss: bool, *, scrubs_archive: bool = True
) -> Snapshot:
    async with connect_market(load_store_config(config_file)) as (store, objects):
        await require_merged_stores(store)
        return await write_backup(
            store,
            objects,
            open_archive(location),
            accepts_data_loss=accepts_data_loss,
            scrubs_archive=scrubs_archive,
        )


def _open_saved_store(location: str, until: str | None) -> SavedStore:
    if until is None and Path(location).is_file():
        return BackupFile(Path(location))
    return read_snapshot(open_archive(location), None if until is None else _parse_time(until))


@contextmanager
def _suggest_ignoring_archive(saved: SavedStore) -> Iterator[None]:
    try:
        yield
    except LatticeError as error:
        message = f"{error.message}. To restore {saved.location} without it, add --ignore-archive"
        raise LatticeError(error.code, message) from error


def _require_location(location: str | None, config_file: Path) -> str:
    if (location := location or load_archive_location(config_file)) is None:
        raise typer.BadParameter(f"{config_file} has no `archive`, so name the archive's location")
    return location


def _parse_time(text: str) -> float:
    with suppress(ValueError):
        instant = datetime.fromisoformat(text.strip().upper().replace(" UTC", "Z"))
        if instant.tzinfo is not None:
            return instant.timestamp()
    raise typer.BadParameter(
        f"--until needs a date, a time and a time zone, as in 2027-03-01T14:30:00Z; got {text!r}"
    )


def _run_on_store(
    config_file: Path,
    operation: Callable[[Store, ObjectStore], Awaitable[T]],
    *,
    may_create: bool = False,
) -> T:
    async def run_operation() -> T:
        config = load_store_config(config_file)
        async with connect_market(config, may_create=may_create) as (store, objects):
            return await operation(store, objects)

    return asyncio.run(run_operation())


def _print_progress(message: str) -> None:
    print(message, file=sys.stderr)


def _print_report(report: VerificationReport, as_json: bool) -> None:
    print_result(report, as_json=as_json)
    if report.problems:
        raise typer.Exit(1)
