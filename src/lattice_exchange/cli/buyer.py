"""`lattice buyer`: tasks, quotes, payments and models."""

import json
import sys
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from lattice_exchange.cli.connection import (
    DEFAULT_LIMIT,
    LimitOption,
    connect_client,
    store_connection_options,
)
from lattice_exchange.cli.file_options import (
    EncodingOption,
    ExcludedColumnsOption,
    GroupColumnOption,
    KeyRingOption,
    LabelColumnOption,
    SchemaVersionOption,
)
from lattice_exchange.cli.model_options import (
    BoostingOption,
    HiddenUnitsOption,
    parse_boosting_options,
)
from lattice_exchange.cli.option_checks import is_option_given
from lattice_exchange.cli.output import (
    JsonOption,
    print_result,
    print_statement,
    show_progress,
    show_share_progress,
)
from lattice_exchange.client import (
    Client,
    DeletionReceipt,
    Provenance,
    Quote,
    verify_deletion_receipt,
    verify_provenance,
    verify_quote,
    verify_receipt,
)
from lattice_exchange.client.model_formats import ModelFormat
from lattice_exchange.client.quote_text import format_realized_gains
from lattice_exchange.datasets.label_groups import parse_label_groups
from lattice_exchange.protocol.api_payments import Credit
from lattice_exchange.protocol.api_quotes import PriceCurve, Ranking
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors
from lattice_exchange.protocol.key_ring import read_key_ring
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.specs import (
    ClassWeight,
    EstimateKind,
    Metric,
    ModelKind,
    ModelSpec,
    Weighting,
    parse_hidden_units,
)
from lattice_exchange.protocol.text.explanations import describe_ranked_model

app = typer.Typer(callback=store_connection_options)

MaxSellersOption = Annotated[
    int | None, typer.Option("--max-sellers", help="Search for a mix of at most this size.")
]
ExcludedSellersOption = Annotated[
    list[str] | None, typer.Option("--exclude", help="Repeat for each seller to leave out.")
]
SellersOption = Annotated[
    list[str] | None, typer.Option("--seller", help="Repeat for each seller. Default: all.")
]
SubmitOption = Annotated[
    bool, typer.Option("--submit", help="Print a job ID at once, for `lattice buyer wait`.")
]
IdOnlyOption = Annotated[bool, typer.Option("--id-only", help="Print only the new ID.")]
_DEFAULT_MODEL = ModelSpec()
_HISTORY_FIELDS = {
    "tasks": ("task_id", "name", "metric", "train_row_count", "validation_row_count", "expires_at"),
    "quotes": (
        "quote_id",
        "task_id",
        "status",
        "current_score",
        "free_score",
        "delivered_score",
        "price_cents",
    ),
    "payments": ("payment_id", "quote_id", "status", "amount_cents", "refunded_cents", "key_name"),
}


class SavedResult(msgspec.Struct):
    """The signed part of the `--json` output of `quote`, `pay`, `provenance` or `delete-task`."""

    signed: SignedDocument | None = None
    receipt: SignedDocument | None = None
    signed_provenance: SignedDocument | None = None

    @property
    def is_deletion_receipt(self) -> bool:
        """Whether the unverified payload of `signed` has the form of a `DeletionReceipt`."""
        with suppress(ValueError, RecursionError, TypeError):
            return self.signed is not None and "deleted_at" in json.loads(self.signed.payload)
        return False


@app.command("schema")
def show_schema(
    context: typer.Context,
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    as_json: JsonOption = False,
) -> None:
    """Show the encoder, feature width and classes that datasets must have."""
    print_result(connect_client(context, Client).get_schema(schema_version), as_json=as_json)


@app.command("sellers")
def list_sellers(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the sellers, with their audited sizes."""
    sellers = connect_client(context, Client).list_sellers()
    columns = ("seller_id", "display_name", "row_count", "pilot_count", "unavailable_reason")
    has_later_schema = any(seller.schema_version != FIRST_SCHEMA_VERSION for seller in sellers)
    fields = (*columns, "schema_version") if has_later_schema else columns
    print_result(sellers, as_json=as_json, text_fields=fields)


@app.command("create-task")
def create_task(
    context: typer.Context,
    train: Annotated[Path, typer.Option(help="An NPZ, NPY, CSV or Parquet file.")],
    validation: Annotated[Path, typer.Option(help="The rows on which gains are measured.")],
    model: ModelKind = _DEFAULT_MODEL.kind,
    hidden_units: HiddenUnitsOption = str(_DEFAULT_MODEL.hidden_units),
    boosting: BoostingOption = None,
    l2_penalty: float = _DEFAULT_MODEL.l2_penalty,
    class_weight: Annotated[
        ClassWeight | None, typer.Option(help="Default: rows count equally.")
    ] = None,
    label_groups: Annotated[
        list[str] | None,
        typer.Option("--label-group", help="GROUP=CLASS,CLASS or GROUP=* for the rest. Repeat it."),
    ] = None,
    metric: Metric = "accuracy",
    positive_label: Annotated[str | None, typer.Option(help="The label to detect.")] = None,
    specificity: Annotated[float | None, typer.Option(help="For sensitivity, such as 0.9.")] = None,
    current_scores: Annotated[
        Path | None,
        typer.Option(help="Your model's predictions for the validation rows, as CSV or NPY."),
    ] = None,
    weighting: Weighting = "pooled",
    name: str = "",
    label_column: LabelColumnOption = None,
    group_column: GroupColumnOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    id_only: IdOnlyOption = False,
    as_json: JsonOption = False,
) -> None:
    """Upload a training set, a validation set and a model specification."""
    if model != "mlp" and is_option_given(context, "hidden_units"):
        raise LatticeError(ErrorCode.INVALID_REQUEST, "--hidden-units needs --model mlp")
    model_spec = ModelSpec(
        model,
        **parse_hidden_units(hidden_units),
        l2_penalty=l2_penalty,
        class_weight=class_weight,
        boosting=parse_boosting_options(boosting) if boosting else msgspec.UNSET,
    )
    with show_progress("Uploading the task"):
        task = connect_client(context, Client).create_task(
            train=train,
            validation=validation,
            model=model_spec,
            label_groups=parse_label_groups(label_groups or ()),
            metric=metric,
            positive_label=positive_label,
            specificity=specificity,
            current_scores=current_scores,
            schema_version=schema_version,
            weighting=weighting,
            name=name,
            label_column=label_column,
            group_column=group_column,
            excluded_columns=excluded_columns or (),
            encoding=encoding,
        )
    if id_only:
        print(task.task_id)
    else:
        print_result(task, as_json=as_json)


@app.command("delete-task")
def delete_task(context: typer.Context, task_id: str, as_json: JsonOption = False) -> None:
    """Erase a task's rows and labels. With --json, the output includes the signed receipt."""
    receipt = connect_client(context, Client).delete_task(task_id)
    _print_deletion_receipt(receipt, as_json=as_json)


def _print_deletion_receipt(receipt: DeletionReceipt, *, as_json: bool) -> None:
    fields = ["task_id", "deleted_at"]
    fields += [name for name in ("remaining_copies", "plaintext_before") if getattr(receipt, name)]
    print_result(receipt, as_json=as_json, text_fields=fields)


@app.command("rank")
def rank_sellers(
    context: typer.Context,
    task_id: str,
    seller_ids: SellersOption = None,
    exact_count: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="Leading sellers to value exactly. Default: all that are named, or 8 of a market "
            "with over 40.",
        ),
    ] = None,
    submit: SubmitOption = False,
    as_json: JsonOption = False,
) -> None:
    """Value each seller alone, best first."""
    client = connect_client(context, Client)
    if submit:
        job = client.submit_ranking_job(task_id, seller_ids, exact_count=exact_count)
        print_result(job, as_json=as_json, text_fields=("job_id", "status"))
        return
    with show_progress("Ranking sellers"):
        ranking = client.rank_sellers(task_id, seller_ids, exact_count=exact_count)
    _print_valuation(ranking, as_json=as_json)


@app.command("quote")
def request_quote(
    context: typer.Context,
    task_id: str,
    seller_ids: SellersOption = None,
    max_seller_count: MaxSellersOption = None,
    budget_cents: Annotated[
        int | None, typer.Option(help="Search for a mix of at most this price.")
    ] = None,
    target_score: Annotated[
        float | None, typer.Option(help="Search for the cheapest mix with this score, in percent.")
    ] = None,
    min_class_gain: Annotated[
        float | None, typer.Option(help="Require this recall gain, in points, of each class.")
    ] = None,
    min_group_gain: Annotated[
        float | None, typer.Option(help="Require this gain, in points, of each subgroup.")
    ] = None,
    allow_unchecked: Annotated[
        bool, typer.Option("--allow-unchecked", help="Exempt withheld gains from those minimums.")
    ] = False,
    excluded_seller_ids: ExcludedSellersOption = None,
    require_all: Annotated[
        bool, typer.Option("--require-all", help="Fail instead of returning a partial quote.")
    ] = False,
    estimate: Annotated[
        EstimateKind, typer.Option(help="`simulated` trains your model, for the same price.")
    ] = "fast",
    submit: SubmitOption = False,
    id_only: IdOnlyOption = False,
    as_json: JsonOption = False,
) -> None:
    """Request a signed quote for a named mix, or search for the best mix."""
    client = connect_client(context, Client)
    with show_share_progress("Valuing") as on_progress:
        request_now = partial(client.request_quote, on_progress=on_progress)
        result = (client.submit_quote_job if submit else request_now)(
            task_id,
            seller_ids,
            max_seller_count=max_seller_count,
            budget_cents=budget_cents,
            target_score=target_score,
            min_class_gain=min_class_gain,
            min_group_gain=min_group_gain,
            allow_unchecked=allow_unchecked,
            require_all=require_all,
            excluded_seller_ids=excluded_seller_ids or (),
            estimate=estimate,
        )
    if id_only:
        print(result.quote_id if isinstance(result, Quote) else result.job_id)
    elif isinstance(result, Quote):
        _print_valuation(result, as_json=as_json)
        if result.estimate == "fast" and result.lines and not as_json:
            print(
                f"\nTo simulate training before you pay: lattice buyer simulate {result.quote_id}"
            )
    else:
        print_result(result, as_json=as_json, text_fields=("job_id", "status"))


@app.command("price-curve")
def request_price_curve(
    context: typer.Context,
    task_id: str,
    seller_ids: SellersOption = None,
    max_seller_count: MaxSellersOption = None,
    excluded_seller_ids: ExcludedSellersOption = None,
    submit: SubmitOption = False,
    as_json: JsonOption = False,
) -> None:
    """List the best delivered score at each budget. `quote --target-score` offers a row."""
    client = connect_client(context, Client)
    with show_progress("Pricing mixes"):
        result = (client.submit_price_curve_job if submit else client.request_price_curve)(
            task_id,
            seller_ids,
            max_seller_count=max_seller_count,
            excluded_seller_ids=excluded_seller_ids or (),
        )
    if isinstance(result, PriceCurve):
        _print_valuation(result, as_json=as_json)
    else:
        print_result(result, as_json=as_json, text_fields=("job_id", "status"))


@app.command("simulate")
def simulate_quote(
    context: typer.Context,
    quote_id: str,
    id_only: IdOnlyOption = False,
    as_json: JsonOption = False,
) -> None:
    """Train your model on simulated tables of a quote's sellers, and print a new quote."""
    with show_share_progress("Simulating") as on_progress:
        quote = connect_client(context, Client).simulate_quote(quote_id, on_progress=on_progress)
    if id_only:
        print(quote.quote_id)
    else:
        _print_valuation(quote, as_json=as_json)


@app.command("show-quote")
def show_quote(context: typer.Context, quote_id: str, as_json: JsonOption = False) -> None:
    """Show a stored quote."""
    _print_valuation(connect_client(context, Client).get_quote(quote_id), as_json=as_json)


@app.command("wait")
def wait_for_job(context: typer.Context, job_id: str, as_json: JsonOption = False) -> None:
    """Wait for a submitted quote, ranking or price curve, and print it."""
    with show_share_progress("Valuing") as on_progress:
        result = connect_client(context, Client).wait_for_job(job_id, on_progress=on_progress)
    _print_valuation(result, as_json=as_json)


@app.command("cancel")
def cancel_job(context: typer.Context, job_id: str, as_json: JsonOption = False) -> None:
    """Cancel a submitted quote, ranking or price curve, unless it has finished."""
    job = connect_client(context, Client).cancel_job(job_id)
    print_result(job, as_json=as_json, text_fields=("job_id", "status"))


@app.command("pay")
def settle_quote(
    context: typer.Context,
    quote_id: str,
    idempotency_key: Annotated[
        str | None, typer.Option(help="Default: random. A quote is paid once, whatever the key.")
    ] = None,
    id_only: IdOnlyOption = False,
    as_json: JsonOption = False,
) -> None:
    """Pay for a quote from escrow. Exits with 3 if the payment is voided."""
    client = connect_client(context, Client)
    with show_progress("Auditing sellers"):
        payment = client.settle_quote(quote_id, idempotency_key)
    fields = ("payment_id", "status", "amount_cents", "void_reason", "void_message")
    if id_only:
        print(payment.payment_id)
    else:
        print_result(payment, as_json=as_json, text_fields=fields)
    if payment.status == "voided":
        raise typer.Exit(3)


@app.command("download")
def download_model(
    context: typer.Context,
    payment_id: str,
    output_file: Annotated[Path, typer.Option("--output", help="Where to write the model.")],
    model_format: Annotated[
        ModelFormat | None,
        typer.Option("--format", help="Default: onnx if --output has that suffix, or else npz."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Wait for the purchased model, save it, and show its realized gain."""
    with show_progress("Training the model"):
        delivery = connect_client(context, Client).download_model(
            payment_id, output_file, format=model_format
        )
    fields = [name for name in delivery.__struct_fields__ if not name.endswith("_gains")]
    print_result(delivery, as_json=as_json, text_fields=fields)
    if not as_json and (text := format_realized_gains(delivery)):
        print(f"\n{text}")


@app.command("provenance")
def show_provenance(context: typer.Context, payment_id: str, as_json: JsonOption = False) -> None:
    """Show a model's date, hash, encoder, sellers and audits. `verify` checks the --json output."""
    with show_progress("Training the model"):
        provenance = connect_client(context, Client).get_provenance(payment_id)
    _print_provenance(provenance, as_json=as_json)


@app.command("account")
def show_account(context: typer.Context, as_json: JsonOption = False) -> None:
    """Show the balance."""
    print_result(connect_client(context, Client).get_account(), as_json=as_json)


@app.command("credits")
def list_credits(context: typer.Context, as_json: JsonOption = False) -> None:
    """Show what you have paid each seller, which counts towards its later prices."""
    credits = connect_client(context, Client).get_credits()
    print_result([Credit(*item) for item in credits.items()], as_json=as_json)


@app.command("statement")
def export_statement(context: typer.Context, as_json: JsonOption = False) -> None:
    """Print every debit and credit as CSV, newest first."""
    print_statement(connect_client(context, Client).iterate_statement(), as_json=as_json)


@app.command("history")
def list_history(
    context: typer.Context,
    kind: Literal["tasks", "quotes", "payments"],
    limit: LimitOption = DEFAULT_LIMIT,
    as_json: JsonOption = False,
) -> None:
    """List earlier tasks, quotes or payments."""
    client = connect_client(context, Client)
    iterators = {
        "tasks": client.iterate_tasks(),
        "quotes": client.iterate_quotes(),
        "payments": client.iterate_payments(),
    }
    entries = list(islice(iterators[kind], limit))
    print_result(entries, as_json=as_json, text_fields=_HISTORY_FIELDS[kind])


@app.command("public-key")
def print_public_key(context: typer.Context, as_json: JsonOption = False) -> None:
    """Print the root key, which verifies quotes and receipts, in hexadecimal."""
    public_key = connect_client(context, Client).get_public_key().hex()
    print(json.dumps({"public_key": public_key}) if as_json else public_key)


@app.command("key-ring")
def print_key_ring(context: typer.Context) -> None:
    """Print the nodes' keys and the revocations as JSON, for `verify --key-ring`."""
    print_result(connect_client(context, Client).get_key_ring(), as_json=True)


@app.command("verify")
def verify_file(
    context: typer.Context,
    file: Annotated[
        Path,
        typer.Argument(help="The --json output of `quote`, `pay`, `provenance` or `delete-task`."),
    ],
    public_key: Annotated[
        bytes, typer.Option(parser=bytes.fromhex, metavar="HEX", help="From `public-key`.")
    ],
    model_path: Annotated[
        Path | None, typer.Option("--model", help="The file that a provenance must describe.")
    ] = None,
    key_ring_file: KeyRingOption = None,
    ignore_revocations: Annotated[
        bool, typer.Option("--ignore-revocations", help="Accept a stolen key's forgeries too.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Verify a saved quote, receipt or provenance, and print what was signed.

    A receipt does not cover later events, such as a refund. Unsigned fields are named on stderr.
    With --key-ring it works offline. Otherwise it fetches the revocations from the exchange.
    """
    try:
        # Unlike msgspec, `json` reads the UTF-16 that a redirection in PowerShell writes.
        fields = json.loads(file.read_bytes())
        saved = msgspec.convert(fields, SavedResult)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{file}: {error}") from None
    key_ring = read_key_ring(key_ring_file) if key_ring_file else None
    if key_ring is None and not ignore_revocations:
        with prefix_errors("without --key-ring or --ignore-revocations, the exchange is needed"):
            key_ring = connect_client(context, Client).get_key_ring()
    if saved.signed_provenance is not None:
        provenance = verify_provenance(saved.signed_provenance, public_key, model_path, key_ring)
        _require_signed_fields(fields, provenance)
        _print_unsigned_names(_find_unsigned_names(provenance, fields))
        _print_provenance(provenance, as_json=as_json)
    elif model_path is not None:
        raise LatticeError(
            ErrorCode.INVALID_FILE, f"--model needs a provenance, which {file} lacks"
        )
    elif saved.signed is not None and saved.is_deletion_receipt:
        deletion = verify_deletion_receipt(saved.signed, public_key, key_ring)
        _require_signed_fields(fields, deletion)
        _print_unsigned_names(_find_unsigned_names(deletion, fields))
        _print_deletion_receipt(deletion, as_json=as_json)
    elif saved.signed is not None:
        _require_signed_fields(fields, quote := verify_quote(saved.signed, public_key, key_ring))
        _print_unsigned_names(_find_unsigned_names(quote, fields))
        _print_valuation(quote, as_json=as_json)
    elif saved.receipt is not None:
        _require_signed_fields(
            fields, receipt := verify_receipt(saved.receipt, public_key, key_ring)
        )
        _print_unsigned_names(_find_unsigned_names(receipt, fields) - {"receipt"})
        print_result(receipt, as_json=as_json)
    else:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{file} holds no signed quote or receipt")


def _require_signed_fields(fields: dict[str, object], signed: msgspec.Struct) -> None:
    """Refuse a file whose readable `fields` contradict its `signed` document."""
    with suppress(msgspec.ValidationError):
        converted = msgspec.convert(_merge_fields(signed, fields), type(signed), str_keys=True)
        if converted == signed and _has_same_scalars(signed, fields):
            return
    raise LatticeError(
        ErrorCode.INVALID_SIGNATURE, "the file's fields differ from its signed payload"
    )


def _has_same_scalars(signed: object, saved: object) -> bool:
    """Compare the saved values themselves, because a conversion replaces some by derived ones."""
    if isinstance(signed, msgspec.Struct) and isinstance(saved, dict):
        names = saved.keys() & set(signed.__struct_fields__)
        return all(_has_same_scalars(getattr(signed, name), saved[name]) for name in names)
    if isinstance(signed, list | tuple) and isinstance(saved, list):
        return all(map(_has_same_scalars, signed, saved))
    return signed == saved or not isinstance(signed, int | float | str | None)


def _find_unsigned_names(signed: object, saved: object, prefix: str = "") -> set[str]:
    """Return the dotted names of the fields of `saved`, at any depth, that `signed` lacks."""
    names: set[str] = set()
    if isinstance(signed, msgspec.Struct) and isinstance(saved, dict):
        for name, item in saved.items():
            if name in signed.__struct_fields__:
                names |= _find_unsigned_names(getattr(signed, name), item, f"{prefix}{name}.")
            else:
                names.add(prefix + name)
    elif isinstance(signed, list | tuple) and isinstance(saved, list):
        for signed_item, item in zip(signed, saved, strict=False):
            names |= _find_unsigned_names(signed_item, item, prefix)
    return names


def _print_unsigned_names(names: set[str]) -> None:
    if names:
        print(f"not signed, and so not verified: {sorted(names)}", file=sys.stderr)


def _merge_fields(signed: object, saved: object) -> object:
    """Return `saved`, with the fields of `signed` that the release which saved it did not know."""
    if isinstance(signed, msgspec.Struct) and isinstance(saved, dict):
        return msgspec.to_builtins(signed, str_keys=True) | {
            name: _merge_fields(getattr(signed, name, None), item) for name, item in saved.items()
        }
    if isinstance(signed, list | tuple) and isinstance(saved, list) and len(signed) == len(saved):
        return list(map(_merge_fields, signed, saved))
    return saved


def _print_provenance(provenance: Provenance, *, as_json: bool) -> None:
    fields = (
        "payment_id",
        "buyer_id",
        "delivered_at",
        "model_sha256",
        "model_source",
        "encoder",
        "encoder_version",
    )
    print_result(provenance, as_json=as_json, text_fields=fields)
    if provenance.sellers and not as_json:
        print_result(provenance.sellers, as_json=False)


def _print_valuation(valuation: Quote | Ranking | PriceCurve, *, as_json: bool) -> None:
    if as_json:
        print_result(valuation, as_json=True)
    elif isinstance(valuation, Quote):
        print(valuation)
    elif isinstance(valuation, PriceCurve):
        if valuation.delivered_model:
            print(describe_ranked_model(valuation.delivered_model))
        print_result(valuation, as_json=False, text_fields=("current_score", "free_score"))
        print_result(valuation.points, as_json=False)
        _print_omissions(valuation)
    else:
        if valuation.ranked_model:
            print(describe_ranked_model(valuation.ranked_model))
        print_result(valuation, as_json=False, text_fields=("current_score", "free_score"))
        columns = ("seller_id", "delivered_score", "price_cents", "priced_gain", "predicted_gain")
        exact = [seller for seller in valuation.sellers if not seller.is_approximate]
        print_result(exact, as_json=False, text_fields=columns)
        if approximate := valuation.sellers[len(exact) :]:
            print("Approximate, without prices. --exact-count values more sellers exactly.")
            fields = ("seller_id", "predicted_gain", "gain_interval")
            print_result(approximate, as_json=False, text_fields=fields)
        _print_omissions(valuation)


def _print_omissions(valuation: Ranking | PriceCurve) -> None:
    for seller in valuation.omitted:
        print(f"omitted {seller.seller_id}: {seller.reason}")
