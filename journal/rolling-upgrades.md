# Upgrades without a stop

## The problem

The first node of a new release migrated the store, so all old nodes had to stop before it. An old node dropped unknown fields when it
rewrote a record, gateways required equal protocol versions, and an SDK failed on any new enumeration value, or any new field of a `ModelSpec`.

## The design

The cluster version is the number of a migration, in the document that already counted them. `finalize-upgrade` only raises it. The nodes
convert the records in the background, so the command needs no store credentials and its end is no failure. They wait until every running
node's heartbeat has the new version, or a node would write the earlier format behind the scan.

| Question | Option | Why not |
| --- | --- | --- |
| Unknown fields | A catch-all field in each struct | msgspec has none, and every `replace` would have to carry it |
| | Merge the generic values at every write | A Python recursion for each ledger row, under the ledger's lock. Encoding the decoded row again and comparing bytes finds the usual case, in which nothing is unknown |
| Open enumerations | `str` instead of `Literal` | Requests share those types, and OpenAPI and mypy would lose the values. The SDK instead decodes a second time, openly, only after a failure |
| The SDK of 0.3.0 reads new quotes | A quote of format 2, signed by the root | The root is no longer on the nodes, and that SDK knows no certificates. The changelog has the step |

A first version created a `LeaseManager` for each attempt. A manager measures a lease's expiry from its own first sight of it, so none ever
took over from a crashed node. The existing crash test hung and showed it.

The rolling test uses SQLite. In one run with three replicas, the checker found no violation in 8,886 calls and 74 payments. With the version gate removed from the
imitated release the test fails, because the old node refuses the new purchases.

## Limits

- Release 0.4.0 has no online migration, so only the tests use one. `testing.faults.next_release_node` imitates a release that has.
- A node that is paused during the finalization can write one record of the earlier format after the scan. The release that reads both formats is unaffected.
  The release that deletes the old reader should first repeat the conversion, which is idempotent.
- Only `Store.update_object` and the ledger keep unknown fields. A record that is built anew, such as a party in the directory's log, needs the version gate.

## Earlier formats outside `migrations`

The models of 0.1.0 are now converted by a migration. These readers remain:

| Where | What | Why it remains |
| --- | --- | --- |
| `exchange/market/evidence.py`, `valuation/pilots` | `ReissueEntry`, and pilot results of 0.1.0 and 0.2.0 | The log is append-only, and clinics hold authenticated copies of results |
| `protocol/api_quotes.py`, `ledger/types.py` | Quotes of formats 1 and 2, and which fields a receipt signs | Signed bytes cannot be converted |
| `exchange/settlement/stored_references.py`, `store/base.py` | A model without a digest, and a row without a checksum | A backup is verified before it is migrated |
| `exchange/enrollment`, `exchange/audits`, `seller` | Absent fields of 0.2.0 | Clinics of that release still connect. Some stored ones could be migrated |
| `exchange/market_config.py`, `store/config.py`, `store/spool.py`, `store/replication/membership.py` | An obsolete setting, a relative path, and replicas of earlier releases | The user owns those files, and replicas upgrade one at a time |

## MongoDB 8.0

conda-forge still has only 8.0.23, with the kernel restriction of [the earlier decision](mongodb-version.md). The default stays 7.0.34, and the fault tests were not run on 8.0 again.

## The upgrade from 0.3.0

`python -m benchmarks.upgrade DIRECTORY OLD_PYTHON` restarted three replicas, two nodes and 12 sellers, without an archive, while four
buyers quoted and paid. In one run on a busy 32-core machine, the longest time without a quote was 10 s. No call failed, and all 29 payments
were delivered. It also checks that a seller without an outcome audit spends no sketch or pilot budget, except on its mixture.
[Later runs](release-check.md#upgrades-under-load) follow every step.
