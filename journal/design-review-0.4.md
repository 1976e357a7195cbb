# Review of what 0.4.0 replaced and left

An independent reading of the changes since 0.3.0, with a dead-code search, a search for repeated lines, and a comparison of the
manual's identifiers and test names with the tree. It ran no upgrade and no old client.

## Deleted

Inferred record identity, lineage pricing, `--committed`, task moves by the client, the old backup writer, the old simulation sampler and
the old profile layout have no option, error code or manual page left. `migrations` reads what they stored. Every error code is used.
One unused method of the test harness was deleted.

## Corrected

- Two expected failures, both about data of 0.2.0, had lost their rows in the known issues. Four others are
  [stated limits](../docs/concepts/guarantees.md#limits-of-availability). Every test that a row names exists, and is marked as the row says.
- The architecture page lacked `migrations`, `exchange.recovery` and `exchange.signing`, and had `console` and `http` in one layer.
- The SDK and the command say that `target_score` is a percentage. Plain HTTP and the console still get only the bound.
- `lattice embed` prints 10 skipped images, and names all in a file.
- `approve` does not warn about held payments on a node without any segment, past or present.

## What remains

- **27 source files outside `migrations` mention a release from 0.1.0 to 0.3.0 or its formats.** Most explain a field that old documents or
  messages lack, or how an old clinic or exchange behaves. Converting those documents would be a change of the stored formats.
- `pilot_requests_per_day` exists only so that a configuration file of 0.1.0 loads.
- The SDK of 0.3.0 cannot read this release's quotes, so buyers upgrade first.
- Only tests and benchmarks call `wait_for_writes` in `exchange/market/published_results.py`, the local cluster's signal methods,
  and the entry points of `simulation/evidence.py` and `simulation/truth_cache.py`. Calibration also uses `evidence.py`.
- Only the journal has directories of over 25 files. Three others have exactly 25: `models`, `testing` and `tests/store`.
- 253 pairs of locations share six or more lines, 210 of them only by shape. Those that were read, of the 40 longest, are signatures, command options,
  import lists and small fixtures, and none was merged. The SDK's three quote methods repeat their parameters, which keeps them typed.
  A payment and its receipt share six fields, but a signed format must not follow the API's changes.
