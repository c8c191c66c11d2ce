# A report took Shopify's point-of-sale terminal for the device

**Found by** an independent test of the order files.

**Symptom.** `experiment report` left out every online order of a Shopify export, although it had `customer_id`.

**Cause.** Shopify's `Device ID` matched the name `device_id`, which has precedence.

**Fix.** In a Shopify export with `Location` or `Employee`, that column is ignored, and the file is refused if it has no other. Without those two, it is refused beside another such column, because the shop may have added it.

**Cost.** A shop that added its own `Device ID` to such an export passes `--column device="Device ID"`.

**Test.** `test_shopify_terminal_is_no_device`.
