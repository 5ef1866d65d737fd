# After etcd's clock had been fast, a registry misjudged which claim was the later

**Status:** fixed in part: a new holder of 0.3.0 can still be refused.

**Found by** an independent model that tested [the registry's memory of successors](restore-leads-name-to-replaced-node.md), which caused the refusal. A proxy's `Date` stood in for etcd's clock.

**How it showed.** The clock was ten minutes fast for one claim. After a restore, all four adds by a registry that had reached the successor went to the replaced agent. If etcd was emptied instead, the registry refused the name's only living node.

**Cause.** Until the clock catches up, each generation is the last plus one, and the registry compared only their seconds. And it took each claim that was dated earlier for a replaced one.

**Fix.** It compares whole generations. If a claim seems earlier, it asks the holder how old that is, and accepts one that has been made since it last reached the other.

**Cost.** A holder's standing has a third word, which earlier releases do not read. A holder whose clock stood still, as in some paused virtual machines, passes for new if it has run for less time than has gone by since the registry last reached its successor.

**What is left.** A holder of 0.3.0 cannot tell its claim's age, and to accept it could be a wrong answer. So if etcd has lost its data, and its clock has gone back or not ticked, such a holder can be refused for a day, or until the registry is opened again.

**Test.** `Succession.NorDoesOneWhoseEtcdOnceHadAFastClock` and the next, in tests/registry, fail without the fix. `ReachedClaims.KnownIssueANewClaim…` shows what is left, which was also seen by hand with agents of 0.3.0.
