"""The sentences that explain quotes and payments, shared by the API, the SDK and the console."""

from lattice_exchange.protocol.api_quotes import FreeAlternative, Quote
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.protocol.text.requirement_text import describe_unmet_requirements

COPY_REASONS = {
    "duplicate": "an earlier table",
    "possible_duplicate": "an earlier table, as far as its noisy sketch shows",
    "public_data": "the public reference set",
}
_VOID_CAUSES = {
    "audit_failed": "{party} failed its possession audit",
    "audit_timeout": "{party} did not answer its audit in time",
    "outcome_audit_failed": "{party} failed, refused or lacked the budget for an outcome audit",
    "commitment_replaced": "{party} no longer lists the quoted commitment",
    "quote_outdated": "The quote's price did not account for the buyer's credit",
    "account_suspended": "{party} is suspended",
    "buyer_not_approved": "{party} no longer approves this buyer",
    "purpose_not_approved": "{party} no longer approves the sale of its pilots",
    "policy_unconfirmed": "{party} has two nodes whose policies disagree about this sale",
    "pilots_lost": "The exchange's store has lost pilots of {party}; request a new quote",
    "task_lost": "The quote's task was deleted, or lost with the exchange's store; create it again",
    "reason_lost": "The payment was imported from its receipt, which does not state the cause",
    "hold_expired": "The hold expired before the audits ended",
}


def describe_model(model: ModelSpec) -> str:
    """Return the architecture, penalty and class weights of `model`."""
    architecture = "Logistic regression"
    if model.boosting:
        rounds, leaves = model.boosting.max_iter, model.boosting.max_leaf_nodes
        architecture = f"Boosted trees, {rounds} iterations of {leaves} leaves"
    elif model.kind == "mlp":
        sizes = model.hidden_layer_sizes or (model.hidden_units,)
        architecture = f"MLP with {' + '.join(map(str, sizes))} units"
    class_weights = ", balanced class weights" if model.class_weight else ""
    return f"{architecture}, L2 penalty {model.l2_penalty:g}{class_weights}"


def describe_ranked_model(model: ModelSpec) -> str:
    """Say that a ranking is for `model`, and not for the task's."""
    return (
        f"These figures are for the nearest model with a fast estimate ({describe_model(model)}), "
        "not for yours. A simulated quote predicts your model's gain."
    )


def describe_void(reason: str, seller_id: str | None) -> str:
    """Say which seller caused a void and why."""
    party = "A party" if seller_id is None else f"Seller {seller_id}"
    cause = _VOID_CAUSES.get(reason, "The payment was voided").format(party=party)
    return f"{cause}. The escrow was returned and no seller was paid. Request a new quote."


def describe_no_sale(quote: Quote) -> str:
    """Say why `quote` has no lines."""
    if text := describe_unmet_requirements(quote):
        return text
    if quote.cheapest_price_cents is not None:
        price = format_cents(quote.cheapest_price_cents)
        return f"The budget is below the cheapest offer, which costs {price}."
    if quote.no_sale_reason == "below_min_price":
        return "The sellers that add gain decline to sell for as little as this task would pay."
    if quote.no_sale_reason == "no_gain":
        subject = "No available seller" if quote.status == "partial" else "No seller"
        return f"{subject} adds gain beyond the free alternative's {quote.free_gain:+.1f} points."
    if quote.no_sale_reason is not None:
        return f"No seller is sold: {quote.no_sale_reason.replace('_', ' ')}."
    if originals := [text for key, text in COPY_REASONS.items() if key in quote.omitted_counts]:
        return f"Each available seller's table is a copy of {' or '.join(originals)}."
    return "No seller adds gain within the request's limits."


def describe_free_alternative(alternative: FreeAlternative) -> str:
    """Say how the buyer obtains `alternative`."""
    if (model := alternative.model) is None:
        return "the model of an earlier payment"
    exponent = model.class_weight_exponent
    weights = {0.0: "no class weights", 1.0: "balanced class weights"}.get(
        exponent, f"class weights of row_count^-{exponent:g}"
    )
    rows = "your rows and the reference set" if model.has_reference else "your rows"
    text = f"{model.kind} on {rows}, l2_penalty={model.l2_penalty:g}, {weights}"
    return f"{text}, stacked with the other tuned models" if alternative.is_ensemble else text
