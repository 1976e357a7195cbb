# `embed` took the column `Pathology No` for paths

**Found by** an independent model tester of the clients.

**How it showed.** With `--file-column "Pathology No"`, bare names of files in subdirectories matched nothing if another file was in the top directory. Release 0.4.0 matched them.

**Cause.** Any name that contained `path` made [a column of paths](embed-row-takes-other-file.md).

**Fix.** `patholog`, and `path` before a word for a number or an ID, do not count.

**Test.** `test_column_of_pathology_numbers_has_no_paths`.

**Cost.** None.
