# `embed` gave a row the image of another directory

**Found by** an independent model tester of the SDK.

**How it showed.** The row of a deleted file got its copy in `#recycle/` or its mask, and `val/images/a` got `train/images/a.png`.

**Cause.** Any file with the cell as its path's end matched, and only the cell's exact spelling was sought outside the directory.

**Fix.** Once a row has a whole path, every other path must be whole. The first version exempted all bare file names, and so still took `masks/b.png`
for `b.png`. Refusing them all would refuse a list of names whose files are partly in subdirectories, so the column's name says which is meant.
A recycle bin must be named. The search outside the directory ignores letter case and extensions, as the match does.

**Test.** `tests/embedding/test_sheet_matching.py`.

**Cost.** A sheet that mixes whole and shortened paths is refused. In a column of names, a name still matches its only file in any directory.
