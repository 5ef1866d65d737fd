# Two restores of etcd can let writes reach a replaced Mooncake engine

**Status:** fixed.

**Found by** reasoning about the fix for [short outages of etcd](x25-flapping-etcd-fails-transfers.md), which made it possible.

**How it shows.** While a successor waits out its predecessor, etcd is restored to the old claim and then to the new one. The successor sees neither. The predecessor and its sender then lose touch with etcd.

**Cause.** The predecessor found its claim intact, so its name lease runs on past the successor's wait.

**Fix.** A restored etcd has a new leader, and the age of a lease that nobody renews tells since when. The successor's wait counts only from then.
Lease checkpoints keep that age through a restore, which at first hid it. So [the lease is the successor's own](../notices-to-a-predecessor.md#two-restores-within-a-successors-wait), and too young for one.
In a longer wait, the successor begins afresh if the age has fallen behind its clock. Etcd tells whole seconds, so that can miss a checkpoint, a backup and both restores within about 2 s. So a name lease of over four minutes is refused, by `LeasedNames` and by the engine's setting, which both took up to a day.

**Not chosen.** To count no renewal after an outage [fails transfers](x25-flapping-etcd-fails-transfers.md) whenever etcd flaps. To begin afresh after each lapse of the successor's would never end on an etcd that flaps, or whose answers take a renewal's time.

**Cost.** Two more requests. An election during `initialize` makes its wait begin afresh. It gives -1 if elections go on for five such waits.

**Test.** `TheWaitForAPredecessor.BeginsAfresh…`, `NewEtcd.MakesTheWaitForAPredecessorBeginAfresh` and `Succession.ARestoreThatKeepsLeasesAgesRestartsTheWaitToo` in tests/registry, whose etcd only seems old, and `test_a_replaced_engine_gets_no_write_after_two_restores` in bindings/python/tests/mooncake_restore_timed_test.py.
That one was also run by hand on etcd 3.4.23 with persistent checkpoints, 15 minutes old. The write reached the replaced engine without the first fix, and gave -1 with it. The successor's own lease has met only the stand-in for checkpoints.
