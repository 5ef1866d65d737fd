# A dead address that had answered holds up the fences of every sound libfabric peer

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A whole name was given to `fi_av_insertsvc`, and used. The peer restarted on its first port, with
other later ports, was used once by its new name, and died. Each write by the old index then held an `FI_FENCE` add on
an unrelated node for 2 s, however often `fi_enable` was called. Without the write by the new name there was no wait.

**Cause.** By reading: `doubt_predecessors` makes the old peer a stranger by `ask_again`, but only `recover` fills
`last_listed_`, and only for a peer that is no stranger. So nothing is expected of that index any more, and it may be
any node.

It came with the fixes for nodes that list one private lane first (5377678, which added `ask_again`, and 0eb0cc7).
083a30c and a585486 do not have it.

**Fix.** What an index last led to is part of [its record](fabric-add-passes-block-by-later-lane-after-restart.md), which no reset or joining loses.

**Test.** `Recovery.NorForOneThatHasRestartedAndWasUsedByItsNewName` in tests/libfabric/recovery_test.cpp, which fails without the fix.
