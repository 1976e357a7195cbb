"""Blocking calls that the caller can stop waiting for."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

ResultT = TypeVar("ResultT")


def start_daemon_call(function: Callable[[], ResultT]) -> Future[ResultT]:
    """Call `function` in a new daemon thread.

    Unlike a thread of `ThreadPoolExecutor`, an abandoned call does not delay the process's exit.
    """
    future: Future[ResultT] = Future()

    def resolve_future() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=resolve_future, daemon=True).start()
    return future
