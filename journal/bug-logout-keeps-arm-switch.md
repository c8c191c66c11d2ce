# After a logout, the previous shopper's arm kept re-ranking off

An independent model-run test of the TypeScript SDK found it, and Python had it too. One field combined the arm's switch with the
operator's, which a logout must not undo.

Fix: A response says when only an arm turned re-ranking off. That is a new protocol field, and storage format 3 in Python.

Tests: `test_reset_ends_the_reranking_switch_of_an_arm_but_not_of_the_operator` and `feed.test.ts`.
