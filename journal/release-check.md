# Checking release 0.4.0 against the earlier ones

The tests open small stored markets, but none upgrades a running one or runs an earlier release's guides. Someone who wrote none of the code did both.

## Upgrades under load

`python -m benchmarks.upgrade DIRECTORY OLD_PYTHON` starts three replicas, two nodes and 12 sellers on the old release. It follows the
[documented steps](../docs/operating/upgrades.md#upgrade-from-030) while four buyers quote and pay. Until now it skipped the backup, `exchange init` and the archiver.
Each row is one run on four cores that other clusters shared, so the times are high. An earlier run from 0.3.0 on 32 cores had a gap of 10 s.

| From | Quotes | Longest time without one | Payments delivered | Old receipts verified | Refused calls |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 710 | 16 s | 46 of 46 | 11 of 11 | None |
| 0.2.0 | 1,091 | 30 s | 35 of 35 | 12 of 12 | 1 `quote_outdated` |
| 0.3.0 | 994 | 20 s | 29 of 29 | 11 of 11 | None |
| An earlier commit of 0.4.0, `655cf92a` | 907 | 33 s | 49 of 49 | 10 of 10 | 7 `quote_outdated` |

In each run the balances kept their sum, tasks kept their IDs, and the ledger and the old backup verified. Sellers spent sketch or pilot budget
only on their mixture, and the one that had withdrawn its approval of pilots spent none.

The check itself was wrong twice:

- A first run from 0.1.0 (38 of 38 payments, a gap of 25 s) reported budget changes of 3e-11. It had rounded one of two terms before adding them.
- Five sellers had `no_gain` for every buyer's task, which does not show whether they can sell. It now validates on the seller's own rows.
  That step then ran on each of the four upgraded markets after a restart, and all 12 sellers of each sold and delivered.

## The fixture depended on the date

The fixture's tests passed when it was new. With the clock advanced by libfaketime, two things failed:

- After two hours, the store had dropped the unpaid quote. Its key is revoked, so its refusal became `invalid_signature`. The test accepts the refusal of each age.
- After 400 days, the second seller could not connect, because the test renewed only the first seller's certificate, and they last 90 days. The fixtures of 0.2.0 and 0.3.0 have that seller too.

## The guides of 0.3.0

Their blocks ran against this release. The README's Python program and the buyer's shell commands ran unchanged. The rest of the buyer's, clinic's,
deployment and operator's guides ran after two steps of the changelog: removing `builds_on`, and adding `record_id` and `--without-patients`.
Two outputs differ, as the changelog says: the printed quote, and the count of a patient's stored records.

All 50 names that 0.3.0 exported from `lattice_exchange`, its `client` and its `simulation.cluster` still import. Of its 338 commands and options, 17 options are gone,
and the changelog has a step for each (those of `check` under `add`). The benchmark and calibration commands of those pages were not run.

## Installation

`scripts/demo` passed on a fresh clone, on two cores that other clusters shared: 434 s with the installation, of which the demo took 169 s.
A wheel, installed outside any checkout, ran the README's commands and program up to a delivered model.
