"""The recorded traffic between sellers and gateways, and the promises about releases in it."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages, training_messages
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import Frame
from testing.faults.checker import Violation
from testing.faults.history import History
from testing.frames import MessageAssembler

TRAFFIC_FILE_PREFIX = "gateway-traffic-"


class GatewayFrame(msgspec.Struct, frozen=True, array_like=True):
    """The decrypted content of one WebSocket frame or handshake. `is_incoming` at the gateway."""

    seller_id: str
    connection_id: str
    time: float
    is_incoming: bool
    content: bytes


class Reply(NamedTuple):
    """A seller's answer to a gateway's request.

    Attributes:
        charge_counts: Each batch's pilot and training charges in the checkpoints until `time`.
    """

    seller_id: str
    request: Message
    message: Message
    time: float = 0.0
    charge_counts: Mapping[int, int] = {}


def iterate_frames(state_directory: Path) -> Iterator[GatewayFrame]:
    """Yield the frames of each process in order, and each split message after its last piece.

    A killed process may have left its last frame incomplete.
    """
    for path in state_directory.glob(f"exchanges/*/{TRAFFIC_FILE_PREFIX}*"):
        assembler = MessageAssembler()
        with path.open("rb") as file:
            while (size := int.from_bytes(file.read(4))) and len(data := file.read(size)) == size:
                yield (frame := msgspec.msgpack.decode(data, type=GatewayFrame))
                with suppress(LatticeError):  # It is a handshake or a control frame.
                    if (content := assembler.add_frame(frame.content)) not in (None, frame.content):
                        yield msgspec.structs.replace(frame, content=content)


def iterate_replies(frames: Iterable[GatewayFrame]) -> Iterator[Reply]:
    """Pair the gateways' requests with the sellers' replies."""
    requests, charge_counts = {}, defaultdict(Counter)
    for frame in sorted(frames, key=lambda frame: frame.time):
        try:
            envelope = msgspec.msgpack.decode(frame.content, type=Frame)
            message = seller_messages.decode_message(envelope.body)
        except (msgspec.DecodeError, ValueError, LatticeError):
            continue  # It is a handshake or a control frame.
        key = (frame.connection_id, envelope.request_id)
        if frame.is_incoming and isinstance(message, seller_messages.Checkpoint):
            counts = Counter()
            for entry in message.spending:
                counts[entry.batch_id] += entry.release_count * (entry.purpose != "sketch")
            charge_counts[frame.seller_id] = charge_counts[frame.seller_id] | counts
        if envelope.kind == "request" and not frame.is_incoming:
            requests[key] = message
        elif envelope.kind == "reply" and frame.is_incoming and key in requests:
            counts = charge_counts[frame.seller_id]
            yield Reply(frame.seller_id, requests.pop(key), message, frame.time, counts)


def check_releases(replies: list[Reply], history: History) -> Iterator[Violation]:
    """A seller pays for each draw of a release's noise, and trains only for a settled payment."""
    contents, job_ids = defaultdict(set), set()
    for reply in replies:
        if (key := _identify_release(reply)) is not None:
            repetition = _find_paid_repetition(reply, replies, history) if key[0] == "round" else 0
            contents[reply.seller_id, *key, repetition].add(msgspec.msgpack.encode(reply.message))
            if key[0] == "round" and key[1].startswith("job-"):
                job_ids.add(key[1])
    for key, answers in contents.items():
        if len(answers) > 1:
            yield Violation(
                "seller", f"the release {key[:-1]} has {len(answers)} different answers"
            )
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


def _find_paid_repetition(reply: Reply, replies: list[Reply], history: History) -> float:
    """Return the time of the latest disk restore since which `reply` was charged for, or 0.

    A restored disk has lost its later sessions, so it opens them again at their whole cost.
    """
    restores = (x for x in history.faults if x.kind == "old_disk_seller")
    times = [x.start for x in restores if x.target == reply.seller_id and x.start < reply.time]
    for time in sorted(times, reverse=True):
        own = [x for x in replies if x.seller_id == reply.seller_id and x.time <= reply.time]
        earlier_counts = next((x.charge_counts for x in reversed(own) if x.time < time), {})
        new_counts = Counter(reply.charge_counts) - Counter(earlier_counts)
        updates = (x for x in own if isinstance(x.message, training_messages.TrainingUpdate))
        session_ids = {x.request.pilot_id for x in updates if x.time > time}
        if max(new_counts.values(), default=0) >= len(session_ids):
            return time
    return 0.0


def _identify_release(reply: Reply) -> tuple | None:
    match reply.message:
        case training_messages.TrainingUpdate():
            return "round", reply.request.pilot_id, reply.request.round_index
        case training_messages.MixtureAnswer(content) if content:
            return "mixture", reply.request.pilot_id
        case seller_messages.EnrollmentAnswer():
            return "sketch", reply.request.manifest_hash
    return None
