# After a restore a name led to a replaced node whose successor had a longer lease

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** For over 3 s `connect` reached the replaced node.

**Cause.** That node was unsure for two of its own renewals, and the successor looked only at each of its own.

**Fix.** For a day a successor renews as often as any node that was replaced. `NAME replaced` passes that on to later claims, across releases too.

**Cost.** A longer lease lightens etcd's load only a day after a name was last taken from a node with the shorter one.

**Test.** `Succession.ASuccessorRenewsAsOftenAsAnyNodeThatWasReplacedThatDay` and `.ASuccessorWithALongLeaseIsSoonBackAfterARestore` in tests/registry.
