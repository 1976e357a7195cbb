"""The recorded traffic between sellers and gateways, and the promises about releases in it."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages, training_messages
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import Frame
from testing.faults.checker import Violation
from testing.faults.history import History

TRAFFIC_FILE_PREFIX = "gateway-traffic-"


class GatewayFrame(msgspec.Struct, frozen=True, array_like=True):
    """The decrypted content of one WebSocket frame or handshake. `is_incoming` at the gateway."""

    seller_id: str
    connection_id: str
    time: float
    is_incoming: bool
    content: bytes


class Reply(NamedTuple):
    """A seller's answer to a gateway's request."""

    seller_id: str
    request: Message
    message: Message


def iterate_frames(state_directory: Path) -> Iterator[GatewayFrame]:
    """Yield the frames of each process in order. A killed one may have left its last incomplete."""
    for path in state_directory.glob(f"exchanges/*/{TRAFFIC_FILE_PREFIX}*"):
        with path.open("rb") as file:
            while (size := int.from_bytes(file.read(4))) and len(data := file.read(size)) == size:
                yield msgspec.msgpack.decode(data, type=GatewayFrame)


def iterate_replies(frames: Iterable[GatewayFrame]) -> Iterator[Reply]:
    """Pair the gateways' requests with the sellers' replies."""
    requests = {}
    for frame in frames:
        try:
            envelope = msgspec.msgpack.decode(frame.content, type=Frame)
            message = seller_messages.decode_message(envelope.body)
        except (msgspec.DecodeError, ValueError, LatticeError):
            continue  # It is a handshake or a control frame.
        key = (frame.connection_id, envelope.request_id)
        if envelope.kind == "request" and not frame.is_incoming:
            requests[key] = message
        elif envelope.kind == "reply" and frame.is_incoming and key in requests:
            yield Reply(frame.seller_id, requests.pop(key), message)


def check_releases(replies: list[Reply], history: History) -> Iterator[Violation]:
    """A seller draws the noise of each release once, and trains only for a settled payment."""
    contents, job_ids = defaultdict(set), set()
    for reply in replies:
        if (key := _identify_release(reply)) is not None:
            contents[reply.seller_id, *key].add(msgspec.msgpack.encode(reply.message))
            if key[0] == "round" and key[1].startswith("job-"):
                job_ids.add(key[1])
    for key, answers in contents.items():
        if len(answers) > 1:
            yield Violation("seller", f"the release {key} has {len(answers)} different answers")
    paid_ids = {
        "job-" + hashlib.sha256(f"job/{payment.payment_id}/{width}".encode()).hexdigest()[:24]
        for payment in history.payments
        if payment.status == "settled"
        for width in {0, *(task.model.hidden_units for task in history.tasks)}
    }
    for job_id in job_ids - paid_ids:
        yield Violation("seller", f"{job_id} spent privacy budget without a settled payment")


def count_releases(replies: list[Reply]) -> Counter[str]:
    """Count the answers by type, and the training sessions that had a round by kind."""
    counts = Counter(type(reply.message).__name__ for reply in replies)
    keys = [(reply.seller_id, *key) for reply in replies if (key := _identify_release(reply))]
    counts["repeated releases"] = len(keys) - len(set(keys))
    sessions = {key[:3] for key in keys if key[1] == "round"}
    return counts + Counter(f"{key[2].partition('-')[0]} sessions" for key in sessions)


def _identify_release(reply: Reply) -> tuple | None:
    match reply.message:
        case training_messages.TrainingUpdate():
            return "round", reply.request.pilot_id, reply.request.round_index
        case training_messages.MixtureAnswer(content) if content:
            return "mixture", reply.request.pilot_id
        case seller_messages.EnrollmentAnswer():
            return "sketch", reply.request.manifest_hash
    return None
