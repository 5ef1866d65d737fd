# Whoever has one of a peer's old ports can make a put complete without landing

**Status:** open.

**Found by** independent testing with a hostile member.

**How it showed.** A listener on a port that the target no longer had read an origin's hello. With the cluster
key it said the same hello to the target, and sent an empty get under the origin's next number. The origin's
put was dropped as a copy, and reported `ok`. The add behind it was applied.

**Cause.** The endpoint's id is all that a connection needs to join its session, and nothing after the
handshake is signed.

**Fix.** None. Two were considered: holding the hello back until the verdict, and binding it to its connection
by a secret of the endpoint's. Both were put to the test by an attack that neither would stop. The listener
passes the handshake and the hello on to the target unchanged, as any relay does, and then adds the same get
to that connection. That loses the put in the same way, and needs no key. So either would cost a round trip or
a signature on every connection, and shut nobody out. A fix takes signed traffic, and, against a member, a key
for each node. docs/security.md now says what a port gives away.

**Test.** `Squatter.KnownIssueWhoeverHasReadAHelloCanTakeThePlaceOfItsEndpointsNextOperation` in tests/hostile
shows it, as an expected failure.
