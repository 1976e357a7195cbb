# Reading a file changed its patient IDs

**Found by.** An independent model tester of the clients, and one who worked from public bug reports.

**Symptom.** `erase` missed patients whose uint64 ID was at least 2^63, or whose non-ASCII ID came from a UTF-8 file
of over 4 MiB. A Windows-1252 file was refused if its first accent came late. The ID `None` was one patient, and
`4.10001E+11` was hundreds.

**Cause.** Integers were cast to int64. The encoding was detected on a sample that could end inside a character. IDs
shared the labels' rules, in which `None` is a class and an exponent form is a number.

**Fix.** Large unsigned IDs become decimal text. A byte-order mark or a strict UTF-8 decoder over the whole file
decides the encoding. A file that is not UTF-8 but has a label or ID that is, is refused. IDs have their own missing
spellings, and are refused if they may have lost digits. Refusing every exponent form was rejected, because
`numpy.savetxt` and R write exact IDs that way. Byte strings that are not UTF-8 were merged by the replacement
character, and are refused.

**Test.** `tests/datasets/test_exact_rows.py`: `test_unsigned_ids_keep_their_value`,
`test_large_utf8_file_whose_rows_end_in_a_non_ascii_character`, `test_id_that_may_have_lost_digits_is_refused`,
`test_placeholder_is_no_id` and their neighbors.

**Cost.** A CSV file without a byte-order mark is read once more. Files with placeholder or rounded IDs, which
loaded wrongly, are refused.
