"""Selection of free loopback ports."""

import random
import socket

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral range, so that no outgoing connection takes a port while its server restarts.
PORT_RANGE = range(10_000, 32_768)
MAX_ATTEMPT_COUNT = 1_000

_reservations: list[socket.socket] = []


def reserve_port() -> int:
    """Return a free TCP port that no other caller gets while this process lives.

    A server binds its port seconds after it was chosen. Holding the UDP port of the same number
    excludes other clusters in the meantime, and does not block the server.
    """
    for port in random.SystemRandom().sample(PORT_RANGE, MAX_ATTEMPT_COUNT):
        if try_reserve_port(port):
            return port
    raise LatticeError(ErrorCode.UNAVAILABLE, f"found no free loopback port in {PORT_RANGE}")


def try_reserve_port(port: int) -> bool:
    """Reserve `port` like `reserve_port`, and return whether it was free."""
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    try:
        reservation.bind((LOOPBACK_HOST, port))
        with socket.socket() as probe:
            probe.bind((LOOPBACK_HOST, port))
    except OSError:
        reservation.close()
        return False
    _reservations.append(reservation)
    return True
