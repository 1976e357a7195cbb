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

**A later find.** Another model tester showed that malformed files with black borders were misread again, as in 0.4.0: 83 of 96 with too few `Columns` and 128 bytes of padding,
and 20 of 24 planar RGB files with too few `Rows`. Only a wider frame of exactly the data's length was compared.
Now the next 16 widths that fit and the largest one are compared, and likewise the heights of color planes. All 120 files are refused, and all 192 of that tester's padded files decode.
The tests are `test_padding_does_not_hide_further_columns` and `test_black_last_rows_are_no_padding_if_color_planes_have_further_rows`.

This costs up to 34 comparisons for a padded file. Of 95 padded copies of pydicom's files, 11 are refused instead of 7. The further 4 are of one image of 3 by 3 pixels.
A padded image of pure noise or diagonal stripes can be refused too. The comparison is a heuristic: a padded file that lacks over 16 columns was not measured.
