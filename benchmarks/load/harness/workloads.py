"""The four workloads: each is a market, its sizes, and the traffic that follows a new task."""

from dataclasses import dataclass, field, replace
from typing import Any, Literal

QuoteKind = Literal["mix", "search", "budget", "target", "simulated"]

FAULTY_SELLER_SHARE = 0.05
REISSUES_PER_SELLER_HOUR = 0.6
# That of a first answer's search, and the size of the captured gain's reference mix.
FIRST_SEARCH_SELLER_COUNT = 6


@dataclass(frozen=True, kw_only=True)
class Workload:
    """A session is one first answer, `quote_count` further quotes and sometimes a purchase.

    Attributes:
        market_name: A key of `MARKET_SPECS`, whose sizes are the full ones.
        small_sizes: Fields of `MarketSpec` for a market that prepares in five minutes on 32 cores.
        quote_shares: The probability of each kind of further quote.
        session_seconds: The further quotes are spread over this time after the first answer.
        purchase_share: Share of the sessions that buy their latest offer.
        day_seconds: If it is not 0, the market is aged, and a day of a run lasts this long. Buyers
            pay a day after their last quote, and sellers erase weekly and have slow links.
    """

    market_name: str
    small_sizes: dict[str, Any] = field(default_factory=dict)
    quote_count: int
    quote_shares: dict[QuoteKind, float]
    max_mix_size: int = 36
    session_seconds: float = 60.0
    purchase_share: float = 0.1
    day_seconds: float = 0.0


_WIDE = Workload(
    market_name="wide",
    small_sizes={"seller_count": 120, "seller_rows": (20_000, 200_000), "buyer_count": 20},
    quote_count=40,
    quote_shares={"mix": 0.75, "search": 0.25},
)
WORKLOADS = {
    "wide": _WIDE,
    "diagnosis": Workload(
        market_name="diagnosis",
        small_sizes={"seller_count": 40, "seller_rows": (20_000, 200_000), "buyer_count": 12},
        quote_count=5,
        quote_shares={
            "mix": 0.35,
            "search": 0.1,
            "budget": 0.25,
            "target": 0.25,
            "simulated": 0.05,
        },
    ),
    "screening": Workload(
        market_name="screening",
        small_sizes={
            "seller_count": 80,
            "seller_rows": (20_000, 500_000),
            "buyer_count": 12,
            "train_rows": (50_000, 200_000),
            "validation_rows": (40_000, 65_000),
        },
        quote_count=80,
        quote_shares={"mix": 0.75, "search": 0.25},
        max_mix_size=64,
        session_seconds=300.0,
        purchase_share=0.5,
    ),
    "aged": replace(
        _WIDE,
        market_name="aged",
        small_sizes={"seller_count": 24, "seller_rows": (20_000, 100_000), "buyer_count": 12},
        day_seconds=30.0,
    ),
}
