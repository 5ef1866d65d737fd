# Two restores of etcd can let writes reach a replaced Mooncake engine

**Status:** fixed in part: unless etcd's lease checkpoints are on, which by default they are not.

**Found by** reasoning about the fix for [short outages of etcd](x25-flapping-etcd-fails-transfers.md), which made it possible.

**How it shows.** While a successor waits out its predecessor, etcd is restored to the old claim and then to the new one. The successor sees neither. The predecessor and its sender then lose touch with etcd.

**Cause.** The predecessor found its claim intact, so its name lease runs on past the successor's wait.

**Fix.** A restored etcd has a new leader, and the age of a lease that nobody renews tells since when. The successor's wait now counts only from then. Checkpoints keep that age through a restore, and so hide it.
To count no renewal after an outage would close that too, but [fails transfers](x25-flapping-etcd-fails-transfers.md) whenever etcd flaps. Left to try: begin afresh whenever the successor itself has been out of touch.

**Cost.** Two more requests. An election during `initialize` makes its wait begin afresh, and it gives -1 if elections go on for five such waits.

**Test.** `NewEtcd.MakesTheWaitForAPredecessorBeginAfresh` in tests/registry, and `test_a_replaced_engine_gets_no_write_after_two_restores` in bindings/python/tests/mooncake_restore_timed_test.py. Both fail without the fix.
`Succession.KnownIssueARestore…` shows what is left, on an etcd that only seems old. None has run with real checkpoints.
