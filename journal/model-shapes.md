# Model shapes

Aggregation assumed 162 weights, and refused to continue or audit a version of another feature schema. So the model could
not gain a feature without a new cluster. These choices were made by reasoning; only the chosen ones were built.

**Where priors and bounds live.** Storing them in each manifest would make it self-describing, but adds 12 bytes a weight to
a record that is kept forever. A manifest names a schema and its sizes instead, and the code keeps every schema. A store
written by 0.1.0 is audited in the tests, so a schema cannot change unnoticed.

**Where the sizes live.** They were first the last field of `Manifest`: protocol 1 sent `Model` as an array of fixed length,
and msgspec does not omit trailing defaults from arrays. With protocol 2 they moved to `Model`, so devices receive them.
Because records gained fields, a publication now compares the stored bytes of the latest record, not a new encoding of it.

**Uploads in flight.** Declaring them stale, as a change of feature space does, keeps the promise but discards up to a day
of late deltas whenever the model grows. Weights have names, and a name has one meaning, so a delta on the old shape is
valid for the shared weights. The fold maps sums by name. In the test, a lineage that grows mid-way ends with the same bits
in the shared weights as one that does not.

**Open cost.** A manifest holds 8 bytes a weight, with its reference's. At 5,000 weights and a version every 5 minutes that
is 4.2 GB a year, so a model of that size needs a retention rule or a smaller manifest.
