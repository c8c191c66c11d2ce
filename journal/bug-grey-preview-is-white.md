# A 16-bit grey PNG got a white preview

**Found by** an independent test, as a lead.

**Symptom.** Every value above 255 of 65,535 became white.

**Cause.** Pillow's conversion clips such values.

**Fix.** They are scaled to 8 bits, after the transparent value has been matched.

**Test.** `test_preview_of_a_16_bit_grey_image_has_its_brightness`.
