# Review of the packed profiles, the caches and the kernels

A reviewer who wrote none of this code tried to break [the smaller profiles](profile-size.md), [the faster simulations](simulation-cost.md), [the register tiles](register-tiles.md),
the standbys and the SDK's queue. Each cluster had two nodes and the embedded store, and each trial ran once. None gave a wrong answer.

| Trial | Result |
| --- | --- |
| Feature scales of 1e-6, 1e6 and both mixed; constant columns; 8 to 2,048 features; 2 to 300 classes | Fast and simulated quotes of both model kinds were equal in every field after both nodes were killed. Seven delivered models scored within 0.3 points of their quotes |
| Simulations of label groups, class weights, optimized weighting, boosted trees and a deeper MLP; 12 quotes repeated in random order, three at a time | Equal |
| Overwriting, truncating and deleting the running nodes' profiles, simulation files, blocks, tasks, and then all of `cache/` | All 45 quotes were served and equal. A round of three took up to 19 s while damaged files were replaced |
| An append of wrong labels, and an erasure of most of a class | All 12 quotes changed, and equalled those of nodes whose caches were deleted |
| 100 sellers with room for 4 profiles, through restarts and the loss of either node | Rankings, searches and mixes were equal |
| Another buyer's task, and an expired one, on the owner and on the standby | `not_found` |
| Bursts of 5,000 and 15,000 quotes from one client | All were served, in 13 and 39 s |
| Logits of 576 shapes, with 1 to 2,048 inputs, 0 to 1,024 hidden units and 1 to 257 rows, with AVX-512 and AVX2 | Within 4e-6 of float64, relative to the largest logit |
| MLP training on six odd shapes | Both instruction sets gave the same accuracies. Those of three shapes with over 200 rows and 16 units were within 2 points of scikit-learn's. The others were not comparable |

Receipts were only read: no route shows one to a seller, and an import changes a key's spending by the payment's difference, so a repeat adds nothing.

## Findings

- **An idle cache never shrank.** A cache checked the free space only on its own writes, so uploads could fill the disk beside 6 GiB of old simulation files. A write to any cache now shrinks all.
- **A ranking had 2,793 of 4,000 sellers after a restart.** The benchmark did not print the omitted ones. With 2,000 sellers, a ranking about 12 s after the node's stop omitted 303 as `presence_unconfirmed`,
  and none 3.5 s later. In every ranking, the two lists had all 2,000. That time is the end of the period in which a stopped gateway's sellers stay offered, so these had presumably not reconnected yet.
- The manual omitted the simulations' disk space, and that a receipt names API keys.

## Left as it is

- Once a client's oldest quote has waited for twice `retry_seconds`, new ones are refused until the queue is shorter, even if it is nearly done. This follows from the code, and was not run.
- Not tried: a disk that is really full, the eviction of 4 GiB of simulation files, and stored counts.
