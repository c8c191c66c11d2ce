# The next shopper got the previous one's personal slate

- **Found by** independent tests of privacy and of the devices.
- **Symptom.** After one tab's logout and login, another tab fetched and stored the previous shopper's slate. In Python, a new `Device` accepted a late response.
- **Cause.** A tab's cursor ignored that its token was outdated. Python's cursor began with a counter that was 0 in each `Device`.
- **Fix.** A tab has no cursor while it may not use its token. That includes a tab that was opened between the logout and the next token, which had noticed neither.
  Python's cursor begins with a random value.
- **Cost.** A slate that was requested by an earlier Python `Device` is fetched again.
- **Test.** `test_no_two_devices_have_the_same_cursor`, and "has no cursor until it sets a token" in `consent-boundaries.test.ts`.
