"""Base classes and field types of the messages between a seller's node and a gateway."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

Identifier = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_.:/@+=-]{1,200}\Z")]
PartyId = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_.-]{1,64}\Z")]
Seed = Annotated[bytes, Meta(min_length=32, max_length=32)]
Pem = Annotated[str, Meta(max_length=16_384)]
Count = Annotated[int, Meta(ge=0, le=2**53)]
Rho = Annotated[float, Meta(ge=0, le=1e300)]
TrainingPurpose = Literal["pilot", "training"]
Purpose = Literal["sketch", "pilot", "training"]


class Part(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A value inside a message."""


class Message(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag=True):
    """A request or a reply, tagged on the wire with its class name."""
