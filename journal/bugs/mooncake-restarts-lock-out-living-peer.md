# After restarts under one name, a Mooncake sender that never probes is refused a living peer's memory

**Status:** fixed in part: the name from `get_rpc_port()` is one process's. Under a bare fixed port or a name in etcd, no cure is possible that does not bring back wrong answers, and [every address is now refused](../chosen-ports.md#mooncake).

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** A peer with a cache of 64 GiB, placed by the kernel, restarted again and again. The sender used only the new
addresses. After a dozen restarts most of the cache was refused, however often it was tried. With a probe after each, none was.

**Cause.** It is the price of [refusing a dead process's addresses](k1-mooncake-writes-into-restarted-peer.md). The refused
ranges are those of every process since the last probe, so they grow.

**Fix.** An engine now places its managed buffers [close together](managed-buffers-sweep-the-address-space.md), from a random address in 48 TiB. Two caches of 64 GiB then overlap one
time in 400, not one in eight; within one process, or with no randomisation, it was every time.

**Why the rest cannot be fixed.** Take two runs. In both, a process registers address *a*, is written to and dies; its successor registers *a*;
and the caller writes to *a*. In the first, that write is the next layer of a request to the dead process, and must fail. In the second the
caller has had *a* from the successor, by its own channel, and the write should work. Every call to either engine, every message and
every time is the same in both. So an engine does the same in both, and one of them is wrong. Failing is the lesser wrong.

| Tried, on paper | Why not |
|---|---|
| Fail only once, let ranges lapse, or remember only the last process | Several requests may be under way, and nothing bounds how long a caller keeps an address |
| Let a write to a new address count as a probe | It speaks for one request. Those of other threads may still be meant for the dead process |
| Let it speak for its own batch | An address that the sender never saw registered may still have been the dead process's |
| Compare the buffers' bounds | The caller names bytes, not buffers |
| Have the successor move | It is given memory that is already placed |

Only the caller knows which process it means, and `send_probe` is how it says so. A peer that takes a new name when it restarts, as with a chosen port, needs none.

**A range of ports had brought it to engines that never probe.** Eight ranks that restart within 64 ports each take a dead rank's name one time in eight, and more often with each restart.
Worse, a sender that had a dead rank's name and addresses, and had not yet written, could reach the rank that now had the port. So with a range, `get_rpc_port()` puts a tag of the process before the port's digits.
The name then says which process is meant. The connectors of vLLM, SGLang and LMCache only join that number to a host. But a program may check that it is below 65,536, as SGLang's parser of other addresses does.
That fails at once and says why. It is still a reason to leave a chosen port bare where there is no range: the kernel chooses among 28,000.

**Where the caller is known, it can be cured.** Stile's plugin for vLLM gives Mooncake's connector a tagged port always, so a fixed port needs no probe there.

**Test.** `test_a_port_of_a_range_names_one_process_so_its_next_owner_needs_no_probe` has the range. In bindings/python/tests/mooncake_test.py, `test_a_restart_costs_no_failure_to_a_sender_that_takes_the_new_name` has a fixed port.
`test_a_successors_memory_is_usable_without_a_probe_where_it_overlaps_the_dead_ones` is expected to fail. It is the second run above, and
`test_a_dead_processs_addresses_are_refused_until_a_probe` is the first.
