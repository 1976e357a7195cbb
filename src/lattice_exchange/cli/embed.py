"""`lattice embed`: from image files and a label sheet to a record file."""

import atexit
import gc
import sys
from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.cli.connection import (
    ApiKeyOption,
    ApiUrlsOption,
    CaFileOption,
    connect_client,
    store_connection_options,
)
from lattice_exchange.cli.file_options import (
    EncodingOption,
    GroupColumnOption,
    LabelColumnOption,
    SchemaVersionOption,
)
from lattice_exchange.cli.output import JsonOption, print_result, show_progress
from lattice_exchange.client.base import BaseClient
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.embedding.encoder import Encoder
from lattice_exchange.embedding.image_directory import ImageDirectory
from lattice_exchange.embedding.label_sheets import read_label_sheet
from lattice_exchange.embedding.pipeline import EmbeddingRun
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION

app = typer.Typer()


@app.command("embed", no_args_is_help=True)
def embed_images(
    context: typer.Context,
    image_directory: Annotated[Path, typer.Argument(help="Searched with its subdirectories.")],
    output_file: Annotated[Path, typer.Option("--output", help="The Parquet file to write.")],
    labels_file: Annotated[
        Path | None,
        typer.Option("--labels", help="A CSV file with a row for each image. Default: no labels."),
    ] = None,
    encoder_file: Annotated[
        Path | None, typer.Option(help="An ONNX file. Default: download the market's encoder.")
    ] = None,
    file_column: Annotated[str | None, typer.Option(help="Each image's file name or path.")] = None,
    record_column: Annotated[str | None, typer.Option(help="Each image's permanent ID.")] = None,
    patient_column: Annotated[str | None, typer.Option(help="Each image's patient.")] = None,
    label_column: LabelColumnOption = None,
    group_column: GroupColumnOption = None,
    encoding: EncodingOption = None,
    allow_partial: Annotated[
        bool, typer.Option("--allow-partial", help="Write the other records if some fail.")
    ] = False,
    keep_checkpoint: Annotated[
        bool, typer.Option("--keep-checkpoint", help="Let the next run embed only new images.")
    ] = False,
    thread_count: Annotated[
        int | None, typer.Option("--threads", min=1, help="Default: one for each core.")
    ] = None,
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    api_urls: ApiUrlsOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Compute the features of JPEG, PNG and DICOM images. An interrupted run resumes."""
    if output_file.suffix.lower() != ".parquet":
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"`output_file` must end in .parquet, got {output_file}"
        )
    atexit.register(gc.freeze)  # The final collection would traverse every imported module.
    columns = ColumnNames(
        label_column, group_column, patient_column, record=record_column, encoding=encoding
    )
    if labels_file is None and (file_column or columns != ColumnNames()):
        raise LatticeError(ErrorCode.INVALID_REQUEST, "a column option requires `labels_file`")
    rows = read_label_sheet(labels_file, columns, file_column) if labels_file else None
    directory = ImageDirectory(image_directory)
    if encoder_file is None:
        store_connection_options(context, api_urls, api_key, ca_file)
        with show_progress("Loading the encoder") as update_progress:
            encoder = connect_client(context, BaseClient).fetch_encoder(
                update_progress, schema_version=schema_version
            )
    else:
        encoder = Encoder.from_file(encoder_file)
    with show_progress("Embedding images") as update_progress:
        run = EmbeddingRun(
            encoder,
            directory,
            lambda message: print(message, file=sys.stderr),
            update_progress,
            thread_count,
            allows_partial=allow_partial,
            keeps_checkpoint=keep_checkpoint,
        )
        report = run.write_records(rows, output_file)
    print_result(report, as_json=as_json)
