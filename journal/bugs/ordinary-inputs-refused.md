# Ordinary images and sheets were refused

**Found by** an independent model tester of the input readers.

**How it showed.** `embed` refused a JPEG file with a negative GPS altitude, a PNG file with a large color profile, a header cell with a line break,
and an exact path beside its upper-case twin.

**Cause.** `exif_transpose` writes all tags again, Pillow limits the chunks that it decompresses, the header was sought in physical lines, and paths
ignored letter case.

**Fix.** Only the orientation is read. Unused PNG chunks are removed first; raising Pillow's global limit would only move it. The header is a CSV
record. Letter case decides between paths that differ in nothing else.

**Test.** `test_unused_metadata_does_not_refuse_an_image`, `test_form_gives_the_clean_rows` and `test_exact_path_is_preferred_to_its_case_twin`.

**Cost.** Not timed.
