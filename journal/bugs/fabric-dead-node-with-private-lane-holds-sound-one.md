# A dead node holds up or fails a sound libfabric peer that lists the same private lane first

**Status:** fixed.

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

**Fix.** No lane is special [any more](fabric-add-passes-block-by-later-lane-after-restart.md). The dead node's work is for another node if that was heard
from after the sound one had answered. In the second order it was not, and the sound one could be its successor. There the key
shows it, having worked at the dead one.

**Cost.** If neither holds, it is still [doubt](fabric-unanswered-address-cancels-fences.md).

**Test.** `PrivateFirstLaneApart.ADeadNodeHoldsUpNoFenceOfTheOther` in tests/libfabric/recovery_test.cpp, in both orders, which fails without the fix.
