# A null object beside one of its values cleared nothing

**Found by** a review of the file readers.

**Symptom.** An update with `"attributes": null` and `"rating": 4.8` kept the other attributes. A null offer beside a mapped column of that offer did likewise.

**Cause.** A patch cannot both clear and set an object, so the reader dropped the null.

**Fix.** The patch clears each stored attribute, or each other field of the offers. Refusing the latter was tried first, and broke a test of that form.

**Test.** `test_null_object_beside_one_of_its_values_clears_the_others`.
