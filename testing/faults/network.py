"""Drops and delays the IPv4 packets that this machine sends to some hosts. It needs root on Linux.

A routing rule diverts the packets to a TUN device, and a raw socket sends on those that pass.
Unlike with a blackhole route, a drop is silent. Unlike netem, TUN is in every common kernel.
"""

import asyncio
import fcntl
import json
import os
import socket
import struct
import subprocess
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import ExitStack, asynccontextmanager, suppress

PacketFilter = Callable[[bytes], bool]

# From <linux/if_tun.h>: the request, and IFF_TUN | IFF_NO_PI.
_TUNSETIFF, _TUN_FLAGS = 0x400454CA, 0x1001
_FORWARDED_MARK = 0x4C
_FIRST_TABLE_ID = 7_000
_MAX_PACKET_BYTES = 65_535
_TCP_SYN_FLAG = 0x02


def drop_packet(packet: bytes) -> bool:
    """Pass no packet."""
    return False


def build_new_connection_filter() -> PacketFilter:
    """Pass only the TCP connections that open later, like a NAT gateway that has lost its table."""
    known_flows: set[bytes] = set()

    def is_passed(packet: bytes) -> bool:
        if packet[9] != socket.IPPROTO_TCP:
            return True
        segment = packet[4 * (packet[0] & 0x0F) :]
        flow = packet[16:20] + segment[:4]  # The destination address and both ports.
        if segment[13] & _TCP_SYN_FLAG:
            known_flows.add(flow)
        return flow in known_flows

    return is_passed


@asynccontextmanager
async def intercept_packets(
    hosts: Iterable[str], is_passed: PacketFilter, delay_seconds: float = 0.0
) -> AsyncIterator[None]:
    """Send the packets for `hosts` that pass the filter `delay_seconds` late, and in order."""
    loop, delayed_packets = asyncio.get_running_loop(), deque[bytes]()

    def send_packet() -> None:
        packet = delayed_packets.popleft()
        with suppress(OSError):
            sender.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    def read_packets() -> None:
        with suppress(BlockingIOError):
            while packet := os.read(descriptor, _MAX_PACKET_BYTES):
                if packet[0] >> 4 == 4 and is_passed(packet):
                    delayed_packets.append(packet)
                    loop.call_later(delay_seconds, send_packet)

    with ExitStack() as stack:
        sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        stack.enter_context(sender).setsockopt(socket.SOL_SOCKET, socket.SO_MARK, _FORWARDED_MARK)
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        stack.callback(os.close, descriptor)  # This removes the device and its routes.
        reply = fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"fault%d", _TUN_FLAGS))
        rule = _divert_packets(hosts, reply[:16].rstrip(b"\0").decode())
        loop.add_reader(descriptor, read_packets)
        stack.callback(loop.remove_reader, descriptor)
        try:
            yield
        finally:
            _run_ip_commands(f"rule delete {rule}")
            await asyncio.sleep(delay_seconds)


def _divert_packets(hosts: Iterable[str], device: str) -> str:
    """Route `hosts`, which share one interface, through `device`. Return the rule's selector."""
    addresses = [socket.gethostbyname(host) for host in hosts]
    [route] = json.loads(_run_ip_commands(f"route get {addresses[0]} mark {_FORWARDED_MARK}"))
    [link] = json.loads(_run_ip_commands(f"link show {route['dev']}"))
    table_id = _FIRST_TABLE_ID + socket.if_nametoindex(device)
    rule = f"not fwmark {_FORWARDED_MARK} table {table_id}"
    _run_ip_commands(
        f"link set {device} up mtu {link['mtu']} txqueuelen 10000",
        *(f"route add {x} dev {device} src {route['prefsrc']} table {table_id}" for x in addresses),
        f"rule add {rule}",
    )
    return rule


def _run_ip_commands(*commands: str) -> str:
    return subprocess.check_output(
        ["ip", "-json", "-batch", "-"], input="\n".join(commands), text=True
    )
