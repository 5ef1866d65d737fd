# After etcd's clock had been fast, a registry misjudged which claim was the later

**Status:** fixed.

**Found by** an independent model that tested [the registry's memory of successors](restore-leads-name-to-replaced-node.md), which caused the refusal. A proxy's `Date` stood in for etcd's clock.

**How it showed.** The clock was ten minutes fast for one claim. After a restore, all four adds by a registry that had reached the successor went to the replaced agent. If etcd was emptied instead, the registry refused the name's only living node.

**Cause.** Until the clock catches up, each generation is the last plus one, and the registry compared only their seconds. And it took each claim that was dated earlier for a replaced one.

**Fix.** It compares whole generations. If a claim seems earlier, it asks the holder how old that is, and accepts one that has been made since it last reached the other.

**Cost.** A holder's standing has a third word, which earlier releases do not read. A holder whose clock stood still, as in some paused virtual machines, passes for new if it has run for less time than has gone by since the registry last reached its successor.

A holder of 0.3.0 could not tell its claim's age, and so could be refused for a day. [All such nodes are now refused](../refusing-0.3.md).

**Test.** `Succession.NorDoesOneWhoseEtcdOnceHadAFastClock` and the next, in tests/registry, fail without the fix.
