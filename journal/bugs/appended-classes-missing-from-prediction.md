# A quote predicted no gain from appended classes

**Found by.** An independent model tester of the purchases' fixes. Release 0.2.0 has it too.

**Symptom.** A clinic with 60,000 records of 6 classes appended 60,000 of 6 others. Until the next pilots had ended, a
quote predicted 0.1 points (-1.4 to 1.7) for an MLP and -2.6 for logistic regression, and sold nothing. Afterwards it
predicted 33.3 and 13.2.

**Cause.** The teachers took up to 90% of their logits from pilots that had never seen the appended classes, and so
rarely predicted one. A pilot on 2,000 of 42,000 rows likewise cost a logistic prediction 3 to 4 points.

**What failed.** Ignoring these pilots predicts 9 points for a true 30 and sells nothing, even if the append adds 1 class
to 11. Requiring a quarter of a class's rows instead of a tenth discards accurate pilots: 9 instead of 34 for a true 34.

**Fix.** In a teacher, a pilot only separates the classes of which it trained on a tenth of the listed rows. The
sketch's model decides the rest. A sketch cannot show what an MLP gains on those, so its final interval widens with
their share. The fusion is measured on the validation rows, so it keeps the pilots, and they stay priced and owned.

**Test.** `tests/valuation/test_appended_classes.py`.

**Cost.** Until the append's pilots end, an MLP's interval is about ±15 points if half of the rows are in new classes,
and ±28 if the table grew over tenfold. Its prediction stays low for classes with several modes: 19 to 22 for a true 30
to 34. In simulated appends, logistic predictions were within 0.5 points of the truth.
[A later correction](sketch-hides-nonlinear-gain.md) recovers a part of the difference.
