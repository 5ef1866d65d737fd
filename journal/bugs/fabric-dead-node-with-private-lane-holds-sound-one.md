# A dead node holds up or fails a sound libfabric peer that lists the same private lane first

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it showed.** Two nodes had 172.17.0.1:7000 first, and three routable lanes. Both were written to, and one was
killed. From the second try on, each write to it held an `FI_FENCE` add on the other for 2 s. If the dead one had been
used only before the other, the add gave `FI_ECANCELED` each time, though both had answered while both lived. With
different first lanes there was no wait.

**Cause.** By reading: `awaits_stranger` ends with `same_node`, which goes by the first lane, and heeds neither
`private_lanes_` nor the expected incarnation. In the second order the lane is never known to be private, since an idle
peer is not asked again until its next operation.

It came with the fixes to how the provider joins peers, from 299f66d on, and is left by 5377678: a585486 does not have
it, and 083a30c merged the two nodes.

**Fix.** None. Nothing has been tried yet.

**Test.** tests/known/fabric-dead-node-with-private-lane-holds-sound-one, which is expected to fail.
