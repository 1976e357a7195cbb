# An invisible character made a new patient

**Found by** an independent model tester of the input readers.

**How it showed.** A later export had a known patient ID with a zero-width space, or as `="ID"`. `add` stored a second patient, and `erase --patient`
left those records without naming them.

**Cause.** Similar IDs were found by the normal form of labels, which keeps format characters and wrappers.

**Fix.** The normalized hash is that of the visible text: without control and format characters, fillers, variation selectors and a spreadsheet's
quotes. The exact hash is unchanged, so the ID is refused until the clinic decides. Changing the form for every ID was rejected, because an entry from
an early format is known only by its normalized hash. An ID that the index has in the former form keeps it.

The node has only hashes, so it cannot convert an ID that an earlier release stored. `erase --patient` therefore also hashes 38 usual variants of each
named ID in the former way, and lists their records as similar. `add` and `correct-records` hash those variants of each new patient, and refuse one
that is stored.

**Test.** `tests/seller/records/test_similar_ids.py`, the first four tests.

**Cost.** No format change. The variants take 56 microseconds for each new patient of a clinic that has others. An ID that an earlier release
stored with an invisible character in its middle is not found.
