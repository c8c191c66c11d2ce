# A personal slate or a product page showed a lost price after a resume

- **Found by** reading the code, in an independent model-run check.
- **Symptom.** After `store resume` from old disks, an item outside the library kept a price that the store had lost, until the app renewed the slate or the page. Both SDKs showed it,
  whether the device had synced to a kept revision, to a lost one, or never.
- **Cause.** A resume keeps the `library_id`. The lists of repriced items come from the surviving history, so they cannot name a lost change, and yet they claimed to be complete from an earlier revision on.
  A device with a lost revision did withhold such items while it had the temporary identifier, but its next sync returned to the earlier start.
- **Fix.** Those lists start no earlier than the current epoch. So a device withholds every offer from before it, and a slate asks for its renewal. Installed apps need no update.
  A product page now names the head's revision. With that of the last changed offer, a page from after the resume would have been withheld too.
- **Rejected.** Sending the ranges of lost revisions, which would keep the older offers. It needs new SDKs, to save one renewal after each resume.
- **Cost.** After an epoch, a page that the shop has cached shows only its items that are in the library, until the shop fetches it again.
- **Test.** `test_personal_slate_and_product_page_of_a_lost_revision_are_withheld` in `tests/candidates/test_resumed_catalog.py`, with the Python SDK. Its responses and slates were also replayed once through
  the TypeScript SDK's evaluator of personal slates, which listed the item in all three cases before the fix, and in none after it.
