# After a moment of refusals, a standby got a live peer's notifications

**Status:** fixed.

**Found by** an independent model that tried to break [the fix of a late report](restart-is-reported-late-on-a-full-link.md).

**How it showed.** A standby held the peer's first lane. After a firewall had rejected all lanes for 0.3 s, the peer was reported as restarted, and the standby took up to 2,091 notifications.

**Cause.** That fix let refusals, an endpoint's own or a sibling's, stand for the lanes' present state.

**Fix.** Only a successor that has answered on every lane is shared, and only for two seconds.

**Test.** `Pin.BoundWorkDoesNotGoByRefusalsThatAreOlderThanAStandbysAnswer` and the next in tests/node.
