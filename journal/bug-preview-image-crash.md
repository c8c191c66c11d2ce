# One image crashed every build of previews

- **Found by** an independent model-run test of the gateway.
- **Symptom.** A JPEG with a mistyped EXIF field, or a corrupt AVIF, ended `catalog build-previews` with a traceback that named no URL.
- **Cause.** Only three of the exception types that Pillow raises were caught, and `exif_transpose` rewrites every EXIF field.
- **Fix.** Any exception of the decoder skips and names the image. The orientation is applied to a thumbnail without other fields, so that JPEG gets its preview. A damaged `latest.json` no longer stops builds either.
- **Cost.** None.
- **Shown by** `test_mistyped_exif_field_does_not_affect_the_preview` and `test_corrupt_image_gives_a_preview_or_an_image_error`.
