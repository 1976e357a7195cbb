"""The worker subprocess: `python -m ... ENGINE_NAME DATA_DIRECTORY IMPORT_ROOT`."""

import os
import pickle
import pkgutil
import queue
import resource
import sys
import threading
from pathlib import Path

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.failures import describe_exception
from lattice_exchange.seller.node.worker import encode_reply

Job = tuple[str, tuple[object, ...]]


def receive_jobs(jobs: queue.SimpleQueue[Job]) -> None:
    """Queue the jobs on standard input, and end the process when the node closes it or dies."""
    try:
        while True:
            jobs.put(pickle.load(sys.stdin.buffer))
    finally:
        os._exit(0)


def serve_jobs(engine_name: str, data_directory: Path) -> None:
    """Run each job and reply with `(result, None)` or `(None, (description, code))`."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core file would hold records.
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # Discard whatever a library prints.
    jobs: queue.SimpleQueue[Job] = queue.SimpleQueue()
    threading.Thread(target=receive_jobs, args=(jobs,), daemon=True).start()
    engine = None
    while True:
        method_name, arguments = jobs.get()
        try:
            engine = engine or pkgutil.resolve_name(engine_name)(data_directory)
            reply = encode_reply((getattr(engine, method_name)(*arguments), None))
        except Exception as error:
            code = error.code if isinstance(error, LatticeError) else None
            reply = encode_reply((None, (describe_exception(error), code)))
        replies.write(reply)
        replies.flush()


if __name__ == "__main__":
    sys.path.append(sys.argv[3])
    serve_jobs(sys.argv[1], Path(sys.argv[2]))
