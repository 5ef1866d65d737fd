# WRITEs into the same bytes land out of order if they go to two agents of one process

**Status:** fixed. [Devices and System V segments](two-mappings-of-one-file.md) came later.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** No fault. A process registers one pool with two agents. A sender posts a long WRITE by the first, and then a short one into its last page by the second. The control sends both by the first. Both are DONE, and it holds the earlier one's: in 10 of 10 rounds, in each of 5 runs.

**Cause.** src/nixl/sequencer.cpp:60 and :100 take the peer's incarnation for its address space, but each agent has a node of its own.

**Fix.** Metadata names the process in the top 24 bits of its edition, which release 0.3 still reads. The sequencer compares that.

**Test.** `test_writes_into_one_pool_keep_their_order_through_two_agents` in bindings/python/tests/nixl_answers_test.py.

## Two mappings of one file

**How it showed.** The receiver maps one file twice, and registers both. The earlier WRITE won in 10 of 10 rounds, since the sequencer compared addresses.

**Fix.** At registration `stile.nixl` asks the kernel which shared files the memory maps, and its metadata gives each one's identity and offset. A transfer also waits for an earlier one whose range of the same file meets its own through another mapping. The same scene now holds in 20 of 20 rounds.

| Option | Outcome |
|---|---|
| One flag that says "some of my registrations alias" | Rejected on paper. Metadata given out before the second mapping lacks it, two processes cannot know of each other's mappings, and it orders unrelated transfers |
| Files sent as registrations of no bytes | Built. 0.3.0 refused the metadata as malformed |
| **Files sent as registrations at an address that no memory has** | Chosen. READs work both ways with a build of 0.3.0 |

**Cost.** An agent keeps one more descriptor. A registration looks at the process's mappings once more, which before Linux 6.11 means reading their list. Metadata grows by 96 bytes for each shared mapping under a registration, and is unchanged for private memory. Planning a transfer looks at each such mapping of its destination. None of this was timed.

**Test.** bindings/python/tests/nixl_mappings_test.py, whose first two fail without the fix.

**The plugin** does the same from 0.4.0 on. That of 0.3.0 refuses a region's metadata unless it has exactly one registration, so it now refuses a newer peer's shared mappings, with an error. tests/nixl/plugin_calls_test.cpp plans as the plugin does, without NIXL. The plugin's own lines were compiled against NIXL's headers, and not run.
