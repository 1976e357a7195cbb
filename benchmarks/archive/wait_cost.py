"""Settlement latency and throughput with and without an archive, in alternation."""

import argparse
import json
import os
import tempfile
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.settlement.__main__ import PaymentLoad
from lattice_exchange.simulation.cluster import LocalCluster
from testing.archives import BUCKET_NAME, run_s3_server
from testing.clusters import create_test_cluster


def restart_nodes(cluster: LocalCluster, archive: str) -> None:
    for node in cluster.state.list_processes("exchange"):
        cluster.stop_process(node.id)
        config_file = Path(node.config_file)
        settings = msgspec.toml.decode(config_file.read_bytes())
        settings["archive"] = archive
        config_file.write_bytes(msgspec.toml.encode(settings))
    cluster.start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bucket", action="store_true", help="archive to a local S3 server")
    parser.add_argument("--client-counts", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as stack:
        directory, settings = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
        if options.bucket:
            os.environ.update(stack.enter_context(run_s3_server(directory)))
            settings["archive"] = f"s3://{BUCKET_NAME}/archive"
        cluster = stack.enter_context(
            create_test_cluster(
                directory, seller_count=8, replica_count=3, exchange_settings=settings
            )
        )
        location = settings.get("archive", str(cluster.state_directory / "archive"))
        for seed in range(options.repeats):
            for archive in ("", location):
                restart_nodes(cluster, archive)
                with ExitStack() as clients:
                    load = PaymentLoad(cluster, clients, seed)
                    for client_count in options.client_counts:
                        figures = load.measure_payments(client_count)
                        print(json.dumps({"has_archive": bool(archive)} | figures), flush=True)


if __name__ == "__main__":
    main()
