# `embed` gave a row the image of another directory

**Found by** an independent model tester of the SDK.

**How it showed.** The row of a deleted file got its copy in `#recycle/` or its mask, and `val/images/a` got `train/images/a.png`.

**Cause.** Any file with the cell as its path's end matched, and only the cell's exact spelling was sought outside the directory.

**Fix.** Once a row has a whole path with a directory, other rows with directories need whole paths too. A recycle bin must be named. The search
outside ignores letter case and extensions, as the match does.

**Test.** `tests/embedding/test_sheet_matching.py`.

**Cost.** A sheet that mixes whole and shortened paths is refused. A bare file name still matches the only file of that name in any directory.
