# A write to a dead process's buffer landed in its successor, with no probe

**Status:** fixed in part: not for a sender that never met the dead process, and has only a bare port or a name in etcd.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** A peer with a fixed port registered a second buffer after the sender's first transfer, and later restarted with the same addresses. A write to the first buffer was refused. One to the second overwrote the successor's memory.

**Cause.** The table's edition counted only removals, so the sender never read the table again, and did not know to refuse that buffer.

**Fix.** At first the edition counted additions too, which missed what was registered after the sender's last call. Now a sender that has seen a restart refuses every address until a probe, and [a fixed port has a tag](../chosen-ports.md#mooncake), which shows the restart to one that had never called.

**What remains.** A first call by a name that both processes had.

**Attempts to refute it.** An independent model tried having a process tell its senders of each buffer before `register_memory` returns, and having it leave its table in a file for its successor. The first makes registering wait for a sender that is cut off, and misses one that has yet to call. The second misses a new container.
Neither tells two runs apart. In both, each process registers address *a*, and the sender then writes there. In one its program had *a* from the dead process, and in the other from the successor. The engines see the same, so to refuse the first fails the second, which is correct and works today.

**Test.** `test_a_buffer_that_a_dead_process_added_after_the_first_transfer_is_refused_too` and the two after it, in bindings/python/tests/mooncake_reuse_test.py.
`test_a_first_mooncake_write_by_a_bare_port_…` in bindings/python/tests/known_issues_test.py shows what is left.
