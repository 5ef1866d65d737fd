# A node that started with one card, at an address that had been a later lane of a living peer, passed for that peer

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). Typed text still [names only sockets](../../docs/internals/identity.md#what-no-design-can-tell). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** The ports were the same on every machine. One node's second address went to another, which started before its other cards had theirs. From then on, one lookup in ten at the first node's address
gave the other's value, and a quarter of new endpoints failed. With the first node stopped, a reset said `ok` and a swap then landed.

**Cause.** A node that awaits cards answers to any address whose other lanes have the port numbers that it awaits, and it went on doing so once it had them. The origin vetted a newcomer only at the first lane.

**Fix.** That lasts beyond the wait only if the node had at least half of the address's lanes. And the origin hangs up on a node that has only one later lane while it has other connections to the peer, or else
until the rest have been silent for half a second. A node of wire version 5 is held back too, now that [it can be known again](renumbered-peer-is-its-own-neighbour.md). The late write went with [the rule for writes in doubt](reset-forgets-the-node-that-has-the-work.md).

That left a peer that was dead or paused. But its machine then refuses a connection, or accepts it, at addresses that the newcomer lacks, and a peer that awaited those cards would do neither. So the newcomer is taken only if nothing at all has answered there in this silence.

**Cost.** If a peer restarts with only one later card, while another machine or a relay answers at one of its other old addresses, a new endpoint does not reach it by its old address. Otherwise a peer that does restart with only one later card is first reached half a second later. If another of its cards then gets a new address, [its old address no longer names it](late-starter-disowns-its-old-address.md).

**What is left.** With the peer's machine silent, such a node sends the same bytes as the peer would, had it rebooted with that card alone, and by promise 6 that has to be reached. A bare address holds nothing else to tell them by, so no rule can be right in both cases. With two lanes, one is half.

**Test.** `TakenSecondLaneTimed.ANodeWithNoOtherCardYet…`, `…NorDoesOneOfVersion5`, `…NorFor…` and `…ItPassesForNobody…` in tests/ports/identity_test.cpp fail without the fix. `…KnownIssueItPassesForOneWhoseMachineIsSilent` is expected to fail.
