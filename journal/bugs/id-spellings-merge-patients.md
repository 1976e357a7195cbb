# IDs that differed in case or leading zeros were one patient

**Found by** an independent model tester of the clinic's node.

**Symptom.** With base-62 IDs, `add` kept 2,362 of 3,000 records, and `erase` destroyed another patient's record.

**Cause.** IDs were hashed with the normalization of class labels.

**Fix.** The index also keeps a hash of each exact spelling. A new spelling is the same ID if it replaces the old one on
stored records, and another ID if the file's alphabet evidently has both cases. Otherwise `add` refuses, and the clinic
chooses. Hashing only the exact spelling was rejected: a spreadsheet that drops leading zeros would give every returning
patient a second budget, and stored hashes cannot be converted.

Earlier formats kept no spelling. Their erased patients stay blocked in every spelling, and their rows are unconfirmed until
a file shows them again. `erase` refuses a mixed-case ID with unconfirmed rows. It cannot know that `ab` and `AB` were two
patients, and refusing every such ID would block all erasures after an upgrade. IDs that earlier releases misread, as signed
integers, as Windows-1252 or with their quotes, are also looked up in that reading.

**Tests.** `test_base_62_ids_are_different_patients`, `test_colliding_spellings_need_the_clinics_choice` and
`test_ids_that_differ_in_case_are_separated_before_an_erasure`.

**Cost.** 28 bytes and one more hash for each ID. In two runs on a busy machine, 2,000,000 rows took 180 s and 142 s to add and enroll,
and erasing peaked at 743 MiB, against the documented 163 s and 647 MiB. A file or an erasure that spells an ID in a new way can need
`--normalized-ids`.
