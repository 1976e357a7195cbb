# Tracing every request

## Problem

An operator could not tell why a quote was slow. After two purchases and ten valuations, the nodes' logs had nine lines, and none was about a request.
Slow and failed requests must always be kept, and only its end shows that a request is one. So every request must be recorded, on the event loop that limits a node.

## Options

`python -m benchmarks.request_path.tracing_cost`: a request with 15 spans, three runs on one core of a busy machine.

| Option | Event loop's ms a request | Outcome |
| --- | --- | --- |
| OpenTelemetry's SDK for each span, with no processor | 0.275, 0.313, 0.301 | Rejected. It would need a buffer for tail sampling on top, and a span cannot have several parents, as a shared batch of the store does |
| **A tree of plain structs**, with its critical path, metrics, access log and file | 0.104, 0.099, 0.099; up to 0.114 if it is slow | Chosen. The SDK parses `traceparent` and exports the kept traces |

A `wide` quote cost 264 core-ms in release 0.5.0, so tracing takes 0.04% of it. For the cheapest quote that we can make, 5 ms in a node and its worker, it takes 2%.
Whole clusters with and without tracing differed by less than their noise, which was about 20% of the node's CPU time on that machine.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who keeps another node's spans? | Its reply carries them, so one node has the whole trace and decides once | Each node keeps its own: the fast part of a slow request would be lost, or need a second message |
| Where, without a collector? | The node's disk, and a look-up asks every node | The store: an overload would add writes, and an outage would lose the traces that explain it |
| The access log | A bounded file, written from a thread | Standard error: by default journald drops a service's lines beyond a rate, errors included |
| Who makes the ID? | The SDK, once for all attempts | Only the node: a timeout would have no ID |

Parallel spans overlap, so their durations mislead. Each span also has its share of the critical path, and those shares sum to the request's duration. They replace the two `*_stage_seconds` metrics.

## What failed

A payment's trace first ended with its response. The settlement's task had not started by then, so a paused clinic left no span, and the trace blamed a write of 30 ms. The request now holds its trace open before it starts that task.
