# An expired request's metadata reads the next request's buffer

**Status:** fixed in part: old descriptors that their owner did not serialize, and that are prepared after newer metadata was added still mean the next buffer.

**Found by** an independent model that tested public reports.

**How it showed.** each request carries its own metadata and descriptors, as in Ray and Dynamo. The producer gives up request 1, deregisters, and registers request 2's buffer at the same address. The consumer serves 2, then 1. `add_remote_agent` accepts the old metadata, and the `READ` is `DONE` with request 2's bytes.

**Cause.** src/nixl/agent.cpp:87 drops an older edition and reports success. The old addresses then resolve to the new key.

**Fix.** Older metadata is refused if some of its addresses have since been registered anew. A list that its owner serializes is [stamped](../nixl-stamped-lists.md). Bare descriptors that are prepared after newer metadata was added still mean the newer memory.

**Test.** `test_stale_metadata_opens_nothing_and_does_not_replace_newer` in bindings/python/tests/nixl_faults_test.py.

**Why the rest cannot be fixed.** Take two programs. In both, the owner registers an address, deregisters it and registers it again, and the reader adds the newer metadata, prepares `(address, size, device)` and reads.
One means the abandoned buffer, and must fail. The other means the new one, and must succeed. Stile gets the same calls with the same values at both ends, so it must give both the same answer.

**Attempts to refute it.** An independent model tried these. Only the first was run.

| Attempt | Why it fails |
|---|---|
| Stamp serialized descriptors with their registration's key | Now done. It refutes the argument in part: where the owner serializes a list for each request, Stile makes the bytes, and could make them differ. But a program may send a list once, register its pool again, and send only new metadata. With two processes of 0.3.0, both lists were equal to the byte, and the first read the new pool. A stamp gives that program an error, and does not reach tuples |
| Refuse an address whose key has changed, until the peer is removed and added | It refuses the new request too. After the removal both are accepted again |
| Keep the old key for the first list that is prepared after the change | If the old request is never served, the new one fails. If it is served second, each gets the other's key |
| Give each registration an address of its own, or keep the old memory from being freed | Descriptors come from the program's own pointers, and a pool reuses its pages without freeing them |
| Delay the second registration | Nothing limits how long a reader keeps a tuple |

A program can tell Stile which it means: a list that is prepared when its request arrives keeps that metadata's keys.

What is left is an expected failure in bindings/python/tests/known_issues_test.py.
