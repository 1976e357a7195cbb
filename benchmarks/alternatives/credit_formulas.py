"""Prices after credit that were not adopted. journal/credit.md compares them."""


def compute_pooled_price(list_cents, credits, get_list_price):
    """Limit the credit only by the list price of all sellers that have some."""
    credited_ids = tuple(key for key in list_cents if credits.get(key))
    limit_cents = get_list_price(credited_ids) if credited_ids else 0
    discount_cents = min(sum(credits[key] for key in credited_ids), limit_cents)
    return max(sum(list_cents.values()) - discount_cents, 0)


def compute_line_price(list_cents, credits, _get_list_price):
    """Apply each credit to its own line only."""
    return sum(max(cents - credits.get(key, 0), 0) for key, cents in list_cents.items())
