# One build of each profile

## Problem

Every node fetched every seller's evidence and built its profile, three times as the pilots ended. A reissue changes no
evidence, yet it rebuilt the profile and two blocks on every node, and invalidated every cached result about that seller.

## Options

Only the chosen one was built.

| Option | Outcome |
| --- | --- |
| Profiles in the store, read from secondaries | Rejected: 2.6 GB of recomputable data through the ledger's oplog for each release, and from two machines for each new node |
| One leased builder for the whole market | Rejected: every change would wait for a lease after its loss |
| Fetch a profile when a quote first needs it | Rejected: a search learns which profiles it needs inside the worker |
| **The seller's rendezvous owner builds, and the others fetch from it** | Chosen. After 1 s, or 10 s in bulk, a node builds its own |

A file is named by a hash of its inputs, not of its bytes: processors round differently, and a node must know the name
before anyone has built it. The inputs leave out the commitment ID, so a reissue runs no job, and `QuoteService` adds
the listed commitment to each line. Only nodes with the same code and a complete cache own sellers, so a node that joins
fetches everything and builds nothing.

With 100 nodes and a new table every 2 s, building took 0.01 cores in all. Each node still rewrites at most two blocks and
tests the table for copies: 120 ms a change at 20,000 small sellers.

## An empty node

One run with 1,000 profiles of 830 KB, on 8 cores: 7.5 s until the workers ran, 4.9 s of fetching, 1.2 s for the blocks
and the test for copies. That test is quadratic, so 4,000 sellers would have taken over 35 s. Fetching now overlaps the
workers' start and needs no worker job, and the test runs on all workers. These were not timed separately.

## Mapped profiles

A worker kept 512 profiles mapped, which covers 400 sellers but not 4,000. It now keeps 4,096, or half of its descriptor
limit. CPU milliseconds a quote for eight logistic tasks, alternately with the same requests, on a busy machine:

| 400 sellers | 4,000; 512 mapped | 4,000; all mapped |
| --- | --- | --- |
| 22.8; 27.2 | 35.4; 30.9; 31.5; 34.4 | 33.8; 33.6; 28.1; 23.2 |

The gain is within the noise until most profiles are mapped. The rest of the difference is the fit for each new pair of
task and seller; work on the list of all sellers takes about 1 ms.
