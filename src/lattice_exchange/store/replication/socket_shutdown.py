"""Ends a child process's TCP connections to one peer, as a reset by the network would."""

import ctypes
import os
import socket
import sys
from collections.abc import Container
from contextlib import suppress

import psutil

# The number of `pidfd_getfd(2)`, which Linux 5.6 has added and the standard library lacks.
_PIDFD_GETFD_SYSCALL = 438


def shut_down_connections(process_id: int, host: str, port: int) -> None:
    """Shut down each socket of `process_id` that is connected to `host` and `port`. It blocks.

    Raises:
        OSError: `host` is unknown, the process has ended, or the system forbids the access.
    """
    if sys.platform != "linux":
        return
    addresses = {x[4][:2] for x in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)}
    try:
        connections = psutil.Process(process_id).net_connections("tcp")
    except psutil.Error as error:
        raise OSError(str(error)) from error
    process_descriptor = os.pidfd_open(process_id)
    try:
        for connection in connections:
            if tuple(connection.raddr) in addresses:
                descriptor = _copy_descriptor(process_descriptor, connection.fd)
                _shut_down_socket(descriptor, addresses)
    finally:
        os.close(process_descriptor)


def _copy_descriptor(process_descriptor: int, descriptor: int) -> int:
    arguments = map(ctypes.c_long, (_PIDFD_GETFD_SYSCALL, process_descriptor, descriptor, 0))
    if (copy := int(ctypes.CDLL(None, use_errno=True).syscall(*arguments))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return copy


def _shut_down_socket(descriptor: int, addresses: Container[object]) -> None:
    """The process may have reused the descriptor's number since it was listed."""
    try:
        with (
            suppress(OSError),
            socket.fromfd(descriptor, socket.AF_INET6, socket.SOCK_STREAM) as copy,
        ):
            if copy.getpeername()[:2] in addresses:
                copy.shutdown(socket.SHUT_RDWR)
    finally:
        os.close(descriptor)
