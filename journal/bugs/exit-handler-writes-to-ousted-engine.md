# From an exit handler, Mooncake writes landed in an ousted process though etcd answered in 0.2 s

**Status:** fixed.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** With three slow members of etcd, writes from an `atexit` handler gave 0 and landed in a process that had lost its name.

**Cause.** [During an exit](exit-handler-waits-for-etcd-each-transfer.md) the members shared half a second, so none had time to answer.

**Fix.** Each has the whole half second.

**Cost.** If all hang, a transfer during an exit waits half a second for each. Those in the next two seconds do not wait.

**Test.** `test_with_no_thread_to_be_had_a_slow_member_of_etcd_is_heard_however_many_there_are` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
