# An invisible character made a new patient

**Found by** an independent model tester of the input readers.

**How it showed.** A later export had a known patient ID with a zero-width space, or as `="ID"`. `add` stored a second patient, and `erase --patient`
left those records without naming them.

**Cause.** Similar IDs were found by the normal form of labels, which keeps format characters and wrappers.

**Fix.** The normalized hash is that of the visible text: without control and format characters, fillers, variation selectors and a spreadsheet's
quotes. The exact hash is unchanged, so the ID is refused until the clinic decides. Changing the form for every ID was rejected, because an entry from
an early format is known only by its normalized hash. An ID that the index has in the former form keeps it.

The node has only hashes, so it cannot convert an ID that an earlier release stored. `erase --patient` therefore also hashes usual variants of each
named ID in the former way: 38 with a wrapper or a mark at its ends, and one of 11 marks at each inner position, and lists their records as similar. `add` and `correct-records` hash those variants of each new patient, and refuse one
that is stored.

**Test.** `tests/seller/records/test_similar_ids.py`, the first four tests and
`test_plain_id_resembles_an_invisibly_different_one_of_an_earlier_release`.

**Cost.** No format change. The variants take 122 microseconds for each new patient ID of 8 characters, and 464 for a UUID, in a clinic that has others. An ID that an earlier release
stored with several invisible characters inside it, or a rarer one, is not found by `add`: a keyed hash cannot be inverted, and the variants grow exponentially. `erase --patient` has few IDs, so it
also hashes any one invisible character and two usual ones, which must be equal in an ID of over 16 characters. That took 17 ms for an ID of 8 characters.
