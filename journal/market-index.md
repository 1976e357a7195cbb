# An index of all sellers, and profiles on demand

## Problem

Every node held every profile (1.6 MB at 768 features) and blocks of 285 KB a seller, and tested every change for copies itself.
At 400 wide sellers that was 754 MB, a restart took 19 s and an empty node 39 s. The copy test was quadratic. By proportion, 4,000
sellers would take 7.5 GB; the old code was not run at that size.

Figures are single runs of `benchmarks.load.market_size` on four cores of a machine at a load average of 60 to 110.
"Before" is the parent of `22a6faae`.

| 400 sellers, two nodes | Before | After |
| --- | ---: | ---: |
| Index; profiles, MB | 114; 640 | 35; 519 |
| Workers' CPU seconds until all are offered | 124 | 75 |
| Restart; empty start, s | 18.9; 39.2 | 5.4; 5.2 |
| p99 of named quotes: logistic; MLP, s | 0.26; 0.33 | 0.30; 0.32 |

Of the 5 s, most is the start of the process and its workers. At 4,000 sellers on three nodes, a restart took 7.3 s, an empty start 6.4 s, and a ranking 2.0 to 2.7 s.

## The screen for copies

**Wrong guess: the blocks already had what the test needs.** The screen on pooled covariances passed 73,202 of 79,800 wide
pairs, so each change read nearly every seller's 264 KB of weighted covariances. That was 98% of the test's time.

In one typical seller, privacy noise was 8 to 2,300 times a class's sampling variance. A copy shows only as a weak correlation of
all 8,256 entries, with a median precision of 39. So no projection or subset keeps the test's power, but coarse entries do.

| Share of independent pairs that pass the covariances' screen | 4 bits (33 KB) | 8 bits (66 KB, kept) |
| --- | ---: | ---: |
| 200 wide sellers; 30 sites of each of three narrow families | 0 | 0 |
| One wide site, 20,000 rows; 100,000 rows | 0; 1.0 | 0; 0 |
| One narrow site: `dermatology`; `teacher`; `histogram` | 1.0; 0.8; 0 | 0; 0; 0 |

Four bits were built first. They fail where a site differs from the reference set by much more than its noise, as large tables do.
The screen adds six deviations of the quantization error, and a test checks that it keeps every match of the exact test.

Sharding the covariances among the owners was not built: every change would wait for the slowest node.

## Ordering the tests

| Option | Outcome |
| --- | --- |
| A numbered log of tables in the store | Rejected on paper: nodes compete for its next number, and it needs compaction |
| Results only in the nodes' caches | Rejected: after a restore, catalogue versions repeat, and a file would claim tables that it never saw |
| One test for each table, kept across reissues | Wrong: a table can be replaced and listed again, while a copy is tested against the other |
| **A test names the catalogue version that it saw** | Chosen. It must be at least the listing's own sequence |

A reissue is compared only with the listings since the last test, so it often runs no job. A test also names the sellers whose build had
crashed, and is repeated once they have an entry. The store holds one entry and one test for each seller, so nothing needs a purge.
Writes are unconditional and may be lost, because a reader checks the inputs.

## Fetching profiles

A search learns inside the worker which profiles it needs. A worker that waited for them could deadlock with their builds. So the job returns
the missing IDs, and runs again from its cached results. A search now prices at most 384 sellers beyond its first page.

| 400 sellers, uniformly drawn for named quotes | Builds among the misses | p99: logistic; MLP, s |
| --- | ---: | --- |
| Two nodes with room for 58% each, least recently used | 49% | 1.34; 1.41 |
| Three nodes with 41% each, and an owner pins its share | 0 | 0.37; 0.46 |

**Wrong guess: an owner's share stays in a plain LRU cache.** In a small cluster, other nodes' profiles evict it.
A fetch costs 9 to 12 ms of the two nodes' CPU together, after subtracting an estimate of their other work.

With a fixed timeout, a busy owner made the others repeat its builds: 4,722 for 4,000 sellers. An owner now answers "pending" after 0.5 s, and
fewer entries are requested at once. The two nodes that we read then built 1,326 and 1,344, against a share of 1,333.

On 320 cores with 4,000 wide sellers and the default cache, about 5 fetches a quote saturated the nodes' main processes. Eviction by frequency would gain little.
In a model with Zipf mixes, one uniform shortlist of 52 for every 40 quotes and room for 1,400 profiles, a quote had 2.19 misses with LRU, and 2.03 and 2.00 with use counts of up to
3 and 15. The model explains under half of the real misses. A search's hits inside a worker do not call `mark_used`, which may explain more. Untried: a default cache that
holds the whole market if the disk has room, and workers that report their hits.

## Shortlists in a large market

`benchmarks.load.shortlist`, 12 tasks. Evidence takes 5 s a seller to simulate, so the large market has **2,400** sellers and not 4,000. The small ones are
three parts of it. The square root was fixed after a look at these tasks' leader losses. A regret is behind the best of four methods.

| Points | 400 | 2,400, fixed rounds | 2,400, rounds and leaders times the square root (kept) |
| --- | ---: | ---: | ---: |
| Screened sellers | 30.5 | 32.5 | 51.5 |
| Loss of the 8 leaders; of the best | 0.09; 0.03 | 0.16; 0.10 | 0.09; 0.06 |
| The search's regret: offered; deliverable | 0.14; 0.24 | 0.13; 0.38 | 0.08; 0.15 |
| The same after screening every seller | 0.44; 0.23 | 0.37; 0.45 | 0.58; 0.16 |

The factor stops at 4, or 6,400 sellers. Without it, a ranking of 4,000 took 1.6 to 2.0 s and a search 0.16 to 0.24 s, against 2.0 to 2.7 and 0.33 to 0.46 s, in one run each.
The short embedding's distances were within 3% of the exact ones, and 98% of them within 2.1%.

**The only holder of a class** was dropped by the search's shortlist of 8, even among 21 sellers. With it, the offered accuracy gain of one test market rose
from 10.4 to 13.3 points. In 1 of 6 such tasks the holder was shortlisted but not sold, and the deliverable gain fell by 0.7.

## What is left

- A refit of the prior rebuilds every profile, about 10 core-minutes at 4,000, and new listings wait for it. A withdrawal by one of the first 128 sellers causes one.
  The pinned profiles are still the old ones then, so an owner can build a new one twice.
- In the second run at 4,000, nodes still built profiles after all sellers were offered, and a ranking then took 4.1 s. We suspect
  that the pins of an early, small snapshot displaced the owners' new profiles, but did not confirm it. The first run had no such build, and a p99 of 0.50 and 0.58 s instead of 0.78.
- A new seller's profile is built three times: with its sketch, and after each pilot.
- A pair that passes the screen costs two builds. A benchmark whose repeated sellers shared their noise had thousands of such pairs, and did not finish in minutes.
- The remaining 1.29 MB are all read by estimates. Embeddings in 16 bits would save 10%. They were [shrunk later](profile-size.md).
- A ranking uses a quarter of the workers even on an idle node. Its features take 0.86 core-seconds at 4,000, in independent jobs.
- A seller that receives the schema leaves about 0.5 MB of buffers in the node until it reconnects.
