"""The availability report, and the logs that it reads."""

import pytest

from testing.faults.availability import format_worst_runs, measure_availability
from testing.faults.history import FaultRecord
from testing.faults.quote_load import QuoteSample
from testing.faults.record_log import RecordLog, iterate_records


def test_report_attributes_gaps_failures_and_wrong_omissions_to_their_fault():
    samples = [QuoteSample(index / 10, 0.05) for index in range(900)]
    for sample in samples[300:340]:
        sample.latency_seconds = 34.0 - sample.start
    samples[350].code = "unavailable"
    samples[360].unavailable_seller_ids = samples[610].unavailable_seller_ids = ["s1"]
    records = [
        FaultRecord(fault_id=target, kind="kill_seller", target=target, start=start, end=start + 2)
        for target, start in [("s0", 30.0), ("s1", 60.0)]
    ]

    results = measure_availability(samples, records)

    gaps = [result.longest_gap_seconds for result in results]
    assert gaps == pytest.approx([0.1, 4.05, 0.1])
    assert [result.wrong_omission_count for result in results] == [0, 1, 0]
    assert "| `kill_seller` | 2 | 4.0 | 3.7 | 1 | 1 |" in format_worst_runs(results)


def test_log_is_readable_before_it_is_closed_and_after_a_torn_write(tmp_path):
    log, torn_file = RecordLog(tmp_path / "log.gz"), tmp_path / "torn.gz"
    for record in ("first", "second", "the third and last"):
        log.append_record(record)
    torn_file.write_bytes((tmp_path / "log.gz").read_bytes()[:-12])

    assert len(list(iterate_records(tmp_path / "log.gz", str))) == 3
    assert list(iterate_records(torn_file, str)) == ["first", "second"]
    log.close()
