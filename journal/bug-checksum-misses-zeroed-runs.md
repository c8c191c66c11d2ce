# The TypeScript checksum missed zeroed runs

A model-run reading of the SDK found it. The checksum combined neighbouring words by XOR, so zeroing a run of equal words, such as
the availabilities, went unnoticed.

Fix: Every word is a term of its own. Stored checksums of the old kind are accepted until the next install replaces them.

Test: "a checksum changes when a run of equal words is zeroed" in `faults.test.ts`.
