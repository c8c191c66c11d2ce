# A shop could not switch to an embedding model of another dimension

**Found by** an independent test of the documented features.

**Symptom.** An import of the whole catalog with 16 coordinates instead of 8 was refused, even after every vector was cleared. Conversely, a catalog that began without vectors accepted any mix of dimensions, and could then not be re-encoded.

**Cause.** The only check was in each feature space's encoder, including superseded ones.

**Fix.** The table `dimensions` has each vector's dimension, and every commit compares its vectors with those that it keeps. A single vector never changes the dimension.
An encoder uses the title of an item whose vector has another dimension, until `reencode` fits a new space. Vectors of earlier releases have no row, and count as having the encoder's dimension.

**Cost.** About 9 bytes for each item with a vector, and a second pass over the sketches' keys in a commit with vectors. A node of 0.5.0 refuses to change the text of an item with the new dimension, so switch after the upgrade.

**Tests.** `tests/catalog/test_vector_dimensions.py`, also with the tables of 0.4.0 and 0.5.0.
