# WRITEs into the same bytes land out of order if they go to two agents of one process

**Status:** fixed in part: writes through two mappings of one file still land out of order.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** No fault. A process registers one pool with two agents. A sender posts a long WRITE by the first, and then a short one into its last page by the second. The control sends both by the first. Both are DONE, and it holds the earlier one's: in 10 of 10 rounds, in each of 5 runs.

**Cause.** src/nixl/sequencer.cpp:60 and :100 take the peer's incarnation for its address space, but each agent has a node of its own.

**Fix.** Metadata names the process in the top 24 bits of its edition, which release 0.3 still reads. The sequencer compares that. Two mappings of one file still escape.

**Test.** `test_writes_into_one_pool_keep_their_order_through_two_agents` in bindings/python/tests/nixl_answers_test.py.

What is left is an expected failure in bindings/python/tests/known_issues_test.py.
