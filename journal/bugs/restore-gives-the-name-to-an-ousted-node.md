# After etcd was restored, a node that had lost its name took it back from its living successor

**Status:** fixed in part: a node that has not seen its successor by the time of the restore can still take the name back.

**Found by** independent testing of names in etcd.

**How it showed.** A holder was paused, a successor took its name, and the first went on and logged that. Etcd was restored from an
earlier backup. The first wrote its entry again, and the successor was refused for good.

**Cause.** An entry with one of a node's old leases was taken for its own, even after it had seen a successor. If etcd came back
empty, the two raced for the name.

**Fix.** A node that has seen a successor lets ten chances to write go by, which is a lease's time, or five if it has not yet seen that one renew. It revokes its own old entry, so
the successor finds the name vacant at its next renewal.

**What is left.** One that was paused or cut off until the restore has not [seen the successor](restore-gives-name-to-node-ousted-in-empty-etcd.md). It finds its own entry, or none, as after any
outage of etcd, and goes on. If that is before the successor has the name back, the successor finds a living holder with a lower revision. So would it if etcd had been emptied and
that holder had come later, and so it gives way, for as long as the other lives. To tell the two apart, an entry would have to say when its claim was made, by something that outlasts etcd's
data, such as the machines' clocks. That has not been tried.

**Cost.** When a successor stops, the node that it had ousted gets the name back up to a lease's time later, not at once.

**Test.** `RestoredBackup.ANodeThatHadLostItsNameLeavesItToItsSuccessor` in tests/registry, which fails without the fix.
`.KnownIssueANodeThatSleptThroughTheLossOfItsNameKeepsIt` there shows what is left, as an expected failure.
