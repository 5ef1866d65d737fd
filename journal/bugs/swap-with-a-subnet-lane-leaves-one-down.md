# Two cards that exchanged addresses left a lane down, if the other was named by subnet

**Status:** fixed.

**Found by** independent testing of the fix for [exchanged addresses](swapped-addresses-take-both-lanes-down.md).

**How it showed.** With `--listen %eth1:7000,10.0.0.0/16:7000`, both lanes settled on eth1's new address. Lane 0 stayed at
"Address already in use", and eth2 was not used.

**Cause.** The subnet's lane followed its address to eth1 before the lane that names eth1 had chosen.

**Fix.** In `choose_places`, a lane that is named by a subnet alone keeps its address only if no other lane has taken that.
Otherwise it takes a free card, and the listeners are handed over.

**Test.** `Survey.ALaneNamedByASubnetDoesNotFollowItsAddressToALaneThatNamesTheCard` in tests/ports/survey_test.cpp, which fails
without the fix.
