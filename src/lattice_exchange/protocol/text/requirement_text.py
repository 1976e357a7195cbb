"""The sentences about a quote's `target_score`, `min_class_gain` and `min_group_gain`."""

from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.text.formatting import format_cents


def describe_requirements(quote: Quote) -> str:
    """List what `quote` requires of the delivered model. It is empty without requirements."""
    parts = [
        ("a score of at least {:g}%", quote.target_score),
        ("a gain of at least {:+g} in each class", quote.min_class_gain),
        ("a gain of at least {:+g} in each subgroup", quote.min_group_gain),
    ]
    return ", ".join(text.format(value) for text, value in parts if value is not None)


def describe_unchecked(quote: Quote) -> str:
    """Name the classes and subgroups that the minimum gains do not cover, if there are any."""
    names = [f"class {name}" for name in quote.unchecked_classes]
    names += [f"subgroup {name}" for name in quote.unchecked_groups]
    text = f"The minimum gain cannot be checked where the gain is withheld: {', '.join(names)}."
    return text if names else ""


def describe_unmet_requirements(quote: Quote) -> str | None:
    """Say why `quote` has no lines, or return None if its requirements are not the cause."""
    has_min_gain = quote.min_class_gain is not None or quote.min_group_gain is not None
    condition = " with the minimum gains" if has_min_gain else ""
    match quote.no_sale_reason if quote.has_requirements else None:
        case "free_model_suffices":
            return (
                f"The best free model already scores {quote.free_score:.1f}%{condition}, so the "
                f"target of {quote.target_score:g}% needs no purchase."
            )
        case "gain_withheld":
            advice = "Add validation rows, or set allow_unchecked to check only the others."
            return f"{describe_unchecked(quote)} {advice}"
        case "over_budget" if quote.cheapest_price_cents is not None:
            price = format_cents(quote.cheapest_price_cents)
            cause = f"The cheapest mix that meets the requirements costs {price}, over the budget."
        case "below_min_price":
            cause = (
                "Sellers decline the mixes that meet the requirements, for their minimum prices."
            )
        case "target_unreachable":
            cause = f"The search found no mix that reaches {quote.target_score:g}%{condition}."
        case "min_gain_unreachable":
            cause, condition = "The search found no mix with the minimum gains.", " without them"
        case _:
            return None
    if quote.best_score is None:
        return cause
    return f"{cause} Within your limits, the best score{condition} is {quote.best_score:.1f}%."
