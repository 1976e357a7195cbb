# 16-bit PNG files lost their transparent color

**Found by** an independent model tester of the SDK.

**How it showed.** The transparent level was not white, and in RGB files other pixels were.

**Cause.** Pillow compares the 16-bit color with 8-bit pixels, and our reduction of grey images dropped it.

**Fix.** The color is compared at 16 bits. For RGB, a second decoding yields the low bytes.

**Test.** `test_transparent_16_bit_level_is_white` and `test_transparent_color_is_compared_at_the_depth_of_the_file`.

**Cost.** Such an RGB file is decoded twice.
