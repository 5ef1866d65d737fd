# libfabric: a dead peer stalled and cancelled a handoff to a sound one

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** After the sound peer had registered a million buffers, a fence for it waited two seconds for a first write to a dead peer, and was cancelled.

**Cause.** The filter of issued keys never forgot, so it filled and claimed every key.

**Fix.** Keys in use are kept exactly. Closed ones go into two filters in turn, of 32,768 keys each. A key that was closed longer ago counts as nobody's, and a block with it fails wherever it goes. Filters that grow were rejected: an inbox closes a key for every block.

**Test.** `KeyQuestions.HoweverManyHaveBeenRevoked…` in tests/calls/key_question_test.cpp.
