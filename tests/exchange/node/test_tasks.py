"""Task creation on a real node without sellers."""

import asyncio
from contextlib import asynccontextmanager
from dataclasses import asdict

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market.worker_state import load_task
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.exchange.wiring.lifecycle import open_node
from lattice_exchange.exchange.workers.cache_files import read_object
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import AdmissionRequest, SchemaRequest
from lattice_exchange.protocol.api_quotes import TaskRequest, encode_task_request
from lattice_exchange.protocol.chunks import derive_task_id
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.config import SqliteConfig
from testing.tasks import save_task

LABELS = np.arange(400) % 2
ROWS = encode_dataset(np.random.default_rng(0).normal(LABELS[:, None], size=(400, 8)), LABELS)
VALIDATION_FEATURES = np.random.default_rng(2).normal(LABELS[:, None], size=(400, 8))
REQUEST = TaskRequest(ROWS, encode_dataset(VALIDATION_FEATURES, LABELS))


@asynccontextmanager
async def open_node_with_buyer(directory, **settings):
    config_file = provision_node(
        directory / "node",
        "node",
        NodeEndpoint("127.0.0.1", 8443, 8444, "127.0.0.1"),
        MarketKeys.load_or_create(directory / "keys"),
        SqliteConfig(str(directory / "store.db")),
        {"worker_count": 1, **settings},
    )
    async with open_node(load_config(config_file), migrate_store) as node:
        await node.directory.admit_party(AdmissionRequest("buyer", "buyer"))
        await node.schemas.publish_schema(SchemaRequest(ROWS, ["0", "1"]))
        yield node


def test_creation_outlives_its_caller_and_a_retry_does_not_prepare_again(tmp_path):
    async def cancel_and_retry():
        async with open_node_with_buyer(tmp_path) as node:
            run_job, is_submitted, job_names = node.workers.run_upload_job, asyncio.Event(), []

            async def record_job(*arguments, **options):
                job_names.append(arguments[1].__name__)
                is_submitted.set()
                return await run_job(*arguments, **options)

            node.workers.run_upload_job = record_job
            first = asyncio.create_task(node.tasks.create_task("buyer", REQUEST))
            await is_submitted.wait()
            first.cancel()
            with pytest.raises(asyncio.CancelledError):
                await first
            task = await node.tasks.create_task("buyer", REQUEST)
            return task.validation_row_count, sorted(job_names)

    assert asyncio.run(cancel_and_retry()) == (
        400,
        [
            *["fit_model"] * 2,
            "hash_upload",
            "write_standardized_task",
            "write_task",
        ],
    )


def test_only_a_buyers_tasks_with_equal_training_share_networks_and_no_result_changes(tmp_path):
    features = np.random.default_rng(1).normal(LABELS[:, None], size=(400, 8))
    other_rows = encode_dataset(features, LABELS * (np.arange(400) < 200))
    revalidated = replace(REQUEST, validation=other_rows, metric="balanced_accuracy")

    async def create_tasks():
        async with open_node_with_buyer(tmp_path) as node:
            await node.directory.admit_party(AdmissionRequest("other", "buyer"))
            run_job, job_names = node.workers.run_upload_job, []

            async def record_job(*arguments, **options):
                job_names.append(arguments[1].__name__)
                return await run_job(*arguments, **options)

            async def create_task(buyer_id, request):
                job_names.clear()
                task = await node.tasks.create_task(buyer_id, request)
                prepared = load_task(await node.tasks.get_task_file(buyer_id, task.task_id))
                return "fit_model" in job_names, asdict(prepared)

            node.workers.run_upload_job = record_job
            return [
                await create_task("buyer", REQUEST),
                await create_task("buyer", revalidated),
                await create_task("other", revalidated),
                await create_task("buyer", replace(REQUEST, train=other_rows)),
                await create_task("buyer", replace(REQUEST, model=ModelSpec(l2_penalty=2.0))),
            ]

    is_trained, tasks = zip(*asyncio.run(create_tasks()), strict=True)
    assert is_trained == (True, False, True, True, True)
    np.testing.assert_equal(tasks[1], tasks[2])


def test_other_model_on_the_same_rows_gets_the_earlier_searches(tmp_path):
    async def count_trained_networks():
        async with open_node_with_buyer(tmp_path) as node:
            await node.tasks.create_task("buyer", REQUEST)
            run_job, counts = node.workers.run_upload_job, {}

            async def record_job(buyer_id, function, *arguments, **options):
                result = await run_job(buyer_id, function, *arguments, **options)
                if function.__name__ == "fit_model":
                    counts[arguments[1][0].tuned_kind] = len(read_object(arguments[-1]))
                return result

            node.workers.run_upload_job = record_job
            await node.tasks.create_task("buyer", replace(REQUEST, model=ModelSpec(l2_penalty=2.0)))
            return counts

    assert asyncio.run(count_trained_networks()) == {"logistic_regression": 0, None: 1}


def test_stored_task_is_prepared_although_a_new_one_would_be_refused(tmp_path):
    request = TaskRequest(ROWS, ROWS)

    async def prepare_stored_task():
        async with open_node_with_buyer(tmp_path) as node:
            with pytest.raises(LatticeError, match="400 of the 400 validation rows"):
                await node.tasks.create_task("buyer", request)
            encoded_request = encode_task_request(request)
            task = await node.tasks.create_task("buyer", REQUEST)
            task = replace(task, task_id=derive_task_id(request))
            await save_task(node.groups, task, encoded_request)
            return load_task(await node.tasks.get_task_file("buyer", task.task_id))

    assert len(asyncio.run(prepare_stored_task()).validation_inputs) == 400


def test_expired_task_is_not_quoted_until_it_is_retained_but_can_be_audited(tmp_path):
    async def expire_and_retain():
        async with open_node_with_buyer(tmp_path, task_lifetime_seconds=1e-6) as node:
            task_id = (await node.tasks.create_task("buyer", REQUEST)).task_id
            with pytest.raises(LatticeError) as error:
                await node.tasks.load_task("buyer", task_id)
            file = await node.tasks.get_task_file("buyer", task_id)

            await node.tasks.retain_task("buyer", task_id)

            assert error.value.code is ErrorCode.NOT_FOUND
            assert (await node.tasks.load_task("buyer", task_id)).file is file

    asyncio.run(expire_and_retain())
