# An erased batch of under a fifth of the rows was still quoted

**Found by.** An independent model tester of the estimates.

**Symptom.** A clinic erased a mislabelled batch: 19% of its rows, but 54% of two classes. The quote was 9.6 points
(8.3 to 10.8) for a true 13.7, and cost 15,000 cents against 21,000 without that batch.

**Cause.** The erased share was taken over all rows. It stayed below `MAX_ERASED_SHARE`, so the pilots that trained on the
batch remained evidence.

**Fix.** A commitment's log entry now has its segments' class sizes, and a pilot is also outdated once a class has lost
over a third of its rows and over 250. The second bound is above the noise of an erased count. A wholly erased class does not
count, because profiles already ignore it. An older entry has no class sizes, until the clinic's next update or `reissue`.

**Test.** `tests/exchange/market/test_class_erasure.py`, `test_erasing_much_of_one_class_is_a_large_erasure`.

**Cost.** Such an erasure costs one generation of pilots. The log entry has one more field.
