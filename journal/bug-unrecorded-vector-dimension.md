# After the upgrade, one vector of another dimension locked out the right ones

**Found by** a review, as a [lead](review-identity-and-plans.md).

**Symptom.** In a catalog that began without vectors and got 8 coordinates under 0.5.0, a vector of 16 was accepted. From then on, those of 8 were refused.

**Cause.** That release recorded no dimension, and no feature space had one.

**Fix.** While no feature space has one, a change with a vector is also compared with one stored vector. An import is not, since it may change the dimension.

**Test.** `test_vectors_that_release_0_5_0_added_later_keep_their_dimension`.
