# A peer on loopback behind relays is locked out after a rollback, while one lane is dark

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** A peer listened on loopback, behind a relay on each of four cards, of which one was cut off. It was killed with an add in doubt, and came back as the last release. Every reset gave `peer_failed`, though three lanes worked.

**Cause.** On loopback the last release tells no port id, and it tells no host ids anywhere. So nothing shows that the old process is dead.

**What was tried.** A rule took a newcomer that answered at two of the peer's addresses, where there was no id to go by. It [let a write land after a reset](floating-addresses-end-the-doubt.md), and was undone.
Keeping it to a newcomer of an earlier release would do the same during an upgrade.

**Why it stays.** Let the peer hang with the add in its socket, behind the dark relay, and let the other three relays be turned to a standby of the last release. The origin then receives the same, and a reset must not succeed.
Only a change to the released code could tell the two apart. The reset succeeds once the dark lane is back, and a new endpoint gets in at once.

**Test.** `ProxiedTimed.KnownIssueSoIsOneThatIsRolledBack` in tests/ports/identity_test.cpp is expected to fail.
