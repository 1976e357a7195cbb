# The seller's node

Figures are single runs on a shared 32-core AMD EPYC machine with a load average of 25 to 95, so times
are upper bounds. Memory does not depend on the load.

## Problem

400 nodes must fit one machine beside the exchange, and 4,000 must fit a few. A prototype node that
imported NumPy, OpenDP, structlog and typer idled at 66 MiB resident and 36 MiB private before it held
any data (prototype figures). A node must also never put a record in a log or a traceback, including
one written by a library.

## One process or two

| Design | Resident / private MiB after imports | Import CPU |
| --- | --- | --- |
| Connection and record code in one process | 66 / 35 | 0.49 s |
| Connection only, with a worker subprocess on demand | 38 / 21 | 0.30 s |

We chose the second. The larger gain is not in the table: an enrollment peaks at 413 MiB and a pilot
maps the whole table, and a process that exits returns all of it. It also makes the leak rule
structural, because the process with the socket and the log has no record to leak. The cost is a
worker start on the first request after 10 idle seconds. Enrollment has its own worker, so that an
audit of the listed commitment does not wait minutes behind a proof.

`multiprocessing` was not used, because its spawn method keeps a resource tracker process for each
node.

## Storing the table once

The first plan kept the ingested rows and the shuffled, committed table: twice the disk, and two copies
to erase. A commitment now stores a permutation, 4 bytes a row, and the prover gathers through it. A
possession proof over 2,000,000 rows, which hashes the whole table first, takes 0.29 s, so the random
access did not matter.

Fingerprints hash the original float32 features. Hashing the quantized row would have saved 8 bytes a
row, but its rounding depends on the BLAS kernel, and an erasure that misses one record in thousands is
a wrong result.

## Commands and the running node

The command line writes to the node's SQLite database, and the node checks policy there on each
request. The first version woke the node through a named pipe in the data directory. That breaks
`shutil.copytree` and hangs any tool that reads every file, which is what backups do. The node now
compares SQLite's `data_version` at each heartbeat, which costs at most one interval of delay.

The first version also enrolled by itself after `add` and `erase`. Each enrollment takes about half of
the remaining sketch budget, so three erasures in a row would have left an eighth of it. `commit` is
now a separate step.

## Keepalive

The library's ping timeout (10 s, after a 10 s interval) was wrong twice. Leaving a frozen gateway took
longer than the 20 s audit deadline. On a slow, lossy link the ping waited behind the enrollment answer,
timed out, and restarted the upload for ever. The node now aborts after 6 to 8 s without any received
byte, and the gateway sends pongs while an upload arrives.

An idle node uses 0.14% of a core with one heartbeat a second and a ping every two. That is 0.6 cores
for 400 nodes. [privacy-review.md](privacy-review.md#cpu-time-of-sellers) has the later reduction.

## The log of sent messages

Each message is recorded before it is sent, with binary fields as a size and a digest. Keeping the bytes
(`keep_sent_messages`) lets an outside auditor inspect every release. It is off by default because a
training update is 37 KB at 64 dimensions and 128 hidden units, and a session may have hundreds of
rounds.
