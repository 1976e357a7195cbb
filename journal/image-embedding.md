# From image files to features

## Problem

Parties hold images and a label sheet, and the product started at features. Wrong preprocessing was listed without a message.

## Decisions

| Question | Choice | Alternatives, which were not built |
| --- | --- | --- |
| Storage of the encoder | 2 MiB documents keyed by their hash, listed in the schema. Replication, archive, restore and `ledger verify` cover them | One upload exceeds the 256 MiB body limit. `put_blob` and `get_blob` hold the whole file in a node's memory |
| Where the graph is checked | In the operator's SDK, in a worker of the exchange at publication, and in each party's SDK before it runs or saves the file | Only the SDKs, as at first: raw HTTP could publish for ever a file that every party refused. Only the exchange: a clinic would have to trust it |
| The encoder's hash in a table | A column, `encoder_id`. Earlier releases ignore names that end in `_id` | Parquet metadata is lost in CSV, and cannot describe a concatenation |
| Schema hash | Covers the files only if there are any | A new format version would change stored hashes. The cost: a clinic of 0.3.0 computes another hash for a schema with files |
| Parallelism | One single-threaded call for each core, on one session | Processes would each hold the weights |
| Checkpoint key | The file's SHA-256: 0.07 ms, or 2.5 ms at 12 megapixels | Size and time can stay equal when a file changes |

ONNX Runtime 1.32 uploads telemetry by default, on Linux too (its `Privacy.md`). The package sets `ORT_DISABLE_TELEMETRY` before the import.
That has no effect in a program that has already initialized the runtime.

## The probes' tolerance

Relative error of PyTorch pipelines against the exported ResNet-18, on three photographs and five blood cell images:

| Pipeline | Error |
| --- | --- |
| Pillow's bilinear resize | 0.04 to 0.18% |
| The same in bfloat16 | 1.3 to 2.7% |
| Resize in float, without rounding to 8 bits | 1.5 to 2.8% |
| Bicubic | 4.2 to 9.9% |
| No antialiasing | 4.8 to 34% |
| Nearest neighbor | 11 to 38% |
| Center crop, BGR, no normalization, or a rotation | 22 to 93% |

The first guess of 2% would refuse the second and third pipelines, so the limit is 4%. It was chosen on these figures, and checked on no other encoder.

## Speed

The target was 90% of the runtime's rate. Three runs of 3,000 JPEGs of 600 x 450 on two shared cores gave 84.2, 87.4 and 87.7% by wall time,
and 86.5, 89.3 and 86.7% by CPU time. That was a miss. Three later runs of 6,000 on four shared cores gave 84.7, 81.6 and 90.4% by wall time, and 88.1, 86.1 and 94.6% by CPU time.

An image takes 30.9 ms of CPU in the runtime, 2.5 ms to decode and 0.2 ms to read and hash, which bounds the share at 92%. Starting takes 1.8 s.
Of 2.3 ms of decoding in a later profile, 2.0 were inside Pillow's JPEG decoder, so the Python around it has little to give. Pillow's block cache and higher malloc thresholds changed nothing.

At 12 megapixels, decoding takes 100 ms and the runtime 74 ms. Decoding at a quarter of the size (`Image.draft`) moved the features by 0.8 to 2.2%.
It was not adopted: it would put preprocessing outside the graph, and change the pixel hashes.

### Batches and buffers

That profile ran the decoder alone, with warm caches. Between two calls of the encoder it is slower. These are single measurements on a busy EPYC, where two more runs of the old code gave 82 and 83% on three cores:

| Change | Before | After |
| --- | --- | --- |
| Each thread decodes up to eight small images, and then embeds them: CPU outside the runtime, for each image | 2.8 ms | 2.1 ms |
| No garbage collection at exit | 0.6 s | 0.2 s |
| Pillow keeps its blocks: decoding 12 megapixels | 113 ms | 92 ms |
| And the pixels are copied in strips | 92 ms | 74 ms |
| Feeding the decoder the whole file at once (not kept) | 1.6 ms | 1.7 ms |

Starting and ending still take 2.6 s on one core, of which 0.7 to 0.9 s import `ml_dtypes` for `onnx`. So a run of under a minute can miss the target.

### Throughput of the command

`python -m benchmarks.images.throughput encoder.onnx` alternates the whole command with ONNX Runtime on pixels that are already decoded. Rates are images a second.

| JPEGs | Cores | Images a core | Runtime | Command | Share by wall time, % | By CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| 600 x 450 | One, unshared | 2,000 | 41, 39, 39 | 37, 35, 38 | 91, 91, 95 | 91, 91, 95 |
| | The same, for five minutes | 12,000 | 41 | 39 | 95 | 94 |
| | Two, shared | 2,000 | 81 | 71 | 87 | 92 |
| | Three, of which two were shared | 2,000 | 46, 96, 112 | 62, 84, 105 | 136, 88, 94 | 90, 92, 98 |
| 12 megapixels | One, unshared | 150 | 13, 16, 15 | 6.8, 6.6, 6.9 | 51, 41, 45 | 51, 41, 45 |

Other work makes the wall times on shared cores unreliable. Before these changes, 12 megapixels gave 28 to 30% on two cores.
Many cores were not tried. There, the Python work that holds the interpreter's lock may limit the rate, above all for large images.

## Runs

- The tutorial on HAM10000, as its 28-pixel DermaMNIST copy, took 223 s on two cores with one node on SQLite. All four sites were listed, with 1,500, 2,006,
  2,686 and 214 records and 5, 4, 1 and 1 classes. Three were sold at the reserve of 70.00 for a priced gain of 0.3 points, and the model scored 90 new images.
  No true gain was computed, because the source is sealed.
- Its first attempt stopped at `add`: that copy has two pairs of equal images under different IDs at one site. The tutorial now links them.
  `embed` does not drop them, because an erasure by the dropped ID would then find nothing.
- An encoder padded to 350 MB, with three replicas, two nodes and the archiver on two cores: published in 22 s and downloaded in 6 s. After the replicas
  were deleted, the archive was restored to SQLite in 4 s, and the download was identical.
- Of 65 variants of a label sheet, 58 gave the expected records, and none was misread. Six were refused: a NUL byte, no rows, an empty file, and a row
  of totals, units or Markdown. One failed in the test's own printing, under an ASCII locale.

## Open

- The chunks of a publication that fails and is repeated with another file stay in the store.
- DICOM with several frames is refused. JPEG Lossless and JPEG-LS need a plugin, and were not run. DICOM was tested only on generated files.
- Labels are checked against the schema by `add` and `create_task`, not before embedding.
- The console does not offer the encoder, and `lattice cluster up` publishes none.
