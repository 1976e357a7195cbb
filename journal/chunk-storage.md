# Taking tasks' rows off the replicas

## Problem

The wide workload uploads about 16 MB for every 40 quotes: 55 MB/s at 500,000 quotes an hour. All of it passed through one primary, its oplog,
two secondaries and the archiver, in line with payments. With 400 sellers at 247,000 an hour the replicas used 2.4 to 4 cores, the store
became unavailable, and throughput halved. Under 1% of those tasks are ever sold.

## Options

| Where unsold chunks go | Bandwidth grows with | Verdict |
| --- | --- | --- |
| The ledger's store, paced | Nothing | Measured. Kept within a budget, as the fallback, and for sold tasks |
| `buyer_stores` | Further replica sets | Not measured: it runs the same code, so only the location of the cost changes. One archiver still copies every byte |
| Files beside the replicas | Further replica sets | On paper. Two of three disks take every byte, and their `fsync` competes with the ledger's journal |
| An object store | The bucket | On paper. A market without one gains nothing, nodes would need its credentials, and a local directory in its place would be a single copy |
| **Files on two exchange nodes** | Nodes | Chosen for the excess. The receiving node is one holder, so a chunk crosses the network once more |

`python -m benchmarks.load.upload_storage`: 55 MB/s offered, three nodes, three replicas and the archiver on four cores of a machine at a load of 50 to 150.
The first and the third row alternated, at 10 s a run. The second ran afterwards, at 8 s. No run was held for minutes, because the store's runs filled 5 GB in 10 s.

| | Stored, MB/s | Replicas, cores | Archiver | Nodes | Deposit: median, s | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Store, two writes a node at a time | 45, 46, 54 | 2.1, 1.8, 1.8 | 0.24-0.33 | 0.6-0.8 | 0.39, 0.93, 0.29 | 7.3, 6.6, 0.7 |
| That, waiting for the archiver's backlog | 51, 43, 39 | 1.6, 1.8, 1.8 | 0.28-0.33 | 0.6-0.7 | 0.35, 0.55, 1.68 | 0.9, 1.6, 1.8 |
| **Nodes' disks** | 54, 54, 55 | 0.6, 0.8, 0.8 | 0.11-0.13 | 0.9-1.3 | 0.14, 0.13, 0.15 | 0.32, 0.30, 0.30 |
| The default budget: two runs of 20 s, with 27% of the bytes in the store | 54, 55 | 1.2, 1.2 | 0.18-0.19 | 1.0-1.1 | 0.17, 0.17 | 0.58, 0.54 |
| Idle | 0 | 0.5-0.6 | 0.10-0.13 | 0.2 | 0.10 | 0.17-0.40 |

An upload of 16 MB took 0.34 to 0.39 s at the median on the nodes, against 0.45 to 1.5 s. Wrong guess: fewer concurrent writes would protect deposits.
They wait for the archiver, which falls behind even when the replicas keep up.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Which chunks leave the store? | Those beyond a budget of 256 MiB and 2 MiB a second. Holders copy them to the store with what is left | All unsold ones, as first built. An ordinary market's tasks were then missing from backups, and lost with all nodes' disks, which 0.3.0 survived |
| How do nodes share that budget? | One document with the time at which it is full. An empty budget costs no writes | An equal share for each node: with 40 nodes, no task would fit |
| Which nodes hold chunks? | Those that the operator gives a `failure_domain` | Inferring it from the host name. Earlier guides promised that a node's disk is only a cache, and a host name does not show a site |
| Who repairs? | Each holder, for its own files | One leaseholder that scans all locations: its work grows with the market |
| Where does a repair go without a second domain? | Nowhere, and a gauge shows it | The store, as first built. One of two nodes being off for ten minutes would copy every unsold task to the ledger's disks |
| When is a file deleted? | After its own last known expiry, and only if the store no longer needs it | A short delay after its location is gone. Nodes that start on an empty or restored store would then delete everything |
| What does a repeated upload trust? | The holders' answers | The location alone, which would confirm a task whose disks are both lost |
| How do sold rows reach the archive? | The sale copies them to the store. An offline command makes the location permanent, and the holders copy them later | An archiver that fetches from nodes: a restore would need running nodes |
| Transport | A second WebSocket to the gateway port | A port with blocking sockets in threads: another setting and firewall rule |

## Sales behind the archiver's backlog

On 11 machines at 85% load, `settle_quote` took 8 s at the median, against 1.0 to 1.5 s idle. A sale's chunks waited in `wait_for_capacity` like uploads,
for as long as the archive's lag was 1.3 to 5 s. An archiver whose passes take over 1.3 s never leaves that range. Now a sale of up to 16 chunks has its own
write slots and does not wait. Only those slots limit the rate of such sales.

Three replicas, two nodes and three sellers ran on four cores of a busy machine, with no store budget. Each sale had a new task of 16 MB and 256 features.
A sleep was added to each pass of the archiver, and old and new alternated on one cluster.

| Added to a pass, s | Old `settle_quote`, s | New |
| --- | --- | --- |
| 0.6 | 1.75, 2.45, 2.42 | 2.35, 2.46, 2.39 |
| 1.0 | 3.27, 3.38, 3.41 | 3.23, 2.26, 2.21 |
| 1.4 | Still held at the timeout of 15 s | 3.25 |

Load alone did not reproduce the 8 s. With six loops of quotes and tasks, 32 MB/s of offered uploads and the default budget, the old code took 2.0 to 2.4 s: 0.9 to 1.1 for the
possession audit, and 0.5 to 0.9 to retain the task. The 11 machines' archive lag is not known, so this cause is not confirmed there.
Wrong guess: the upload budget. A sale never charges it.

## What remains

- Two copies are 6.6 GB a minute at 55 MB/s. Erasure coding would need three domains or more. Buyers cannot delete a task before it expires:
  tasks share chunks without reference counts, and a signed quote must stay payable.
- A task whose holders are both lost is restored only by an upload with the same `dtype`, because other bytes have other hashes.
- A node that is cut from all other nodes cannot prepare or sell a task of which it holds no copy. It answers `unavailable`, and the SDK moves on.
- The runs shared one disk and one machine, so the growth with nodes follows from the design, and was not measured.

## The cost of each destination

`python -m benchmarks.load.upload_storage DIRECTORY` offers 55 MB/s of chunks, which is 3.5 tasks of 768 features a second, to three nodes and
three replicas. These are three runs of about 10 s each, on four cores of a busy machine with one disk.

| Chunks go to | Stored, MB/s | Replicas, cores | Nodes, cores | Slowest deposit, s | Copies on disk |
| --- | --- | --- | --- | --- | --- |
| Nowhere (idle) | 0 | 0.5 to 0.6 | 0.2 | 0.2 to 0.4 | |
| The store | 39 to 51 | 1.6 to 1.8 | 0.6 to 0.7 | 0.9 to 1.8 | 4, and the replicas' logs |
| The nodes' disks | 54 to 55 | 0.6 to 0.8 | 0.9 to 1.3 | 0.3 | 2 |
| The default: both. Two runs of 20 s, which include the budget's first 256 MiB | 54 to 55 | 1.2 | 1.0 to 1.1 | 0.6 | |
