"""Terminal output shared by every command: results, `--json`, progress bars and errors.

Results go to stdout. Progress and errors go to stderr, so that stdout can be piped.
"""

import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import PurePath
from typing import TYPE_CHECKING, Annotated, Any, TextIO

import msgspec
import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeElapsedColumn
from rich.table import Table

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.formatting import format_time, write_statement_csv

if TYPE_CHECKING:  # The wire types import NumPy, which would slow the start of every command.
    from lattice_exchange.protocol.api_payments import StatementEntry

JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]

ProgressCallback = Callable[[int, int], None]
"""Receives `completed_count` and `total_count`."""


def create_console(*, stderr: bool = False) -> Console:
    """Return a console that never interprets users' text as markup."""
    return Console(stderr=stderr, markup=False, emoji=False, highlight=False)


def print_result(result: object, *, as_json: bool, text_fields: Sequence[str] = ()) -> None:
    """Print a struct, dataclass or mapping as fields, or a sequence of them as a table.

    Args:
        result: What to print.
        as_json: Print all of `result` as JSON instead.
        text_fields: The fields to print as text. Defaults to all.
    """
    value = msgspec.to_builtins(result, enc_hook=_encode_path, str_keys=True)
    if as_json:
        print(msgspec.json.format(msgspec.json.encode(value)).decode())
    elif isinstance(value, Mapping):
        print_fields({name: _get_field(value, name) for name in text_fields or value})
    elif value:
        names = text_fields or list(value[0])
        print_table(names, ([_get_field(row, name) for name in names] for row in value))
    else:
        print("No entries.")


def print_fields(fields: Mapping[str, object]) -> None:
    """Print one `name  value` line for each field, without wrapping the value."""
    name_width = max(map(len, fields), default=0)
    for name, value in fields.items():
        print(f"{name:<{name_width}}  {format_value(value)}")


def print_table(column_names: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print `rows` under a header of `column_names`."""
    table = Table(box=None, pad_edge=False)
    for column_name in column_names:
        table.add_column(column_name, overflow="fold")
    for row in rows:
        table.add_row(*map(format_value, row))
    console = create_console()
    if not console.is_terminal:
        console.width = 10_000  # A pipe gets one line for each row.
    console.print(table)


def print_error(error: LatticeError, *, as_json: bool) -> None:
    """Print the code, message and request ID of `error` to stderr."""
    fields, text = {"code": error.code, "message": error.message}, f"error: {error}"
    if error.request_id is not None:
        fields["request_id"] = error.request_id
        text += f" (request {error.request_id})"
    if as_json:
        text = msgspec.json.encode(fields).decode()
    try:
        print(text, file=sys.stderr)
    except OSError:  # The exit status must still tell a refusal from an unknown outcome.
        _close_failed_stream(sys.stderr)


def _close_failed_stream(stream: TextIO) -> None:
    """Discard the buffer of `stream`. The interpreter would flush it again, and exit with 120."""
    with suppress(OSError):
        stream.close()


def _flush_stdout() -> None:
    if sys.stdout is not None:  # It is None if the process has started without that descriptor.
        sys.stdout.flush()


@contextmanager
def report_output_errors() -> Iterator[None]:
    """Raise `outcome_unknown` for a failed write, as to a full disk, since it is no refusal."""
    try:
        try:
            yield
        except typer.Exit:
            _flush_stdout()
            raise
        _flush_stdout()
    except OSError as error:
        if error.filename is not None:
            raise
        try:
            _flush_stdout()
        except OSError:
            _close_failed_stream(sys.stdout)
        if isinstance(error, BrokenPipeError):  # A reader such as `head` needs no message.
            raise typer.Exit(4) from None
        message = f"{error.strerror or error}; the command may have applied"
        raise LatticeError(ErrorCode.OUTCOME_UNKNOWN, message) from None


@contextmanager
def show_progress(description: str) -> Iterator[ProgressCallback]:
    """Show a progress bar on stderr if it is a terminal, and yield the function that updates it.

    The bar is indeterminate until the first update.
    """
    console = create_console(stderr=True)
    columns = (
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TaskProgressColumn(),
        TimeElapsedColumn(),
    )
    with Progress(*columns, console=console, disable=not console.is_terminal) as progress:
        task_id = progress.add_task(description, total=None)

        def update_progress(completed_count: int, total_count: int) -> None:
            progress.update(task_id, completed=completed_count, total=total_count)

        yield update_progress


@contextmanager
def show_share_progress(description: str) -> Iterator[Callable[[float], None]]:
    """Like `show_progress`, for a finished share from 0 to 1."""
    with show_progress(description) as update_progress:
        yield lambda share: update_progress(round(100 * share), 100)


def _get_field(fields: Mapping[str, object], name: str) -> object:
    """Return a field, as a date if it is a Unix time."""
    value = fields.get(name)
    is_time = name.endswith(("_at", "_before"))
    return format_time(value) if is_time and isinstance(value, float) else value


def _encode_path(value: Any) -> str:
    if isinstance(value, PurePath):
        return str(value)
    raise NotImplementedError(f"cannot encode a value of type {type(value).__name__}")


def format_value(value: object) -> str:
    """Return one line of text for `value`."""
    if value is None or value in ("", (), [], {}):
        return "-"
    if isinstance(value, float):
        return f"{value:.6g}"
    if isinstance(value, str):
        # Escape control characters: a terminal would interpret them.
        return value if value.isprintable() else repr(value)
    if isinstance(value, Mapping):
        return " ".join(f"{format_value(key)}={format_value(value[key])}" for key in value)
    if isinstance(value, list | tuple):
        return ", ".join(map(format_value, value))
    return str(value)


def print_statement(entries: Iterable["StatementEntry"], *, as_json: bool) -> None:
    """Print `entries` as they arrive, as CSV or as a JSON array."""
    if not as_json:
        write_statement_csv(entries, sys.stdout)
        return
    prefix = "["
    for entry in entries:
        print(prefix, msgspec.json.encode(entry).decode(), sep="\n  ", end="")
        prefix = ","
    print("[]" if prefix == "[" else "\n]")
