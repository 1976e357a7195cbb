"""The checker's findings."""

from typing import Literal, NamedTuple

Promise = Literal[
    "escrow",
    "durability",
    "exactly_once",
    "linearizability",
    "quote",
    "receipt",
    "commitment",
    "delivery",
    "deletion",
    "refund",
    "credit",
    "withdrawal",
    "audit",
    "job",
    "suspension",
    "api_key",
    "pause",
    "consent",
    "action_log",
    "isolation",
    "minority",
    "refusal",
    "recovery",
    "seller",
    "table",
    "clock",
    "event",
    "named_key",
    "signing_key",
    "schema",
    "leak",
]


class Violation(NamedTuple):
    """A broken promise, and the calls or journal entries that show it."""

    promise: Promise
    message: str
