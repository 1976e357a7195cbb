"""Runs a supervisor whose server accepts MongoDB's fail points. The argument is its config."""

import runpy

from lattice_exchange.store.replication import server

if __name__ == "__main__":
    server._SERVER_PARAMETERS["enableTestCommands"] = 1
    runpy.run_module("lattice_exchange.store.replication", run_name="__main__")
