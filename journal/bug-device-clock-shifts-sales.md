# A changed clock or a sleep shifted sales

An independent model-run test of the clients found it. After the clock was set back, an ended sale's price returned until the next
sync. A response that was handled after a sleep had the same effect, because its time was compared with the time of handling.

Fix: Sales follow the monotonic clock if the calendar time falls behind it. After an exchange of over 30 s, the response's time is
compared with that of the request. A clock that is set forward still shifts sales: the monotonic clock stops while a phone
sleeps, so the two look the same.

Tests: `test_clock_faults.py` and `feed.test.ts`.
