# Review of the new releases, surfaces and defaults

A reader who wrote none of the code reviewed `7f77440`. It is not an outside review. A finding comes
from reading unless a run is named.

## Fixed

Each has a test. Those of the first five rows were also run on the old code, and failed there.

| Fault | Fix |
| --- | --- |
| `ledger backup` reported success without the `buyer_stores`, so a restore lost their tasks, sold quotes and quota usage | One file has all stores, the ledger's first. Backup and restore refuse a configuration that lacks one. A file for each store was rejected, because one could be left behind unnoticed |
| After `erase --batch`, no noisy count included the patients who had returned from that batch. A round had no padding, so its duration depended on the exact units: 9,000 rows, and 8,999 without one patient | Such a session pads to the other batches' noisy record counts, which are already paid for |
| Any change of settings under 0.1.0 also stored `reserve_share=0.05` | Replay applies only the fields that each action names. An explicit 0.05 stays |
| A cached kernel kept the old value of a constant from another file, and returned 12 for 32. After an upgrade, that could be a block size or a voter's index | The cache key covers global constants, named tuples' fields and the compiler's flags |
| No kernel loaded without a writable cache directory, or with a truncated cache file | It compiles without the cache, and warns |
| Uvicorn buffers a pong for every ping of a client that does not read, and any number of empty fragments | Pongs are dropped while the write buffer is full. A message has at most 1,024 fragments |
| aiohttp's `ws_connect` follows redirects to any URL, although the SDK's other requests follow none | A redirect counts as a refused upgrade, and the quote uses HTTP |

## Found sound

**Privacy and proofs**

- Erased counts. The comparisons are monotone, and their one-sided noise gives a log ratio in a range of
  2/σ. That costs 1/(2σ²), as does the one count that includes a row. A patient's k rows cost at most k² times that,
  across classes and segments too. An honest node's masks are always within the limit.
- The counts are charged with the sketch, or else before the first update leaves. Their secrets are committed with the
  version, so a crash redraws only noise that was never sent.
- The transcript binds the counts through the version ID. A count too low for the masks fails the count
  proof, and a high one lowers the credited size. Masks cannot shrink.
- `erase --batch` publishes only the clinic's own decision. The batch keeps paying for its returning
  patients; with `--withdraw`, no release reads them. A label correction masks its row once, and
  `--correct-labels` sends an update whether or not a label differs.
- A row adds at most 1 to one cell of a label histogram, and a step has one row of each patient. A round is stored
  and charged in one transaction before it is sent.
- Continued pilots and the test for copied segments only process earlier releases.
- No seeded generator exists in `seller`, `audit` or `privacy`.

**Surfaces**

- The quote stream authenticates and admits each request, so revocation and suspension apply to the next one.
  It reads no cookie, so `Origin` does not matter. The body limit, the request timeout and the proxy apply as over HTTP.
- A profile arrives only over a connection that the node dials. A seller's certificate cannot serve TLS,
  and profiles never use the store's relay. Networks from the store need the exchange's signature over their key and hash.
- The fork server is a new interpreter, with the node's environment but none of its keys or connections. Workers
  use no global NumPy generator.
- The result cache's namespace is a task's own file, whose name is never reused. Keys cover the evidence,
  tariff and purchases that their values read. A reader verifies a private copy against a hash seeded by the key.

**Kernels.** With `NUMBA_BOUNDSCHECK=1` and a separate `NUMBA_CACHE_DIR`, the 385 tests in `tests/valuation` and
`tests/models` raised no `IndexError`. Neither did the new `test_extreme_shapes.py`: 1 to 259 features, 2 to 128 classes,
2 rows, a seller of one class, and 17 or 1,024 hidden units. Fewer rows and non-finite features are refused
before any kernel. Three of the 385 failed otherwise: one for a missing package, one on interval width (3.10 against 3, also
without the checks), and one on an MLP's baseline (1.06 points off against 1, only with the checks).

**Libraries.** The uses of Numba's cache, `ws_connect`, Uvicorn's WebSocket and PyMongo's transaction reset were
compared with the installed sources. The capped collection, quorum reads and commit retries were read, but not
against MongoDB's manual.

**Guides of 0.1.0.** Their tested code blocks all run. Two results differ, and the changelog has both: a buyer who has run the README's
purchase gets `already_purchased` in the buyer's guide, and a small append is buffered, so an open quote stays payable.

## Left

- After `erase --batch`, the gradient's divisor and the reported unit count still omit the returning patients, so
  steps are too long. Correcting that changes pilots. A batch migrated from 0.1.0 has no noisy record count, so its padding can still be short.
- `ledger verify` checks only the ledger, and not that a buyer's store has each payment's task.
- `_abort_transaction` calls PyMongo's private `_transaction.reset`, and PyMongo has no upper version bound.
- If an election rolls back the creation of the events collection, the next insertion creates it without a cap.
- A proxy that drops an upgrade without an HTTP response gets no fallback to HTTP.
- The documented misses against padded tables and crafted validation sets are losses under default settings.
  They need a new design, not another default; see [cheating](cheating.md) and [the reserve](reserve.md).
