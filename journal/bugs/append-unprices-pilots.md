# An append removed a clinic's pilots from its price, but not from the model

**Found by.** An independent model tester of request histories. Release 0.2.0 has it too.

**Symptom.** An honest clinic appended 35,000 records of 2 classes to 70,000 of 12. Until the next pilots had ended, a
quote cost 6,000 cents instead of 162,000, and delivered the same model of 29 points.

**Cause.** The check for borrowed pilots compared a pilot's predicted class shares with those of all listed segments,
although it had trained on the first. A flagged pilot left the price and the reserve, but stayed in the delivered model.

**Fix.** A pilot is compared with the segments that it trained on. Flagged pilots leave the fusion itself, so price and
delivery read one model. The line names none of them, so the buyer owns none and gets no training job. The same quote now
costs 163,000 cents.

**Test.** `tests/exchange/market/test_unpriced_evidence.py`.

**Cost.** The buyer of an honest seller that is flagged by chance gets the sketch's model, which is what it pays for.
The test market's share errors are at most 0.014 in 36 draws, against the limit of 0.15.
