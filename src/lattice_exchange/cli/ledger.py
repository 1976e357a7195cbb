"""`lattice ledger`: verify, back up and restore a store."""

import asyncio
import sys
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from lattice_exchange.cli.output import JsonOption, print_result
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.sold_documents import (
    MissingDocument,
    find_missing_documents,
    repair_buyer_store,
)
from lattice_exchange.exchange.settlement.stored_references import (
    describe_broken_references,
    describe_missing_documents,
)
from lattice_exchange.ledger.backup import (
    read_saved_store,
    read_store_names,
    restore_backup,
    restore_buyer_store,
    verify_backup_file,
    write_backup,
)
from lattice_exchange.ledger.backup_succession import describe_store
from lattice_exchange.ledger.verification import (
    MAX_PROBLEM_COUNT,
    VerificationReport,
    verify_store,
)
from lattice_exchange.migrations.store.runner import migrate_restored_buyer_store, migrate_stores
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Store
from lattice_exchange.store.config import (
    SqliteConfig,
    StoreConfig,
    load_buyer_store_configs,
    load_store_config,
    open_store,
)

app = typer.Typer()

ConfigOption = Annotated[
    Path, typer.Option("--config", help="An exchange node's configuration, or a store.toml.")
]
BackupArgument = Annotated[Path, typer.Argument(exists=True, dir_okay=False)]


@app.command("verify")
def verify_ledger(config_file: ConfigOption, as_json: JsonOption = False) -> None:
    """Check every row against its checksum and the journal. Exits with 1 on a difference."""

    async def verify_stores(store: Store, buyer_stores: Mapping[str, Store]) -> VerificationReport:
        report = await verify_store(store, buyer_stores)
        return await _add_missing_documents(report, store, buyer_stores)

    _print_report(_run_on_stores(config_file, verify_stores), as_json)


@app.command("backup")
def back_up_store(
    config_file: ConfigOption,
    output_file: Annotated[Path, typer.Option("--output", dir_okay=False)],
    as_json: JsonOption = False,
) -> None:
    """Save a consistent snapshot of each store while it is in use, and verify the copy."""
    if not output_file.parent.is_dir():
        raise LatticeError(ErrorCode.INVALID_FILE, f"{output_file.parent} is not a directory")

    async def save_stores(store: Store, buyer_stores: Mapping[str, Store]) -> VerificationReport:
        directory = Directory(store, operator_key_hash="")
        with suppress(DamagedStoreError):  # The backup salvages the other rows, and reports it.
            await directory.refresh_state()
        for party in directory.list_parties():
            if (name := directory.get_store_name(party.party_id)) and name not in buyer_stores:
                raise LatticeError(
                    ErrorCode.INVALID_REQUEST,
                    f"{config_file} lacks buyer_stores.{name}; pass a node's configuration",
                )
        report = await write_backup(store, output_file, buyer_stores)
        return await _add_missing_documents(report, store, buyer_stores)

    _print_report(_run_on_stores(config_file, save_stores), as_json)


@app.command("verify-backup")
def verify_backup(backup_file: BackupArgument, as_json: JsonOption = False) -> None:
    """Check the checksums, the ledger and the references of a backup."""

    async def verify_file() -> VerificationReport:
        report = await verify_backup_file(backup_file)
        return await _add_missing_saved_documents(report, backup_file)

    _print_report(asyncio.run(verify_file()), as_json)


@app.command("restore")
def restore_store(
    backup_file: BackupArgument,
    config_file: ConfigOption,
    buyer_store_name: Annotated[
        str | None,
        typer.Option("--buyer-store", help="Only add what this store lacks, and keep the ledger."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Load a backup into empty stores of either engine."""

    async def restore_stores(store: Store, buyer_stores: Mapping[str, Store]) -> VerificationReport:
        if (name := buyer_store_name) is None:
            report = await restore_backup(store, backup_file, buyer_stores)
            await migrate_stores(store, buyer_stores.values())
            return await _add_missing_saved_documents(report, backup_file)
        if name not in buyer_stores:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"{config_file} lacks buyer_stores.{name}"
            )
        repair_store = partial(_repair_and_report_losses, store, name, buyer_stores[name])
        return await restore_buyer_store(store, backup_file, name, buyer_stores[name], repair_store)

    _print_report(_run_on_stores(config_file, restore_stores, may_create=True), as_json)


async def _repair_and_report_losses(store: Store, name: str, buyer_store: Store) -> None:
    await migrate_restored_buyer_store(buyer_store)
    for lost in await repair_buyer_store(store, name, buyer_store):
        print(
            f"warning: {_describe_missing(lost)}; its buyer must upload it again", file=sys.stderr
        )


async def _add_missing_documents(
    report: VerificationReport, store: Store, buyer_stores: Mapping[str, Store]
) -> VerificationReport:
    if report.problems:
        return report
    problems = [
        f"{describe_store(name)} lacks {description}"
        for name, source in {"": store, **buyer_stores}.items()
        for description in await describe_broken_references(source)
    ]
    if not problems:
        problems += map(_describe_missing, await find_missing_documents(store, buyer_stores))
    return msgspec.structs.replace(report, problems=problems[:MAX_PROBLEM_COUNT])


async def _add_missing_saved_documents(
    report: VerificationReport, backup_file: Path
) -> VerificationReport:
    problems = report.problems or [
        f"{describe_store(name)} lacks {description}"
        for name in ["", *sorted(await read_store_names(backup_file))]
        for description in await describe_missing_documents(read_saved_store(backup_file, name))
    ]
    return msgspec.structs.replace(report, problems=problems[:MAX_PROBLEM_COUNT])


def _describe_missing(missing: MissingDocument) -> str:
    payment_id = missing.payment.payment_id
    store_name = describe_store(missing.store_name)
    return f"{store_name} lacks a permanent copy of {missing.key}, which payment {payment_id} needs"


def _run_on_stores(
    config_file: Path,
    operation: Callable[[Store, Mapping[str, Store]], Awaitable[VerificationReport]],
    *,
    may_create: bool = False,
) -> VerificationReport:
    main_config = load_store_config(config_file)
    buyer_configs = load_buyer_store_configs(config_file)
    for config in (main_config, *buyer_configs.values()):
        if isinstance(config, SqliteConfig) and not may_create and not Path(config.path).exists():
            raise LatticeError(ErrorCode.NOT_FOUND, f"the store {config.path} does not exist")

    async def enter_store(stack: AsyncExitStack, config: StoreConfig) -> Store:
        store = await open_store(config)
        stack.push_async_callback(store.close)
        return store

    async def run_operation() -> VerificationReport:
        async with AsyncExitStack() as stack:
            store = await enter_store(stack, main_config)
            buyer_stores = {
                name: await enter_store(stack, config) for name, config in buyer_configs.items()
            }
            return await operation(store, buyer_stores)

    return asyncio.run(run_operation())


def _print_report(report: VerificationReport, as_json: bool) -> None:
    print_result(report, as_json=as_json)
    if report.problems:
        raise typer.Exit(1)
