"""`lattice market`: write a market directory."""

from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.cli.file_options import (
    ClassNamesOption,
    EncodingOption,
    ExcludedColumnsOption,
    GroupColumnOption,
    LabelColumnOption,
)
from lattice_exchange.cli.output import JsonOption, print_result, show_progress
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.market_directory import MarketManifest
from lattice_exchange.simulation.partitioning import PartitionSpec, partition_market

app = typer.Typer()

OutputOption = Annotated[Path, typer.Option("--output", help="The market directory to create.")]
SeedOption = Annotated[int, typer.Option(help="Equal seeds give equal files.")]
SellerCountOption = Annotated[int, typer.Option("--sellers", help="Number of sellers.")]
BuyerCountOption = Annotated[int, typer.Option("--buyers", help="Number of buyers.")]
ValidationRowsOption = Annotated[int, typer.Option(help="Size of each validation set.")]
ReferenceRowsOption = Annotated[int, typer.Option(help="Size of the public reference set.")]


@app.command("generate")
def run_generate(
    output_directory: OutputOption,
    family: Annotated[str, typer.Option(help=f"One of {', '.join(FAMILIES)}.")] = MarketSpec.family,
    seed: SeedOption = MarketSpec.seed,
    seller_count: SellerCountOption = MarketSpec.seller_count,
    min_seller_rows: Annotated[
        int, typer.Option("--min-rows", help="Smallest seller.")
    ] = MarketSpec.min_seller_rows,
    max_seller_rows: Annotated[
        int, typer.Option("--max-rows", help="Largest seller.")
    ] = MarketSpec.max_seller_rows,
    seller_rows: Annotated[
        list[int] | None, typer.Option(help="Exact size of the next seller; repeatable.")
    ] = None,
    buyer_count: BuyerCountOption = MarketSpec.buyer_count,
    validation_rows: ValidationRowsOption = MarketSpec.validation_rows,
    reference_rows: ReferenceRowsOption = MarketSpec.reference_rows,
    groups: Annotated[bool, typer.Option(help="Add subgroups to validation sets.")] = False,
    workers: Annotated[int | None, typer.Option(min=1, help="Default: the CPU count.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a synthetic market. Seller sizes are log-uniform between --min-rows and --max-rows."""
    spec = MarketSpec(
        family=family,
        seed=seed,
        seller_count=seller_count,
        min_seller_rows=min_seller_rows,
        max_seller_rows=max_seller_rows,
        seller_row_counts=tuple(seller_rows or ()),
        buyer_count=buyer_count,
        validation_rows=validation_rows,
        reference_rows=reference_rows,
        include_groups=groups,
    )
    with show_progress("Generating sellers") as update_progress:
        manifest = generate_market(
            output_directory, spec, worker_count=workers, report_progress=update_progress
        )
    _print_summary(output_directory, manifest, as_json)


@app.command("partition")
def run_partition(
    path: Annotated[Path, typer.Argument(help="A labelled NPZ, NPY, CSV or Parquet file.")],
    output_directory: OutputOption,
    seed: SeedOption = PartitionSpec.seed,
    seller_count: SellerCountOption = PartitionSpec.seller_count,
    seller_rows: Annotated[
        int | None,
        typer.Option(help="Let sellers share rows, and give each from half to all of this many."),
    ] = None,
    buyer_count: BuyerCountOption = PartitionSpec.buyer_count,
    train_rows: Annotated[
        int, typer.Option(help="Size of each training set.")
    ] = PartitionSpec.train_rows,
    validation_rows: ValidationRowsOption = PartitionSpec.validation_rows,
    reference_rows: ReferenceRowsOption = PartitionSpec.reference_rows,
    label_errors: Annotated[bool, typer.Option(help="Corrupt some sellers' labels.")] = False,
    class_names: ClassNamesOption = None,
    label_column: LabelColumnOption = None,
    group_column: GroupColumnOption = None,
    patient_column: Annotated[
        str | None, typer.Option(help="A patient stays in one file. Default: by its usual names.")
    ] = None,
    record_column: Annotated[
        str | None, typer.Option(help="Default: record_id, if present.")
    ] = None,
    site_column: Annotated[str | None, typer.Option(help="Default: site, if present.")] = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    as_json: JsonOption = False,
) -> None:
    """Split a feature file into a reference set, buyers and sellers."""
    spec = PartitionSpec(
        seed=seed,
        seller_count=seller_count,
        seller_rows=seller_rows,
        buyer_count=buyer_count,
        train_rows=train_rows,
        validation_rows=validation_rows,
        reference_rows=reference_rows,
        add_label_errors=label_errors,
        class_names=tuple(class_names or ()),
    )
    columns = ColumnNames(
        label=label_column,
        group=group_column,
        patient=patient_column,
        site=site_column,
        record=record_column or "record_id",
        optional_roles=() if record_column else ("record",),
        excluded=tuple(excluded_columns or ()),
        encoding=encoding,
    )
    with show_progress("Partitioning"):
        manifest = partition_market(output_directory, read_table(path, columns=columns), spec)
    _print_summary(output_directory, manifest, as_json)


def _print_summary(output_directory: Path, manifest: MarketManifest, as_json: bool) -> None:
    summary = {
        "directory": output_directory,
        "width": manifest.width,
        "class_count": manifest.class_count,
        "seller_count": len(manifest.sellers),
        "seller_row_count": sum(seller.row_count for seller in manifest.sellers.values()),
        "buyer_count": len(manifest.buyer_ids),
    }
    print_result(summary, as_json=as_json)
