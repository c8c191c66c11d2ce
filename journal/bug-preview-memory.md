# Large images multiplied the memory of a build

- **Found by** an independent model-run test of the gateway, as an unconfirmed lead.
- **Symptom.** Each of 16 connections could hold a decoded image of 40 million pixels, at up to 12 bytes a pixel.
- **Cause.** Nothing limited how many large images were decoded at once.
- **Fix.** Images of over 2 million decoded pixels are decoded one at a time.
- **Cost.** A catalog of large PNG files builds on one core.
- **Shown by** `test_concurrent_large_images_take_the_memory_of_one`.
