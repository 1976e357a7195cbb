# Archive repair, repurchases and unsent seeds

Three known issues. The rejected options were judged on paper, and no cost was measured.

## A damaged archive

The archiver never read an object again. It now scrubs the last state in a background task, in random order because it keeps no cursor.
Damage that the scrub, a merge or a comparison meets makes the next capture of that store a base, which replaces its runs.
A damaged commit needs no scan, because a running archiver has the tail's rows in memory.

Deduplication had the same fault: it trusted any object that existed. It now compares the content, which costs a read instead of a `HEAD`.

| Option | Why not |
| --- | --- |
| Overwrite the damaged object | A bucket may be locked. A numbered copy keeps the archive append-only |
| Only list or `HEAD` the objects | It misses changed bytes |
| Rewrite only the damaged page's key range | Faster for a large store, but a second mechanism: a lost index needs the base anyway |
| A periodic base | It copies the whole store without need, and would reuse damaged values |

A base keeps the archive's intact copy of a row that the store has damaged. It needs an unbroken change log or a readable history,
so an empty store cannot replace a damaged archive.

## A receipt that is imported after a repurchase

A line raises its seller's credit from the quoted value by its amount. At its release, a seller now keeps only what the released payments
lack of the highest such credit. Without an import that is the whole amount. The refund comes from pending funds, so no withdrawal can block it.

| Option | Why not |
| --- | --- |
| Infer the repurchases from journal sequences | A receipt does not show where the histories diverge. So it signs its credits |
| Refund the repurchase | Its sellers may have withdrawn it |
| Decide at the import | A repurchase that is still held can settle, be voided or be refunded |
| Refund the current credit less the quoted one | It underpays if two lost payments are imported in reverse order. Hence `proven_credits` |
| Price the repurchase again | It needs subset prices that its quote never computed |

The rule is by seller. For a lost purchase of A for 100 and a repurchase of A and B for 60 each, the buyer pays 160, as if it had bought
the mix first. The original order would have cost 120. The other 40 are credit with B.

The import still holds the whole price first, because the journal's entries must match the receipt's lines.

## A seed that was never sent

A gateway looked for stored seeds only at a greeting, so one that a former gateway stored later expired unsent. The test stores such a seed directly;
the partition that [first showed it](history-check-0.4.md#findings) was not repeated. Each gateway now lists the stored seeds every 2 s.
Deleting the seed of a closed connection would miss a write with an unknown outcome, a crash and a half-open connection.

A seller that changes gateways between the commit of an already expired seed and its answer is still omitted until that answer.
