# IDs in another code page were garbled

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** `Иванов` in Windows-1251 became the patient `Èâàíîâ`, and `Dvořák` in Windows-1250 became `Dvoøák`, with exit status 0.

**Cause.** Almost every sequence of bytes is valid Windows-1252.

**Fix.** The file is still decoded in one way. It is refused if a word of an ID has the accents of no single Western alphabet, has several letters and no ASCII one,
or has a symbol that is a letter in Windows-1250. Refusing every byte that differs in Windows-1250 was rejected, because that refuses `Muñoz`, `Søren` and `Hélène`.

**Test.** `test_id_in_another_code_page_is_not_garbled` and `test_western_id_of_windows_1252_is_accepted`.

**Cost.** A Faroese word, or one that joins the accents of two languages, needs UTF-8. Not timed; ASCII values skip the check.

**The remainder.** `Kučera` has the bytes of `Kuèera`, so no rule on one file's bytes refuses it and accepts `Hélène`. The node stores only hashes, so that reading mostly does harm
when the other one appears. That is now refused: a new patient ID resembles a known one if one of 10 other code pages turns either into the other, and `erase --patient` names those records
instead of missing them. This takes up to 20 more hashes for each new patient ID that is not ASCII. Clinics that have both `Muñoz` and `Muńoz` declare them distinct.

`test_patient_in_another_code_page_gets_no_second_id` and the test after it show that.

**The end of guessing.** A second model tester showed that wrong results remained: `Muńoz` in Windows-1250 silently joined a known `Muñoz`, whose erasure destroyed the records of both.
No rule on one file's bytes can tell them apart, so the alphabets, the test for Mac OS Roman and their exemptions are deleted. A file that is not Unicode needs `encoding` if any text that is used is not ASCII.
Refusing every such file was rejected, because an accent in an unused note changes no result. `test_id_in_a_code_page_needs_its_encoding` replaces the tests above.

**Joined exports.** A concatenated sheet's second header, `sep=` line, byte-order mark and end-of-file character became IDs. `JoinedExportFilter` removes them. A title that differs from the first is refused, because dropping
every row that resembles a title could skip an erasure.
