"""The scores and the price of a quote as text, shared by the SDK, the CLI and the console."""

from typing import NamedTuple

from lattice_exchange.protocol.api_quotes import (
    MAX_REPORTED_GROUP_COUNT,
    MIN_CLASS_ROW_COUNT,
    MIN_DOMINANT_ROW_WEIGHT,
    MIN_GROUP_ROW_COUNT,
    DeliveredGain,
    Quote,
    WithheldReason,
)
from lattice_exchange.protocol.text.explanations import (
    describe_free_alternative,
    describe_model,
    describe_no_sale,
)
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.protocol.text.requirement_text import describe_unchecked

_WITHHELD_CAUSES: dict[WithheldReason, str] = {
    "few_rows": "{count} validation rows, {min_count} are required",
    "few_positive_rows": "{count} positive validation rows, {min_count} are required",
    "repeated_rows": "{count} validation rows without near copies, {min_count} are required",
    "too_many_groups": f"not among the {MAX_REPORTED_GROUP_COUNT} largest subgroups",
    "single_class": "the metric needs rows of 2 classes",
}


class Figure(NamedTuple):
    """A formatted value, and what it means."""

    label: str
    value: str
    note: str = ""


def list_main_figures(quote: Quote) -> list[Figure]:
    """Return the three scores and the price."""
    metric = quote.metric.replace("_", " ").replace("auroc", "AUROC")
    origin = (
        "from its own predictions" if quote.has_current_scores else "as trained on your rows alone"
    )
    free = describe_free_alternative(quote.free_alternative) if quote.free_alternative else ""
    value, note = "None", describe_no_sale(quote)
    if quote.lines:
        interval, value = quote.delivered_score_interval, f"{quote.delivered_score:.1f}%"
        note = "90% interval {:.1f}% to {:.1f}% on new rows".format(*interval) if interval else ""
    return [
        Figure("Your model now", f"{quote.current_score:.1f}%", f"{metric}, {origin}"),
        Figure("Best free model", f"{quote.free_score:.1f}%", free),
        Figure("Model you receive", value, note),
        Figure("Price", format_cents(quote.price_cents), _describe_price(quote)),
    ]


def list_warnings(quote: Quote) -> list[str]:
    """Say where the delivered model is no better than the buyer's, or is of another kind."""
    warnings = []
    if quote.delivered_model and quote.lines:
        warnings.append(
            "You would receive an MLP with one hidden layer, not a model of your kind. The sellers "
            f"and the price are chosen for: {describe_model(quote.delivered_model)}."
        )
    if quote.improvement != quote.compare_score(quote.current_score):
        verdict = "is no better than" if quote.improvement == "none" else "may not beat"
        warnings.append(f"The model you would receive {verdict} one that you bought for this task.")
    elif quote.improvement == "none":
        warnings.append(
            "The model you would receive is no better than your model now: "
            f"{quote.delivered_score:.1f}% against {quote.current_score:.1f}%."
        )
    elif quote.improvement == "uncertain":
        warnings.append("On new rows, the model you would receive may not beat your model now.")
    gains = [*quote.delivered_class_gains.items(), *quote.delivered_group_gains.items()]
    if names := [name for name, gain in gains if gain.interval and gain.interval[1] < 0]:
        warnings.append(f"The model you would receive is worse than yours on: {', '.join(names)}.")
    if quote.lines and (text := describe_unchecked(quote)):
        warnings.append(text)
    return warnings


def list_price_steps(quote: Quote) -> list[Figure]:
    """Return the steps from the delivered model's margin to the price of a quote with lines."""
    margin = quote.deliverable_gain - quote.free_gain
    steps = [Figure("Margin", f"{margin:+.1f}", "points of your new model over the best free one")]
    if quote.overfitting_deduction:
        note = "from fitting to your validation rows; new rows will not show it"
        steps.append(Figure("Overfitting", f"{-quote.overfitting_deduction:+.1f}", note))
    if quote.cap_deduction:
        note = "you receive it free: the price is capped by a low estimate of pooled training"
        steps.append(Figure("Above the cap", f"{-quote.cap_deduction:+.1f}", note))
    tariff = quote.cents_per_point
    note = f"points, at {format_cents(tariff)} each" if tariff else "points"
    steps.append(Figure("Priced gain", f"{quote.priced_gain:+.1f}", note))
    cents = quote.list_price_cents - round(tariff * quote.priced_gain) if tariff else 0
    if cents > 0 or quote.validation_defect:
        note = "added to reach the sellers' minimum price"
        if quote.validation_defect:
            note += f", which is higher because the validation set has {quote.validation_defect}"
        steps.append(Figure("Reserve", f"+{format_cents(cents)}", note.replace("_", " ")))
    if quote.discount_cents:
        note = "from your earlier payments to these sellers"
        steps.append(Figure("List price", format_cents(quote.list_price_cents)))
        steps.append(Figure("Credit", format_cents(-quote.discount_cents), note))
    return [*steps, Figure("Price", format_cents(quote.price_cents))]


def list_pooled_class_gains(quote: Quote) -> list[tuple[str, str]]:
    """Return each class's name, and its recall gain under pooled training with the interval."""
    texts = {name: f"{gain:+.0f}" for name, gain in quote.class_gains.items()}
    for name, (lower, upper) in quote.class_gain_intervals.items():
        texts[name] = f"{texts.pop(name, 'uncertain')} ({lower:+.0f} to {upper:+.0f})"
    return list(texts.items())


def describe_withholding(gain: DeliveredGain, *, is_group: bool) -> str:
    """Say why `gain` has no figures. It is empty if it has them."""
    if gain.withheld_reason is None:
        return ""
    min_count = MIN_GROUP_ROW_COUNT if is_group else MIN_CLASS_ROW_COUNT
    if gain.withheld_reason == "repeated_rows" and gain.row_count >= min_count:
        return (
            f"withheld: near copies of one row are {MIN_DOMINANT_ROW_WEIGHT}% or more of its rows"
        )
    cause = _WITHHELD_CAUSES.get(gain.withheld_reason, gain.withheld_reason.replace("_", " "))
    return f"withheld: {cause.format(count=gain.row_count, min_count=min_count)}"


def _describe_price(quote: Quote) -> str:
    if quote.discount_cents:
        return f"after your credit; the list price is {format_cents(quote.list_price_cents)}"
    return f"for {quote.priced_gain:+.1f} points over the best free model" if quote.lines else ""
