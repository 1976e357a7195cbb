# A DICOM file with padded pixel data was refused

**Found by** an independent model tester, with pydicom's `MR_small_padded.dcm`. Release 0.4.0 read it.

**How it showed.** "Rows and Columns are 64 and 64, but PixelData has 128 further bytes".

**Cause.** The [check for further rows and columns](dicom-window-is-ignored.md) read only the length, and those 128 zeros are as long as one row or column.

**Fix.** Surplus bytes that are all zero are removed. If the length is exactly that of a wider frame, the file is still refused where that frame's adjacent rows are more similar than the stated frame's.
Each of pydicom's test files now gives the pixels of 0.4.0, or is refused by both.

**What failed.** Accepting any zeros would shear an image whose `Columns` is too small and whose last rows are black. Comparing the two whole frames counted the edge before the zeros,
and refused 7 of 60 padded copies of pydicom's files. Comparing only the stated bytes refuses none.

**Tests.** `test_zeros_after_the_pixel_data_are_padding` and `test_black_last_rows_are_no_padding_if_columns_is_too_small`.

**Cost.** Of 45 copies with too few `Columns` and black last rows, 6 are read as padded, as in 0.4.0. All are of one dose grid of 10 by 10 pixels. A padded file can be decoded twice. Not timed.
