# One thin image crashed a build of previews

**Found by** an independent model-run test of the fix for corrupt images.

**Cause.** The thumbnail of an image of 1,200 by 6 pixels had a height of 0, and the encoder raised an error that nothing caught.

**Fix.** Each side keeps at least one pixel.

**Cost.** None.

**Test.** `test_thin_image_keeps_one_pixel_on_each_side` in `tests/previews/test_building.py`.
