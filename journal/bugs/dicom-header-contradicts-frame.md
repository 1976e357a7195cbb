# A DICOM header that contradicted its JPEG frame gave wrong pixels

**Found by** an independent model tester of the input readers.

**How it showed.** Swapped `Rows` and `Columns`, `PlanarConfiguration` 1, or `RGB` for a subsampled frame gave scrambled or unconverted pixels.

**Cause.** pydicom interprets the decoded bytes by the attributes alone.

**Fix.** The size and the color space are compared with the frame's own header, also for JPEG 2000. `PlanarConfiguration` is ignored for such frames.
Color spaces that pydicom returns unconverted are refused.

**Test.** `test_contradictory_dicom_file_is_refused_with_its_cause`.

**Cost.** `RGB` for a YCbCr frame without subsampling or any marker cannot be detected. Frames that need a plugin are not compared.
