# The placeholder -1 was one patient

**Found by** an independent model tester of the input readers.

**How it showed.** 200 records with the patient -1 shared one budget, and no erasure of their real patients found them.

**Cause.** The list of placeholders had no numbers, and integer IDs skipped it.

**Fix.** -1 and negative runs of nines are a missing patient, as integers, floats or text. Other negative IDs stay valid, because hashes can be
negative. So does 0, at which many tables start.

**Test.** `test_negative_placeholder_is_no_patient`.

**Cost.** A table that numbers its patients -1, -2 and so on is refused. `erase --patient=-1` still names stored records.
