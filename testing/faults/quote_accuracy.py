"""Compares the quotes issued during faults with fault-free quotes and with real training."""

import multiprocessing
import random
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.simulation.truth_cache import TruthCache
from testing.faults.checker.quotes import UNAVAILABILITY_REASONS, decode_quote
from testing.faults.history import Call, History


def compare_with_fault_free_quotes(history: History) -> dict:
    """Return how far `predicted_gain` is from that of the same task and mix before any fault.

    It can differ without an error, because each finished training job is further evidence.
    """
    first_fault_time = min(fault.start for fault in history.faults)
    fault_free_gains = {
        _identify_mix(call): decode_quote(call).predicted_gain
        for call in _list_named_mix_calls(history)
        if call.end < first_fault_time
    }
    differences = [
        abs(decode_quote(call).predicted_gain - fault_free_gains[_identify_mix(call)])
        for call in _list_calls_during_faults(history)
        if _identify_mix(call) in fault_free_gains
    ]
    return {
        "count": len(differences),
        "equal_share": round(float(np.mean(np.equal(differences, 0))), 3),
        "mean_difference": round(float(np.mean(differences)), 3),
        "max_difference": round(max(differences), 3),
    }


def compare_with_training(history: History, truth: TruthCache, mix_count: int) -> dict:
    """Return the error of all quotes during faults for `mix_count` random mixes of each model."""
    tasks = {task.task_id: task for task in history.tasks}
    quotes: dict[str, dict[tuple, list[Quote]]] = defaultdict(lambda: defaultdict(list))
    for call in _list_calls_during_faults(history):
        task_id, seller_ids = mix = _identify_mix(call)
        if seller_ids:
            quotes[tasks[task_id].model.kind][mix].append(decode_quote(call))
    results = {}
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor:
        for kind, quotes_by_mix in quotes.items():
            mixes = sorted(quotes_by_mix)
            mixes = random.Random(0).sample(mixes, min(mix_count, len(mixes)))
            jobs = [
                executor.submit(truth.get_true_gain, tasks[key].buyer_id, ids, tasks[key].model)
                for key, ids in mixes
            ]
            gains = [job.result().get_gain("accuracy") for job in jobs]
            results[kind] = _summarize_errors([quotes_by_mix[mix] for mix in mixes], gains)
    return results


def _summarize_errors(quote_groups: list[list[Quote]], true_gains: list[float]) -> dict:
    """Each mix has the same weight, however often it was quoted."""
    errors, coverages = [], []
    for quotes, gain in zip(quote_groups, true_gains, strict=True):
        errors.append(np.mean([abs(quote.predicted_gain - gain) for quote in quotes]))
        intervals = [quote.gain_interval for quote in quotes]
        coverages.append(np.mean([low <= gain <= high for low, high in intervals]))
    return {
        "mix_count": len(errors),
        "quote_count": sum(map(len, quote_groups)),
        "mean_absolute_error": round(float(np.mean(errors)), 2),
        "coverage": round(float(np.mean(coverages)), 2),
    }


def _list_named_mix_calls(history: History) -> list[Call]:
    calls = history.list_calls("request_quote", outcome="success")
    return [call for call in calls if not call.quote_request.is_search]


def _list_calls_during_faults(history: History) -> list[Call]:
    return [
        call
        for call in _list_named_mix_calls(history)
        if any(fault.start < call.end and call.start < fault.end for fault in history.faults)
    ]


def _identify_mix(call: Call) -> tuple[str, tuple[str, ...]]:
    """Return the task, and the requested sellers that were available."""
    quote = decode_quote(call)
    unavailable_ids = {x.seller_id for x in quote.omitted if x.reason in UNAVAILABILITY_REASONS}
    return quote.task_id, tuple(sorted(set(call.quote_request.seller_ids) - unavailable_ids))
