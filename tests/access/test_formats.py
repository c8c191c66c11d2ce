import numpy as np

from splitrank.access.formats import DEVICE_DTYPE, decode_listed_devices, get_content_format


def test_merged_copies_stay_bounded_and_keep_every_revocation():
    rng, merge_contents, copy = np.random.default_rng(0), get_content_format("devices-0").merge_contents, b""
    for cycle in range(1, 20):
        rows = np.zeros(2000, DEVICE_DTYPE)
        rows["device_id"] = np.frombuffer(rng.bytes(16 * len(rows)), "V16")
        rows["expires_at"], rows["listed_at"] = 2**32 - 1, cycle
        rows["reinstated_at"][10:] = cycle + 1
        previous, copy = copy, merge_contents([copy, rows.tobytes()])
        assert len(copy) <= 2048 * DEVICE_DTYPE.itemsize
        assert len(decode_listed_devices(copy)) == 10 * cycle
        assert merge_contents([previous, copy]) == copy
