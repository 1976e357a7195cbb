# DICOM palettes were black, and 8-bit tables wrapped

**Found by** an independent model tester of the image decoder.

**How it showed.** A palette of 8-bit entries in 16-bit words gave a black image. A VOI table of 8-bit entries gave noise for 12-bit pixels.

**Cause.** The scale came from the entries' storage type. pydicom keeps indices in that type, and ignores a palette's byte order.

**Fix.** `dicom_tables.py` reads palettes, modality tables and VOI tables in the file's byte order, and indexes them with 64 bits. The descriptor
gives the scale, unless the entries exceed it.

**Test.** `test_palette_gives_the_picture` and `test_grey_table_of_8_bit_entries_does_not_wrap` in `tests/embedding/test_pixel_encodings.py`.

**Cost.** Eight bytes a pixel during the lookup. Not timed.
