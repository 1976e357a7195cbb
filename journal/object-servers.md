# Three object servers without consensus

Uploads passed through the replicas, which wrote 11.1 bytes for each byte, and an outage of 20 s could cost a whole replica (prototype figures). Bulk data needed a store of its own, which starts with the replicas and loses nothing with one disk.

## Which server

These are prototype figures, for objects of 2 MiB on loopback.

| | SeaweedFS 4.18 | Garage 2.2.0, with fsync | Python directory servers |
| --- | --- | --- | --- |
| Servers' CPU for PUT, s/GB | 24 | 40 | 9; 11 with TLS |
| Bytes written a byte | 2.0 | 4.5 | 2.0 |
| Acknowledged, then unreadable | 8 of 37 after a kill | 16 of 400 with cancelled duplicate PUTs | 0 of 735 |

We bundle neither S3 server. Objects are immutable and their names are never reused, so servers need no order of writes, and so no leader.

## What the prototype lacked

| Problem | Options | Choice |
| --- | --- | --- |
| A server that missed a deletion, or has an old disk, returns a deleted key | Confirm a deletion only on all three, so one dead server blocks it; or tombstones | Tombstones, on all three and confirmed on two. Each read asks every responsive server for one, which costs two small requests |
| Tombstones accumulate | Expire them, which needs a limit on a returning disk's age; or keep them | Kept: an empty file for each deleted path. This is an inode each, so a file system with few inodes is the limit |
| Two servers say "absent", but one is empty and the third is down | A quorum of two; or all three | All three. So a name that was never written is "unavailable" during an outage, and callers take names from records |
| A wrapped key has no hash in its name, so damage would be a wrong answer | Put the hash in the record; or store a checksum | A checksum of name and content after the content |
| A crashed write leaves a key in a temporary file, which deletion misses | `O_TMPFILE`, which NFS and macOS lack; or a staging directory | One staging directory, whose files start with the object's name |
| Earlier configuration files name no object port | The database port plus 2, which collides for replicas on 27017, 27019 and 27021; discovery through MongoDB, which firewalls cannot follow; or plus 1,000 | Plus 1,000, unless a port is named |

At first only an exchange node repaired, from the records' names. But the fault harness, like an operator, replaces the next disk as soon as the database votes again, and the objects could then still have one copy. So each server now repairs after its start, from the union of the three listings, and reports `ready` afterwards. The harness waits for that before it injects the next fault of a replica. The nodes' repair remains for a server that was only cut off, or is gone.

A deletion that has reached two servers is not safe against two further faults at once: one of the two loses its disk, the other is unreachable, and the third has the key. Closing that gap would make a restarted server refuse reads until both peers answer, so one dead machine and one restart would stop the market. `delete_objects` returns whether all three have the tombstone instead, and the caller repeats it.

## Measurements

`benchmarks.objects.transfers` ran three servers, one client and eight callers on three cores, with TLS and fsync, while the machine's load average was about 70 on 32 cores. So the rates are lower bounds, and CPU time varies. Ranges are of three runs.

| Object | PUT: client; servers | GET: client; servers | Written | PUT; GET, MB/s |
| --- | --- | --- | --- | --- |
| 2 MiB | 2.4 to 2.5; 8.1 to 9.5 s/GB | 2.4 to 3.2; 2.6 to 3.1 s/GB | 2.00 bytes a byte | 129 to 180; 188 to 308 |
| 20 MiB | 1.7 to 1.9; 4.7 to 6.0 s/GB | 2.4 to 3.9; 1.8 to 5.4 s/GB | 2.00 bytes a byte | 226 to 282; 163 to 402 |
| 64 bytes | 0.9; 5.2 to 6.0 ms | 1.3 to 1.4; 2.3 to 2.4 ms | 8.4 to 9.2 KB | |

An earlier set of three runs had one with 11.4 s/GB for the servers' PUT of 2 MiB at 63 MB/s, and one with 2.04 bytes a byte at 20 MiB, where a slow write got a third copy.
"Written" is the servers' `write_bytes`, which omits the file system's journal. Today's path through MongoDB cost the replicas 20 s/GB (a prototype figure).

With one server paused, the longest PUT took 0.72 s and the longest GET 0.56 s, in one run. That GET first took 1.03 s: after its hedge, it waited again for the same server's tombstone. A read now skips that wait for a suspected server.
After the loss of a disk, 242 copies of 2 MiB were restored in 4.2 s.

## What failed, and what remains

- `aiohttp`'s `iter_chunks` never ended on an empty body, so an empty object hung the server. `iter_any` does end.
- A read's hedge does not know the object's size. Under load, reads of 20 MiB exceed 0.5 s, which probably explains their CPU range: a second server sends them too. Hedging on a stalled transfer would avoid it.
- SeaweedFS answers a GET of a directory with a body, and serializes writes of one name with retries of 2 s. The contract tests avoid both.
- The servers run on the standard event loop, because `uvloop` is no dependency of a replica. It was not measured.
- Power loss was not tested. A test checks the order of the fsyncs, and others kill all three processes under load. The tests' full disks are simulated.
