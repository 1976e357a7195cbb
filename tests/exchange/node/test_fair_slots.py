"""The order in which buyers' simulations start."""

import asyncio

from lattice_exchange.exchange.workers.fair_slots import FairSlots


def run_steps(slot_count, steps):
    """Return the started jobs. The step `a1` submits a job of buyer `a`, and `-a1` ends it."""
    slots, tasks, started = FairSlots(slot_count), {}, []

    async def run_job(name):
        async with slots.acquire_slot(name[0]):
            started.append(name)
            await asyncio.Event().wait()

    async def apply_steps():
        for step in steps.split():
            for name in step.split(","):
                if name.startswith("-"):
                    tasks[name[1:]].cancel()
                else:
                    tasks[name] = asyncio.create_task(run_job(name))
            for _ in range(5):
                await asyncio.sleep(0)
        return " ".join(started)

    return asyncio.run(apply_steps())


def test_one_buyer_uses_all_slots_and_no_more():
    assert run_steps(2, "a1 a2 a3 a4") == "a1 a2"
    assert run_steps(2, "a1 a2 a3 a4 -a1") == "a1 a2 a3"


def test_first_job_of_another_buyer_does_not_wait():
    assert run_steps(2, "a1 a2 a3 b1 b2 c1") == "a1 a2 b1"


def test_free_slot_goes_to_the_buyer_with_the_fewest_running_jobs():
    assert run_steps(4, "a1 a2 a3 a4 a5 b1 b2 b3 -a1 -a2 -a3") == "a1 a2 a3 a4 b1 b2 a5"


def test_cancelled_job_releases_its_position_and_its_slot():
    assert run_steps(1, "a1 a2 a3 -a2 -a1") == "a1 a3"
    assert run_steps(1, "a1 a2 a3 -a1,-a2") == "a1 a3"
