# The audit protocol

## Problem

A seller must be held to its size and its sketch without showing a record. The usual tool, a Merkle
tree with sampled openings, reveals every record that it opens.

## Options

These were compared before implementation. Their numbers are prototype figures.

| Option | Result |
| --- | --- |
| A commitment for each record, and a moment test on a sample | 256 samples miss a shift of 0.8 deviations in every class mean half of the time. Each audit also spends privacy or leaks its verdict |
| Merkle sum trees | One unsampled leaf can move the total anywhere |
| Sorting by a locality-sensitive key to expose copies | The seller knows the key, and a jitter of 0.05 deviations defeats it |
| Bulletproofs for each value, or a SNARK | Out of reach in Python for 128 million values (not run) |
| Column commitments, with proofs over all rows | About 60 µs a row, no sampling tolerance, free repeat audits. **Chosen** |

## Changes from the prototype

- **rho is in the header, from a published list.** The first version fixed the count noise and
  derived rho from the noisy size. That was wrong for the node, which must also lower rho for a second
  enrollment, a low ceiling or a patient with several images. The node now chooses.
- **Blinding factors come from one key.** Stored separately they are 4 MB at two million rows, and
  each possession audit would read them. The cost is that hiding is computational, as it already was
  with the operating system's generator.
- **The opening holds a hash of the table.** At two million rows a possession audit samples one
  column of 64 from each block, so it sees a single flipped value with probability 1/64. The hash
  makes an unmodified node notice at once. It proves nothing about a modified node.
- **Range responses are signed base-256 digits.** The prototype sent 12-byte integers. Digits are what
  the lookup table consumes and what a matrix product can combine, so none of the 131,072 responses
  becomes a Python integer on either side.
- **Spare blocks have no quotient columns.** They were committed as zeros and never used.
- **MessagePack replaces the handwritten manifest encoding.** Decoding re-encodes and compares, so a
  manifest has one valid form. The answer has one required field for each proof, which rules out the
  prototype's bug of accepting an answer with its proofs left out.
- **Each statement's sum is checked by itself.** Merging the three into the final batch would save
  a few milliseconds, but a failure would no longer name its cause, and the attack tests could pass
  for the wrong reason.

## What the tests taught

- A wraparound attack that is rejected shows little, because a clumsy attack is rejected too. The
  three wraparound tests therefore also disable the range proof's equation and require the same answer
  to be accepted.
- A test that zeroed row 1,200 and expected a failed possession audit passed the audit. That row was
  zero padding, so the table had not changed. The test now uses the last real spare row.
