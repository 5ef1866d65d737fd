# Endpoints to a dark host took all the sender's descriptors, and a healthy peer was failed

**Status:** fixed.

**Found by** independent testing of faults under load.

**How it showed.** With 360 endpoints to a host that was cut off, adds to a healthy one took up to 1.8 s, and some gave
`peer_failed` with "Too many open files".

**Cause.** An endpoint that hears nothing holds eight sockets. Room was made by closing idle endpoints, which were the
healthy ones, and their next dials competed with thousands of hopeless ones.

**Fix.** Endpoints that have heard nothing for 200 ms, or nothing since a `peer_failed`, share what the others leave of
the budget. Their lanes take turns with that share (`Rationer`). Their dials stop short of the budget, and wait in a
line of their own. The slowest healthy add is now 8 ms.

**Cost.** With hundreds of endpoints unheard at once, each tries one lane at a time. So a lane that comes back
[may need longer](rationed-lanes-miss-a-short-outage.md) to be found.

**Test.** `LeavesSomeToHealthyPeersAndTheApplicationWhileOthersAreStuck` in tests/tools/descriptor_budget_test.cpp,
which fails without the fix.
