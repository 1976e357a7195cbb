# A corrected decoder gave stored and erased images new IDs

**Found by** an independent model tester of the fixes to [DICOM windows](dicom-window-is-ignored.md), tables and colors.

**How it showed.** Without a record ID column, 28 of the tests' 147 files that 0.4.0 could decode got another ID and other features. `add` took such an image for new, so an erased one
returned, and one without a patient got a second budget.

**Cause.** The ID was a hash of the decoded pixels, which those fixes changed. The upgrade step, to erase the former records, kept neither their budgets nor earlier erasures.

**Fix.** The ID is a hash of the pixels as 0.4.0 decoded them, and the features come from the right ones. `add` therefore skips an erased image, and names `replace-features` for a stored one.
Wrong pixels can be equal for different images, so files with one ID are copies only if their features are equal too.

**Tests.** `tests/embedding/test_pixel_ids.py`, whose hashes were computed with the code of 0.4.0.

**Cost.** A DICOM file or a 16-bit PNG file without a record ID is decoded twice. Not timed. An image that 0.4.0 decoded to one color still gets a new ID, because all such images
of one size had the same. A clinic can have stored one of each size and color.
