"""Ends a child process's TCP connections to one peer, as a reset by the network would."""

import ctypes
import os
import socket
import sys
from collections.abc import Container
from contextlib import suppress

import psutil

# Linux 5.6 has both calls. The standard library lacks the second, and in some builds the first.
_PIDFD_OPEN_SYSCALL = 434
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
    process_descriptor = _run_syscall(_PIDFD_OPEN_SYSCALL, process_id, 0)
    try:
        for connection in connections:
            if tuple(connection.raddr) in addresses:
                descriptor = _run_syscall(
                    _PIDFD_GETFD_SYSCALL, process_descriptor, connection.fd, 0
                )
                _shut_down_socket(descriptor, addresses)
    finally:
        os.close(process_descriptor)


def _run_syscall(number: int, *arguments: int) -> int:
    syscall = ctypes.CDLL(None, use_errno=True).syscall
    if (result := int(syscall(*map(ctypes.c_long, (number, *arguments))))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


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
