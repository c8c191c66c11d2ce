# The model-based test of the catalog's writers

`tests/catalog/test_random_histories.py` [first lacked](review-catalog-writer.md) sale dates, expirations, currencies, shared SKUs, changes beyond the last 16, and XML, WooCommerce and Wix. It now draws them all.
