# The checker replayed a response that the device had not installed

**Found by** check D6, "holds other items than it was sent", for one Python device in 2 of 10,798 samples. The run had 200,000 items, a time scale of 120, and a simulator that lagged by seconds. Its history was not kept.

| Suspect | Verdict |
|---|---|
| The [outdated price of a hidden block](bug-hidden-block-keeps-price.md) | No. D6 compares a device with a replay of its own responses, so a wrong response fails S5 instead |
| A sale that starts between the device's clock and the checker's | No. Simulated sales have no periods |
| The checker picks the wrong one of several answers to one request | Reproduced |

**Cause.** A device yields to the event loop while it installs packs, so a hedge can be answered meanwhile. The checker kept only the answers of the latest round, and assumed the first of them.
A round is a set of overlapping attempts. If the loop lags, a hedge that was created in time starts only after the first attempt has ended, and counts as a new round. Its answer then displaced the installed one.
The two differ in their revision, or at least in their inline items, which change every 16 ms at that time scale. Inline items last for one sync, which fits two failed samples of one device.

**Evidence.** One run of 100 s with 20,000 items, a time scale of 120, half of the sessions starting empty and one overloaded simulator process also recorded which response the SDK had begun to install.
Of 88 installs with several answers, the old rule chose a wrong one once: the device installed 2,771 bytes at revision 2, and the checker replayed the 2,949 bytes at revision 4 of an attempt that counted as a later round.
That run sampled no ranking that differed, so it passed D6. The original failure is therefore explained, but not traced.

**Fix.** An `Install` has the checksum of the response that the SDK last began to install, and the checker replays only a recorded response with that checksum. Two earlier rules, "the last answer" and then "the first",
had each been a guess from the order of the records. The SDK was right, and is unchanged.

**Test.** `test_response_that_the_device_installed_is_replayed_although_a_hedge_began_later`.
