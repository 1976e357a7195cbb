# IDs in another code page were garbled

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** `Иванов` in Windows-1251 became the patient `Èâàíîâ`, and `Dvořák` in Windows-1250 became `Dvoøák`, with exit status 0.

**Cause.** Almost every sequence of bytes is valid Windows-1252.

**Fix.** The file is still decoded in one way. It is refused if a word of an ID has the accents of no single Western alphabet, has several letters and no ASCII one,
or has a symbol that is a letter in Windows-1250. Refusing every byte that differs in Windows-1250 was rejected, because that refuses `Muñoz`, `Søren` and `Hélène`.

**Test.** `test_id_in_another_code_page_is_not_garbled` and `test_western_id_of_windows_1252_is_accepted`.

**Cost.** A Faroese word, or one that joins the accents of two languages, needs UTF-8. Not timed; ASCII values skip the check.

**Open.** `Kučera` has the bytes of `Kuèera`, and a single Cyrillic letter those of an accented one. No rule on the bytes refuses them and accepts ordinary French IDs.
