# A serialized list outlived its buffer, in a pool that was registered later

**Status:** fixed.

**Found by** an independent model that tried to break [the fix before it](nixl-serialized-list-takes-a-later-exact-view.md).

**How it showed.** An owner registered a buffer, serialized a list for it, registered a pool around it, and sent its metadata. A sender prepared the list, and the owner deregistered the buffer. The `WRITE` was `DONE`, and landed in the pool.

**Cause.** A view's key [lasts as long as the pool that was around it when a peer first learnt of it](nixl-inner-deregistration-breaks-pool.md). Only metadata counted as telling a peer, though a stamp names a registration too.

**Fix.** The agent stamps a list itself, and that settles the pool of each registration that a stamp names, by the same function as for metadata.

**What failed.** At first that left a registration between the two unsettled. It could inherit the inner one, get a pool of its own later, and end without revoking its view. An independent model that tried to break the fix wrote to such a page after everything had been deregistered. Now only a settled registration inherits, and a view's pool is settled with it. `NixlAgent.LeavesNoKeyOpenOnceEverythingIsDeregistered` tries 10,000 random histories, and failed on that first fix.

**Not chosen.** To settle all registrations at each stamping is shorter. But any unrelated list would then bring on what is left of that other bug.

**Cost.** A buffer that a list has named counts as one whose key was given out. So a later pool's descriptor of exactly that buffer fails once the buffer is deregistered, until newer metadata is added. Both have one key, and the late write must fail.

**Test.** `test_a_serialized_list_does_not_outlast_its_buffer_in_a_later_pool` and the two after it in bindings/python/tests/nixl_answers_test.py.
