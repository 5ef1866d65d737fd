# A member could leave any number of endpoints behind, each with megabytes

**Status:** fixed in part: a member that claims many names can still take all the room for held operations that its address may have, which slows
the fences of others at that address. With several addresses it can take nearly all. With some 200,000 made-up keys or addresses it can have an honest session forgotten.

**Found by** reading the code, and then independent testing of the security bounds.

**How it showed.** One connection at a time made an agent grow by 5.6 MiB an endpoint, for as long as it went on.

**Cause.** A session is kept for 40 to 50 s after its last connection, whatever it holds and however many there are.

**Fix.** Sessions with no connection may have 512 MiB in all. Beyond that the sweeper [forgets a quarter](surplus-forgets-an-honest-session.md). Refusing new
endpoints instead would fail an honest loop of connect, put and close. A session with a connection is bounded by the descriptors.
All that come from one source address may hold no more than three times the room that they leave.

**What is left.** A hundred names at one address may be a hundred honest processes, and a key pair costs no more than a name. So any share that is
kept for a newcomer can be claimed by the member, as a newcomer. Only an identity that someone has to grant would end that.
The same defeats [the sweeper's choice](surplus-forgets-an-honest-session.md): spread over some 200,000 keys or addresses, each has left less than an idle honest node.

**Cost.** Honest peers on one host share 192 MiB for held operations, and not 256.

**Test.** `Sessions.ThoseThatHaveGoneKeepNoMoreThanTheirBoundAndOneThatMayBeBackGoesLast` in tests/node/roster_test.cpp and
`Staging.AHostLeavesAQuarterToOthersHoweverManyNamesItClaims` in tests/node/staging_area_test.cpp, which fail without the fix.
`Hoarding.KnownIssueAMemberWithManyNamesTakesMoreThanHalfOfTheRoom` in tests/hostile shows what is left, as an expected failure.
