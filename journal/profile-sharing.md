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
