"""`lattice encoder`: the market's encoder file and probe images, for any party."""

from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.cli.connection import connect_client, store_connection_options
from lattice_exchange.cli.file_options import SchemaVersionOption
from lattice_exchange.cli.output import JsonOption, print_result, show_progress
from lattice_exchange.client.base import BaseClient
from lattice_exchange.datasets.probes import MAX_RELATIVE_ERROR
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION

app = typer.Typer(callback=store_connection_options)


@app.command("download")
def download_encoder(
    context: typer.Context,
    output_file: Path,
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    as_json: JsonOption = False,
) -> None:
    """Write the market's ONNX file, after checking its hash and graph. Needs the extra images."""
    with show_progress("Downloading the encoder") as update_progress:
        sha256 = connect_client(context, BaseClient).download_encoder(
            output_file, update_progress, schema_version=schema_version
        )
    print_result({"output_file": output_file, "sha256": sha256}, as_json=as_json)


@app.command("download-probes")
def download_probes(
    context: typer.Context,
    output_directory: Path,
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    as_json: JsonOption = False,
) -> None:
    """Write the probe images, to embed with your own pipeline."""
    paths = (
        connect_client(context, BaseClient)
        .fetch_probes(schema_version)
        .write_images(output_directory)
    )
    print_result([{"record_id": path.stem, "file": path} for path in paths], as_json=as_json)


@app.command("compare-probes")
def compare_probes(
    context: typer.Context,
    features_file: Annotated[
        Path, typer.Argument(help="An NPY matrix in the probes' order, or a table with record_id.")
    ],
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    as_json: JsonOption = False,
) -> None:
    """Compare your features of the probe images with the encoder's. Fails if they differ."""
    comparisons = (
        connect_client(context, BaseClient)
        .fetch_probes(schema_version)
        .compare_features(features_file)
    )
    print_result(comparisons, as_json=as_json)
    if mismatch_count := sum(not comparison.is_match for comparison in comparisons):
        raise build_file_error(
            f"{mismatch_count} of {len(comparisons)} probes have a relative_error above "
            f"{MAX_RELATIVE_ERROR}: check the weights, channel order, orientation, resizing, "
            "cropping and normalization, or use `lattice embed`"
        )
