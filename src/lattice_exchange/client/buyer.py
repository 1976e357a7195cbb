"""The buyer's SDK: tasks, quotes, payments and delivered models."""

import asyncio
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from numbers import Real
from pathlib import Path
from typing import Any

from lattice_exchange.client.base import AccountHolderClient
from lattice_exchange.client.chunk_upload import upload_task
from lattice_exchange.client.current_model import (
    add_current_scores,
    reads_columns_by_index,
    select_current_model,
)
from lattice_exchange.client.deletion import DeletionReceipt, verify_deletion_receipt
from lattice_exchange.client.errors import (
    AccessError,
    InputError,
    OutcomeUnknownError,
    classify_errors,
)
from lattice_exchange.client.estimators import build_model_spec, load_estimator
from lattice_exchange.client.jobs import (
    ProgressCallback,
    get_signed_quote,
    poll_job,
    run_quote_job,
    run_quote_job_async,
)
from lattice_exchange.client.model_formats import ModelFormat, get_model_converter
from lattice_exchange.client.network.transport import limit_call_time
from lattice_exchange.client.polling import DEFAULT_WAIT_SECONDS, LAST_RESPONSE_SECONDS, poll_state
from lattice_exchange.client.provenance import Provenance, verify_provenance
from lattice_exchange.client.quote import Quote, require_unmodified, verify_quote
from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.label_groups import format_label_groups
from lattice_exchange.datasets.uploads import DataSource, read_task_datasets, read_validation_ids
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import CatalogueEntry
from lattice_exchange.protocol.api_payments import Delivery, Payment, PaymentRequest
from lattice_exchange.protocol.api_quotes import (
    DEFAULT_EXACT_COUNT,
    PriceCurve,
    PriceCurveRequest,
    QuoteRequest,
    Ranking,
    RankingRequest,
    Task,
    TaskRequest,
    ValuationJob,
    ValuationJobRequest,
)
from lattice_exchange.protocol.api_routes import ResponseT
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION, encode_schema_version
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.specs import EstimateKind, Metric, ModelSpec, Weighting

LONG_POLL_SECONDS = 10

_KEY_RING_QUERY = {"has_key_ring": "true"}


class Client(AccountHolderClient):
    """A buyer's connection. Methods that take a task, quote, job or payment also take its ID."""

    def list_sellers(self) -> list[CatalogueEntry]:
        """Return the listed sellers, with their audited sizes and classes."""
        return list(self._transport.iterate_items(api_routes.LIST_SELLERS))

    def create_task(
        self,
        *,
        train: DataSource,
        validation: DataSource,
        model: Any = None,
        metric: Metric = "accuracy",
        weighting: Weighting = "pooled",
        name: str = "",
        label_column: str | None = None,
        group_column: str | None = None,
        excluded_columns: Iterable[str] = (),
        encoding: str | None = None,
        label_groups: Mapping[Any, Any] | None = None,
        positive_label: str | int | None = None,
        specificity: float | None = None,
        current_scores: Any = None,
        schema_version: int = FIRST_SCHEMA_VERSION,
    ) -> Task:
        """Upload a task. The same arguments give the same task, and no rows are sent twice.

        Args:
            train: `(features, labels)`, a data frame, or the path of a feature file.
            validation: Like `train`. A tuple may have a third array of subgroup names.
            model: A `ModelSpec`, or a scikit-learn pipeline. Defaults to logistic regression.
            metric: What a gain is measured in.
            weighting: `pooled` counts all rows equally; `optimized` also weights each source.
            name: A label for the buyer's own use.
            label_column: The label column of a data frame or file, if it cannot be inferred.
            group_column: The subgroup column of the validation set.
            excluded_columns: Numeric columns that are not features, such as an age.
            encoding: That of CSV files which are not UTF-8, such as `cp1252`.
            label_groups: The labels to predict, each with the schema's classes that it stands
                for: `{"malignant": ["melanoma", "bcc"], "benign": "*"}`. `*` is all other classes.
            positive_label: The label to detect, for the metrics `sensitivity`, `partial_auroc`
                and `average_precision`.
            specificity: For that metric, the share of the other rows to reject, such as 0.9.
            current_scores: The model that you have now, as a fitted estimator or as its predictions
                for the validation rows: an array, columns by label, or a CSV or NPY file. Defaults
                to `model` if that is fitted. Quotes compare with it, and their price is the same.
            schema_version: The schema of the features. Only its sellers are quoted.
        """
        get_schema = partial(self.get_schema, schema_version)
        current_scores = select_current_model(model, current_scores)
        class_lists: dict[str, ClassList] = {}
        with classify_errors():
            named_groups = None if label_groups is None else format_label_groups(label_groups)
            train_set, validation_set, spelling = read_task_datasets(
                train,
                validation,
                get_schema,
                label_column,
                group_column,
                excluded_columns,
                encoding=encoding,
                forbids_reordering=reads_columns_by_index(current_scores),
                record_class_list=class_lists.__setitem__,
            )
        if model is None:
            model = ModelSpec()
        elif not isinstance(model, ModelSpec):
            model = build_model_spec(model, train_row_count=len(train_set.labels))
        request = TaskRequest(
            train_set,
            validation_set,
            model,
            metric,
            weighting,
            name,
            label_groups=named_groups,
            positive_label=None if positive_label is None else str(positive_label),
            specificity=specificity,
            schema_version=encode_schema_version(schema_version),
        )
        request = add_current_scores(
            request,
            current_scores,
            validation=validation,
            get_schema=get_schema,
            has_text_labels=spelling.has_text_labels,
            class_lists=class_lists,
            read_ids=partial(
                read_validation_ids,
                validation,
                label_column,
                group_column,
                excluded_columns,
                encoding,
            ),
            encoding=encoding,
        )
        query = {"has_text_labels": "true"} if spelling.has_text_labels else {}
        if spelling.feature_name_pattern:
            query["feature_name_pattern"] = spelling.feature_name_pattern
        return upload_task(self._transport, request, query)

    def get_task(self, task_id: str) -> Task:
        """Return a stored task."""
        return self._transport.call_route(api_routes.GET_TASK, task_id=task_id)

    def delete_task(self, task: Task | str) -> DeletionReceipt:
        """Erase a task's rows and labels everywhere, and free their quota. A repeat is harmless.

        Its unpaid quotes can no longer be paid. Payments, provenances and delivered models remain.

        Raises:
            LatticeError: `task_in_use` while a payment or a delivery needs the rows.
        """
        task_id = task if isinstance(task, str) else task.task_id
        signed = self._transport.call_route(api_routes.DELETE_TASK, task_id=task_id)
        return self._verify_signed(signed, verify_deletion_receipt)

    def iterate_tasks(self) -> Iterator[Task]:
        """Yield the buyer's tasks."""
        return self._transport.iterate_items(api_routes.LIST_TASKS)

    def request_quote(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        max_seller_count: int | None = None,
        budget_cents: int | None = None,
        target_score: float | None = None,
        min_class_gain: float | None = None,
        min_group_gain: float | None = None,
        allow_unchecked: bool = False,
        require_all: bool = False,
        excluded_seller_ids: Iterable[str] = (),
        estimate: EstimateKind = "fast",
        on_progress: ProgressCallback | None = None,
    ) -> Quote:
        """Value the mix `seller_ids`, or search for a mix if a limit or a requirement is set.

        Args:
            task: The task to improve.
            seller_ids: The mix, or the candidates of a search. Defaults to all listed sellers.
            max_seller_count: The most sellers that the search may choose.
            budget_cents: The highest price, after credit, that the search may reach.
            target_score: Find the cheapest mix with at least this `delivered_score`, in percent.
            min_class_gain: The least recall gain, in points, that each class must have.
            min_group_gain: The least gain, in points, that each subgroup must have.
            allow_unchecked: Sell even if a gain that those minimums cover is withheld.
            require_all: Raise `seller_unavailable` instead of returning a partial quote.
            excluded_seller_ids: Sellers to leave out.
            estimate: `simulated` trains the task's model on tables drawn from the sellers'
                evidence, which takes seconds. The mix and the price are those of `fast`.
            on_progress: Called with the finished share of a simulation, from 0 to 1.
        """
        request = _build_quote_request(
            task,
            seller_ids,
            max_seller_count,
            budget_cents,
            require_all,
            excluded_seller_ids,
            estimate,
            target_score=target_score,
            min_class_gain=min_class_gain,
            min_group_gain=min_group_gain,
            allow_unchecked=allow_unchecked,
        )
        if estimate == "simulated":
            return self._verify_quote(run_quote_job(self._transport, request, on_progress))
        return self._verify_quote(self._transport.call_route(api_routes.CREATE_QUOTE, request))

    def simulate_quote(
        self, quote: Quote | str, *, on_progress: ProgressCallback | None = None
    ) -> Quote:
        """Return a new, simulated quote for the sellers that `quote` named or its search chose."""
        quote = self.get_quote(quote) if isinstance(quote, str) else quote
        with classify_errors():
            request = quote.build_simulation_request()
        signed = run_quote_job(self._transport, request, on_progress, is_exact_mix=True)
        return self._verify_quote(signed)

    async def request_quote_async(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        max_seller_count: int | None = None,
        budget_cents: int | None = None,
        target_score: float | None = None,
        min_class_gain: float | None = None,
        min_group_gain: float | None = None,
        allow_unchecked: bool = False,
        require_all: bool = False,
        excluded_seller_ids: Iterable[str] = (),
        estimate: EstimateKind = "fast",
        on_progress: ProgressCallback | None = None,
    ) -> Quote:
        """Like `request_quote`, for asyncio. Concurrent calls need no threads."""
        request = _build_quote_request(
            task,
            seller_ids,
            max_seller_count,
            budget_cents,
            require_all,
            excluded_seller_ids,
            estimate,
            target_score=target_score,
            min_class_gain=min_class_gain,
            min_group_gain=min_group_gain,
            allow_unchecked=allow_unchecked,
        )
        if estimate == "simulated":
            signed = await run_quote_job_async(self._transport, request, on_progress)
        else:
            signed = await self._transport.call_route_async(api_routes.CREATE_QUOTE, request)
        if self._public_key is None:
            await asyncio.to_thread(self.get_public_key)
        return self._verify_quote(signed)

    def get_quote(self, quote_id: str) -> Quote:
        """Return a stored quote. Unsold quotes are purged some time after they expire."""
        return self._verify_quote(
            self._transport.call_route(
                api_routes.GET_QUOTE, query=_KEY_RING_QUERY, quote_id=quote_id
            )
        )

    def iterate_quotes(self) -> Iterator[Quote]:
        """Yield the buyer's stored quotes."""
        quotes = self._transport.iterate_items(api_routes.LIST_QUOTES, query=_KEY_RING_QUERY)
        return map(self._verify_quote, quotes)

    def rank_sellers(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        exact_count: int | None = None,
    ) -> Ranking:
        """Value each seller alone, best first. `seller_ids` defaults to all listed sellers.

        Of over 40 sellers, those after the first `exact_count` have `is_approximate` and no price.
        The default is all of `seller_ids`, or 8 of the whole market.
        """
        send_request = partial(self._transport.call_route, api_routes.RANK_SELLERS)
        return _send_ranking_request(send_request, task, seller_ids, exact_count)

    def submit_quote_job(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        max_seller_count: int | None = None,
        budget_cents: int | None = None,
        target_score: float | None = None,
        min_class_gain: float | None = None,
        min_group_gain: float | None = None,
        allow_unchecked: bool = False,
        require_all: bool = False,
        excluded_seller_ids: Iterable[str] = (),
        estimate: EstimateKind = "fast",
        idempotency_key: str | None = None,
    ) -> ValuationJob:
        """Start `request_quote` as a job that survives the loss of the client or of a node."""
        request = _build_quote_request(
            task,
            seller_ids,
            max_seller_count,
            budget_cents,
            require_all,
            excluded_seller_ids,
            estimate,
            target_score=target_score,
            min_class_gain=min_class_gain,
            min_group_gain=min_group_gain,
            allow_unchecked=allow_unchecked,
        )
        job_request = ValuationJobRequest(_ensure_key(idempotency_key), quote=request)
        return self._transport.call_route(api_routes.SUBMIT_VALUATION, job_request)

    def submit_ranking_job(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        exact_count: int | None = None,
        idempotency_key: str | None = None,
    ) -> ValuationJob:
        """Start `rank_sellers` as a job that survives the loss of the client or of a node."""

        def submit_job(request: RankingRequest) -> ValuationJob:
            job_request = ValuationJobRequest(_ensure_key(idempotency_key), ranking=request)
            return self._transport.call_route(api_routes.SUBMIT_VALUATION, job_request)

        return _send_ranking_request(submit_job, task, seller_ids, exact_count)

    def request_price_curve(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        max_seller_count: int | None = None,
        excluded_seller_ids: Iterable[str] = (),
    ) -> PriceCurve:
        """Return the best delivered score at each budget. See `request_quote` for the arguments."""
        request = _build_curve_request(task, seller_ids, max_seller_count, excluded_seller_ids)
        return self._transport.call_route(api_routes.CREATE_PRICE_CURVE, request)

    async def request_price_curve_async(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        max_seller_count: int | None = None,
        excluded_seller_ids: Iterable[str] = (),
    ) -> PriceCurve:
        """Like `request_price_curve`, for asyncio."""
        request = _build_curve_request(task, seller_ids, max_seller_count, excluded_seller_ids)
        return await self._transport.call_route_async(api_routes.CREATE_PRICE_CURVE, request)

    def submit_price_curve_job(
        self,
        task: Task | str,
        seller_ids: Iterable[str] | None = None,
        *,
        max_seller_count: int | None = None,
        excluded_seller_ids: Iterable[str] = (),
        idempotency_key: str | None = None,
    ) -> ValuationJob:
        """Start `request_price_curve` as a job that survives the loss of the client or a node."""
        request = _build_curve_request(task, seller_ids, max_seller_count, excluded_seller_ids)
        job_request = ValuationJobRequest(_ensure_key(idempotency_key), price_curve=request)
        return self._transport.call_route(api_routes.SUBMIT_VALUATION, job_request)

    def get_job(self, job: ValuationJob | str) -> ValuationJob:
        """Return the current state of a submitted job."""
        return self._transport.call_route(api_routes.GET_VALUATION, job_id=_get_id(job, "job_id"))

    def cancel_job(self, job: ValuationJob | str) -> ValuationJob:
        """Stop a pending job, and return its final state. A finished job keeps its result."""
        job_id = _get_id(job, "job_id")
        return self._transport.call_route(api_routes.CANCEL_VALUATION, job_id=job_id)

    def wait_for_job(
        self,
        job: ValuationJob | str,
        *,
        timeout_seconds: float = DEFAULT_WAIT_SECONDS,
        on_progress: ProgressCallback | None = None,
    ) -> Quote | Ranking | PriceCurve:
        """Return the result of a submitted job, or raise its error."""
        finished = poll_job(self._transport, _get_id(job, "job_id"), timeout_seconds, on_progress)
        result = finished.ranking or finished.price_curve
        return result or self._verify_quote(get_signed_quote(finished))

    def settle_quote(
        self,
        quote: Quote | SignedDocument | str,
        idempotency_key: str | None = None,
        *,
        timeout_seconds: float = DEFAULT_WAIT_SECONDS,
    ) -> Payment:
        """Pay for `quote` from escrow, and wait until the payment is `settled` or `voided`.

        A quote is paid at most once, whatever the key. A refusal is final for its key only.

        Raises:
            PaymentError: The payment was refused, and no funds moved.
            OutcomeUnknownError: No final state was seen. Repeat the call with the same key.
        """
        deadline = time.monotonic() + timeout_seconds
        wait_seconds = int(min(LONG_POLL_SECONDS, timeout_seconds))
        with limit_call_time(timeout_seconds + LAST_RESPONSE_SECONDS):
            payment = self.submit_payment(quote, idempotency_key, wait_seconds=wait_seconds)
            try:
                while payment.status == "held" and (remaining := deadline - time.monotonic()) > 0:
                    wait_seconds = int(min(LONG_POLL_SECONDS, remaining + 1))
                    payment = self.get_payment(payment, wait_seconds=wait_seconds)
            except LatticeError as error:
                raise _build_unresolved_error(payment, str(error)) from error
        if payment.status == "held":
            raise _build_unresolved_error(payment, f"{timeout_seconds=} elapsed")
        return payment

    def submit_payment(
        self,
        quote: Quote | SignedDocument | str,
        idempotency_key: str | None = None,
        *,
        wait_seconds: int = 0,
    ) -> Payment:
        """Move the price of `quote` into escrow. The payment may still be `held` on return."""
        if isinstance(quote, str):
            try:
                quote = self.get_quote(quote)
            except AccessError:  # The quote of a voided payment is purged, but not the payment.
                payments = (item for item in self.iterate_payments() if item.quote_id == quote)
                if (payment := next(payments, None)) is None:
                    raise
                return payment
        if isinstance(quote, Quote):
            require_unmodified(quote)
            quote = quote.signed
        request = PaymentRequest(quote, _ensure_key(idempotency_key))
        query = {"wait_seconds": wait_seconds}
        return self._transport.call_route(api_routes.CREATE_PAYMENT, request, query=query)

    def get_payment(self, payment: Payment | str, *, wait_seconds: int = 0) -> Payment:
        """Return the current state of a payment, after up to `wait_seconds` while it is held."""
        return self._transport.call_route(
            api_routes.GET_PAYMENT,
            query={"wait_seconds": wait_seconds},
            payment_id=_get_id(payment, "payment_id"),
        )

    def iterate_payments(self) -> Iterator[Payment]:
        """Yield the buyer's payments, newest first."""
        return self._transport.iterate_items(api_routes.LIST_PAYMENTS)

    def get_credits(self) -> dict[str, int]:
        """Return the cents that the buyer has paid each seller, less refunds, by seller ID."""
        credits = self._transport.iterate_items(api_routes.LIST_CREDITS)
        return {credit.seller_id: credit.credit_cents for credit in credits}

    def get_delivery(self, payment: Payment | str) -> Delivery:
        """Return the progress of a settled payment's model, and its realized gain when done."""
        return self._transport.call_route(
            api_routes.GET_DELIVERY, payment_id=_get_id(payment, "payment_id")
        )

    def wait_for_delivery(
        self, payment: Payment | str, *, timeout_seconds: float = DEFAULT_WAIT_SECONDS
    ) -> Delivery:
        """Wait until a settled payment's model is `delivered`, or has `failed` and is refunded."""
        final_statuses = ("delivered", "failed")
        return poll_state(lambda: self.get_delivery(payment), final_statuses, timeout_seconds)

    def download_model(
        self, payment: Payment | str, path: str | Path, *, format: ModelFormat | None = None
    ) -> Delivery:
        """Wait for delivery, then write the model to `path`.

        `format` defaults to `onnx` if `path` has that suffix. `load_estimator` reads `npz`.
        """
        convert_model = get_model_converter(path, format)
        delivery = self.wait_for_delivery(payment)
        content = self._transport.call_route(api_routes.GET_MODEL, payment_id=delivery.payment_id)
        try:
            write_private_file(Path(path).resolve(), convert_model(content))
        except OSError as error:
            raise InputError(ErrorCode.INVALID_FILE, f"{path}: {error.strerror}") from None
        except (ValueError, RuntimeError) as error:  # A NUL character, or a loop of symbolic links.
            raise InputError(ErrorCode.INVALID_FILE, f"path {str(path)!r}: {error}") from None
        return delivery

    def fetch_estimator(
        self, payment: Payment | str, *, feature_names: Iterable[str] | None = None
    ) -> Any:
        """Wait for delivery, and return the model as `load_estimator` does."""
        payment_id = self.wait_for_delivery(payment).payment_id
        content = self._transport.call_route(api_routes.GET_MODEL, payment_id=payment_id)
        return load_estimator(content, feature_names=feature_names)

    def get_provenance(self, payment: Payment | str) -> Provenance:
        """Wait for delivery, and return the signed statement of where the model came from."""
        payment_id = self.wait_for_delivery(payment).payment_id
        signed = self._transport.call_route(api_routes.GET_PROVENANCE, payment_id=payment_id)
        return self._verify_signed(signed, verify_provenance)

    def _verify_quote(self, signed: SignedDocument) -> Quote:
        return self._verify_signed(signed, verify_quote)


def _build_unresolved_error(payment: Payment, cause: str) -> OutcomeUnknownError:
    return OutcomeUnknownError(
        ErrorCode.OUTCOME_UNKNOWN,
        f"payment {payment.payment_id} was last seen held ({cause}); "
        "retry with the same idempotency_key",
    )


def _ensure_key(idempotency_key: str | None) -> str:
    return uuid.uuid4().hex if idempotency_key is None else idempotency_key


class _SparseQuoteRequest(QuoteRequest, frozen=True, omit_defaults=True):
    """Omits unset options, because an older exchange refuses fields that it does not know."""


def _build_quote_request(
    task: Task | str,
    seller_ids: Iterable[str] | None,
    max_seller_count: int | None,
    budget_cents: int | None,
    require_all: bool,
    excluded_seller_ids: Iterable[str],
    estimate: EstimateKind = "fast",
    **requirements: Any,
) -> QuoteRequest:
    if isinstance(score := requirements.get("target_score"), Real) and 0 < float(score) <= 1:
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            f"`target_score` is a percentage above 1, such as 85 for a score of 0.85, got {score}",
        )
    return _SparseQuoteRequest(
        _get_id(task, "task_id"),
        _list_seller_ids(seller_ids),
        max_seller_count,
        budget_cents,
        require_all,
        frozenset(_list_seller_ids(excluded_seller_ids) or ()),
        estimate,
        **requirements,
    )


def _build_curve_request(
    task: Task | str,
    seller_ids: Iterable[str] | None,
    max_seller_count: int | None,
    excluded_seller_ids: Iterable[str],
) -> PriceCurveRequest:
    return PriceCurveRequest(
        _get_id(task, "task_id"),
        _list_seller_ids(seller_ids),
        max_seller_count,
        frozenset(_list_seller_ids(excluded_seller_ids) or ()),
    )


def _send_ranking_request(
    send_request: Callable[[RankingRequest], ResponseT],
    task: Task | str,
    seller_ids: Iterable[str] | None,
    exact_count: int | None,
) -> ResponseT:
    task_id = _get_id(task, "task_id")
    if exact_count is None and seller_ids is None:
        exact_count = DEFAULT_EXACT_COUNT
    return send_request(RankingRequest(task_id, _list_seller_ids(seller_ids), exact_count))


def _list_seller_ids(sellers: Iterable[str] | None) -> list[str] | None:
    if sellers is None:
        return None
    if isinstance(sellers, Mapping) and any(isinstance(x, Real) for x in sellers.values()):
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            "expected a list of seller IDs, got a mapping; the task's weighting sets the weights",
        )
    is_collection = isinstance(sellers, Iterable) and not isinstance(sellers, str)
    return [_get_id(seller, "seller_id") for seller in (sellers if is_collection else [sellers])]


def _get_id(value: object, field_name: str) -> str:
    """Return `value` if it is an ID, or else its attribute `field_name`."""
    identifier = getattr(value, field_name, value)
    if not isinstance(identifier, str):
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            f"expected a {field_name} or an object that has one, got {type(value).__name__}",
        )
    return str(identifier)
