# Some DICOM files' rescaling and window were ignored

**Found by** an independent model tester of `embed`.

**How it showed.** An Enhanced CT frame had a mean pixel error of 99 of 255, and a file with only `RescaleIntercept` one of 83, with exit status 0.

**Cause.** pydicom reads only top-level attributes, and rescales only if it has both. It also discards further pixel data and high bits, and ignores `PresentationLUTShape`.

**Fix.** The frame's functional groups are applied, and a missing slope or intercept is the identity. Pixel data with a further row or column, bits that `HighBit` puts above `BitsStored`,
and `INVERSE` with `MONOCHROME2` are refused by name.

**Tests.** `test_each_form_of_a_rescaling_and_a_window_is_applied` and the test after it.

**Cost.** Such files get other pixels, so they must be embedded again, under [the same IDs](corrected-pixels-change-record-id.md). A JPEG stream with zeroed bytes can still decode without an error: the format has no checksum.
