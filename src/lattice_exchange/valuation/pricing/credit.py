"""What a buyer pays for a mix, given what it has already paid the mix's sellers.

journal/credit.md has the purchase sequence that each limit of the discount prevents.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

from lattice_exchange.valuation.pricing.prices import split_cents
from lattice_exchange.valuation.types import ValuationLine

ListPriceFunction = Callable[[tuple[str, ...]], int]
"""Returns the list price, in cents, of a quote that names only the given seller IDs."""


def compute_price(
    list_cents: Mapping[str, int], credits: Mapping[str, int], get_list_price: ListPriceFunction
) -> int:
    """Return the list price less the credit, which counts only as far as its sellers add gain.

    Args:
        list_cents: Each seller's share of the list price.
        credits: Cents by seller ID. It may have other sellers, and omit those without credit.
        get_list_price: It is called only for proper subsets of the mix.
    """
    credits = {key: credits[key] for key in sorted(list_cents) if credits.get(key)}
    if all(credits.get(key, 0) >= cents for key, cents in list_cents.items()):
        return 0

    def compute_limit(*seller_ids: str) -> int:
        # Complementary sellers have larger shares of a mix than list prices without it.
        return max(get_list_price(seller_ids), sum(list_cents[key] for key in seller_ids))

    surplus_ids = [key for key, cents in credits.items() if cents > list_cents[key]]
    discount_cents = sum(cents for key, cents in credits.items() if key not in surplus_ids)
    if surplus_ids:
        usable_cents = sum(min(credits[key], compute_limit(key)) for key in surplus_ids)
        discount_cents += min(usable_cents, compute_limit(*surplus_ids))
    if 0 < len(surplus_ids) < len(credits) < len(list_cents):
        discount_cents = min(discount_cents, compute_limit(*credits))
    return max(sum(list_cents.values()) - discount_cents, 0)


def apply_credits(
    lines: Sequence[ValuationLine], credits: Mapping[str, int], get_list_price: ListPriceFunction
) -> tuple[ValuationLine, ...]:
    """Return `lines`, which are at their list amounts, with the amounts after credit.

    The discount has already been paid, so it also counts towards the reserve.
    """
    list_cents = {line.seller_id: line.list_cents for line in lines}
    if not any(map(credits.get, list_cents)):
        return tuple(lines)
    price_cents = compute_price(list_cents, credits, get_list_price)
    amounts = split_price(price_cents, list_cents, credits)
    refundable_cents = sum(line.list_cents - line.reserve_cents for line in lines)
    reserves = split_cents(max(price_cents - refundable_cents, 0), amounts)
    return tuple(
        replace(
            line,
            amount_cents=amount_cents,
            reserve_cents=reserve_cents,
            credit_cents=credits.get(line.seller_id, 0),
        )
        for line, amount_cents, reserve_cents in zip(lines, amounts, reserves, strict=True)
    )


def split_price(
    price_cents: int, list_cents: Mapping[str, int], credits: Mapping[str, int]
) -> list[int]:
    """Split `price_cents` in proportion to each list amount less its credit, where positive."""
    shares = [max(cents - credits.get(key, 0), 0) for key, cents in list_cents.items()]
    amounts = split_cents(price_cents, shares)
    for index, seller_id in enumerate(list_cents):
        # If rounding left a new seller without credit, a repeat would charge for it again.
        if not (amounts[index] or credits.get(seller_id)) and max(amounts) > 1:
            amounts[amounts.index(max(amounts))] -= 1
            amounts[index] = 1
    return amounts
