# A member could leave any number of endpoints behind, each with megabytes

**Status:** fixed in part: a member that claims many names can still take all the room for held operations, which slows
the fences of others. Members cannot be told apart, so nothing can stop that.

**Found by** reading the code, and then independent testing of the security bounds.

**How it showed.** One connection at a time made an agent grow by 5.6 MiB an endpoint, for as long as it went on.

**Cause.** A session is kept for 40 to 50 s after its last connection, whatever it holds and however many there are.

**Fix.** Sessions with no connection may have 512 MiB in all. Beyond that the sweeper forgets a quarter: first those
that left over 4 s ago, oldest first, and then the largest. Refusing new endpoints instead would fail an honest loop of
connect, put and close. A session with a connection is bounded by the descriptors.

**Cost.** While a member keeps the node at that bound, an origin that is stopped for over 4 s with work outstanding and
no connection may get `peer_restarted`.

**Test.** `Sessions.ThoseThatHaveGoneKeepNoMoreThanTheirBoundAndOneThatMayBeBackGoesLast` in tests/node/roster_test.cpp,
which fails without the fix.
`Hoarding.KnownIssueAMemberWithManyNamesTakesMoreThanHalfOfTheRoom` in tests/hostile shows what is left, as an expected failure.
