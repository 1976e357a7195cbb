# A seller's change touches only that seller

## Problem

Prototype figures on 0.5.0, with 12 sellers of 100 classes: erasing one record rebuilt a profile in 36 CPU seconds. One retirement rebuilt all, and kept a seller that only reissued out of quotes for 165 s.
A profile's ID hashed the segment versions and the prior, a withdrawal changed the prior at once, and the index was published only when all builds had ended.

## Changes

| Change | Its own gain |
| --- | --- |
| The ID hashes the released statistics: credited segments, size, erased counts and stored counts | An erasure below the erased counts' threshold builds nothing. That is exact, since the build reads nothing else |
| Entries load in the background, and each is published when it is ready | A reissue, a small erasure, a new pilot or a delivery waits for no other seller's build |
| A refit fills a standby index, and one record in the store switches all nodes | No quote waits for it, and a node that restarts during it finds the current entries |
| The refit after a withdrawal starts ten minutes later | Withdrawals share a refit. A change of schema, in which every seller leaves, caused one for each of 128 |
| The test for copies uses the reference set as its prior | A refit repeats no test, and a candidate pair costs two fingerprints instead of two profiles |
| A node waits 15 s instead of 3 s for a busy owner | A slow build is no longer repeated on every node |

On local clusters of one node, with 32 features, on an overloaded machine:

| Case | Result |
| --- | --- |
| One of 8 sellers of 48 classes retires, and another reissues | That one is quotable 1.7 s after its command starts, and no profile is built |
| One of 2 sellers of 100 classes erases a record, three times | No build, and the other stays quotable. It is quotable 0.2 to 0.3 s after its new commitment is listed. With the clinic's proof, it is out of quotes for 3.7, 1.5 and 2.6 s |

## Rejected on paper

- **No market prior.** It is worth [over a point](estimator.md) on wide features, and the estimator is calibrated with it.
- **Moving each seller to the new prior when its profile is ready.** It needs no second index, but nodes would give different prices for the whole refit, and a starting node could not load the old entries.
- **Publishing new tables in any order.** A copy with a quick build would be sold until its original's had ended. New tables therefore keep the catalogue's order. A separate index for the copy test would lift that, with a second kind of block, entry and request.

## What the partial index changed in the copy test

A test used to have seen every listing up to its catalogue version. It now records, for each seller that was held back, from which listing on it did not.
Only a skipped table that was listed *earlier* makes a test insufficient: the later table's own test covers the other case. With the former rule, every arriving entry would have invalidated all tests since its listing.

## What is left

- Nodes differ between the first one's switch and the last one's, as they did before. That is the time to fetch entries that are already built.
- A new table that cannot be read from the store delays later new tables.
- Every node still loads each changed entry, and a refit needs room for two sets of profiles.
