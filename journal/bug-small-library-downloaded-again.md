# A device without room for four blocks downloaded them at every sync

An independent model-run test of the clients found it. With long image URLs and `max_library_bytes=250_000`, each sync took 71 KB in Python and 138 KB in TypeScript, instead of 2 to 6 KB.
With longer URLs and 1.5 MB, the gateway refused the device within five syncs, so it got no prices or recalls. A nearly full disk caused the same loop.

Cause: A request asks for at least four blocks, because the slate refers to them. The install dropped those that did not fit, and the next response sent them again.

Fix: In both SDKs, the byte limit never drops the first four blocks. If the disk refuses them, the device keeps them in memory and stores those that fit. A logout commits only the latter, so it needs no more room than before.

Cost: A library can exceed a low `max_library_bytes`. A device with such a disk downloads the missing blocks once in each run.

Tests: `test_smallest_library_is_kept_even_if_it_exceeds_the_byte_limit`, `test_disk_without_room_for_the_smallest_library_causes_no_repeated_download`, and the same two in `library.test.ts`.
