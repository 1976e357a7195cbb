"""A `crashing_node` that records its gateway's decrypted traffic, and impairs some builds.

An honest build almost never misses its price, so no history would have a refund. For a task named
`WEAKENED_TASK_NAME`, this node leaves out one seller's evidence, and for `FAILING_TASK_NAME` it
raises. The refund and all that follows it are the product's.
"""

import contextvars
import os
import runpy

import msgspec
from websockets.frames import Frame

from lattice_exchange.exchange.gateway.connection import GatewayConnection
from lattice_exchange.exchange.settlement.model_building import ModelBuilder
from testing.faults.full_run.gateway_traffic import TRAFFIC_FILE_PREFIX, GatewayFrame
from testing.faults.history import FAILING_TASK_NAME, WEAKENED_TASK_NAME, read_clock


def install_traffic_recorder() -> None:
    """Append each frame of a client that is no exchange node to a file, in both directions."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    descriptor = os.open(f"{TRAFFIC_FILE_PREFIX}{os.getpid()}", flags, 0o600)
    process_event, send_message = GatewayConnection.process_event, GatewayConnection.send

    def record_frame(connection, content: bytes, *, is_incoming: bool) -> None:
        identity = connection.get_identity()
        if identity is None or identity.role == "seller":
            seller_id = identity.name if identity else ""
            frame = GatewayFrame(seller_id, str(connection.id), read_clock(), is_incoming, content)
            encoded = msgspec.msgpack.encode(frame)
            os.write(descriptor, len(encoded).to_bytes(4) + encoded)

    def record_event(connection, event) -> None:
        content = bytes(event.data) if isinstance(event, Frame) else event.serialize()
        record_frame(connection, content, is_incoming=True)
        process_event(connection, event)

    async def record_message(connection, message, *arguments, **keywords) -> None:
        record_frame(connection, bytes(message), is_incoming=False)
        await send_message(connection, message, *arguments, **keywords)

    GatewayConnection.process_event, GatewayConnection.send = record_event, record_message


def install_impaired_builds() -> None:
    """Wrap the two methods of `ModelBuilder` that know the task and its evidence."""
    build_model, load_profiles = ModelBuilder.build_model, ModelBuilder._load_profiles
    task_name = contextvars.ContextVar("task_name", default="")

    async def build_named_model(builder, purchase):
        quote = purchase.decode_quote()
        task_name.set((await builder.tasks.get_task(quote.buyer_id, quote.task_id)).name)
        return await build_model(builder, purchase)

    async def load_fewer_profiles(builder, sellers, *arguments):
        if task_name.get() == FAILING_TASK_NAME:
            raise ValueError(f"a planted failure for {task_name.get()=}")
        skipped_count = int(task_name.get() == WEAKENED_TASK_NAME)
        return await load_profiles(builder, sellers[skipped_count:], *arguments)

    ModelBuilder.build_model, ModelBuilder._load_profiles = build_named_model, load_fewer_profiles


if __name__ == "__main__":
    install_traffic_recorder()
    install_impaired_builds()
    runpy.run_module("testing.faults.crashing_node", run_name="__main__")
