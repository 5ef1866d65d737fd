# Whoever had one of a peer's old ports could make a put complete without landing

**Status:** fixed in part: a member that lies can still pose as the peer, if it answers a new or reset endpoint first. Nodes that
have no cluster key, or are of wire version 4 or 5, sign nothing.

**Found by** independent testing with a hostile member.

**How it showed.** A listener on a port that the target no longer had read an origin's hello. With the cluster
key it said the same hello to the target, and sent an empty get under the origin's next number. The origin's
put was dropped as a copy, and reported `ok`. The add behind it was applied. A relay did the same with no key.

**Cause.** The endpoint's id was all that a connection needed to join its session, and nothing after the handshake was signed.

**Fix.** Each run of a node has an X25519 key pair, and a connection's secret takes the cluster key and one of the two private keys. A session
belongs to the origin's public key, and an incarnation to the target's. Seals are UMAC-64 under that secret. A secret from the cluster key and
the nonces alone would be known to a member that relays, and a MAC of the XXH3 would pass any change that keeps the XXH3, which is easy to make.

**What is left.** At first contact the origin has an address, a handle and the cluster key. A member on that port can show all that the peer could,
and by promise 6 one working lane must be enough. So no handshake can tell them apart, unless addresses or handles come to hold a public key.

**Cost.** Wire version 6, and the library needs Nettle. The handshake has one more packet each way, and no more round trips, but half of one more through a proxy. One that leaves Nagle's rule on
makes first contact wait 44 ms for a delayed acknowledgement, as it nearly always did before. Meeting a node costs each
end about 70 µs. A busy connection with a key has 5 KiB more. The cost in speed is in [what the fixes cost](../what-the-fixes-cost.md).

**Test.** `Squatter.*` in tests/hostile, of which four fail without the fix, and `KnownIssueAMemberThatAnswersFirstPassesForThePeer` shows what is
left. `Signed.*` in tests/lanes drops, replays and reorders chunks.
