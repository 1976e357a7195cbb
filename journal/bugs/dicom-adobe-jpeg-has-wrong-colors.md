# A DICOM JPEG with an Adobe segment got wrong colors

**Found by** an independent model tester of the image decoder.

**How it showed.** Skin tones became magenta, without a warning.

**Cause.** With that segment Pillow converts to RGB, and pydicom 3.0.2 converted the result again.

**Fix.** Such a frame is taken from Pillow. Other frames stay with pydicom: its conversion from YCbCr need not round like Pillow's, and a record ID
can be a hash of the pixels. A frame that only its component names mark as RGB failed to decode, and is taken from Pillow too.

**Test.** `test_jpeg_frame_gives_the_picture` in `tests/embedding/test_pixel_encodings.py`.

**Cost.** The frame's header is parsed twice. Not timed.
