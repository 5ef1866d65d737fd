# A burst of abandoned blocks leaked an agent's slots

**Status:** fixed. [An earlier fix](crashed-receiver-releases-its-blocks.md) caused it, and no release had it.

**Found by** an independent model that tried to break that fix.

**How it showed.** A program cancelled 1,024 tasks, each inside `with block`. Up to 339 slots stayed taken, and the sender's released flush never ended.

**Cause.** An abandon was one send that did not wait, as was enough for a rare damaged block. The socket holds 278.

**Fix.** Abandons go by the queue that releases use.

**Test.** `test_a_burst_of_interrupts_keeps_no_slot_of_a_paused_agent` in bindings/python/tests/releases_test.py.
