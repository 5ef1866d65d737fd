# Whoever had one of a peer's old ports could make a put complete without landing

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). Typed text still [names only sockets](../../docs/internals/identity.md#what-no-design-can-tell). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing with a hostile member.

**How it showed.** A listener on a port that the target no longer had read an origin's hello. With the cluster
key it said the same hello to the target, and sent an empty get under the origin's next number. The origin's
put was dropped as a copy, and reported `ok`. The add behind it was applied. A relay did the same with no key.

**Cause.** The endpoint's id was all that a connection needed to join its session, and nothing after the handshake was signed.

**Fix.** Each run of a node has an X25519 key pair, and a connection's secret takes the cluster key and one of the two private keys. A session
belongs to the origin's public key, and an incarnation to the target's. Seals are UMAC-64 under that secret. A secret from the cluster key and
the nonces alone would be known to a member that relays, and a MAC of the XXH3 would pass any change that keeps the XXH3, which is easy to make.

**By name**, a new endpoint is now safe too. A claim writes its node's incarnation beside its entry in etcd, in the same transaction, and `Registry::connect` reads both in one request. The endpoint then begins as if it had met that process,
so any other gives `peer_restarted`.

**What is left, and why.** At first contact by address the origin has an address, a handle and the cluster key. A member on that port can show all that the peer could,
and by promise 6 one working lane must be enough. So no handshake can tell them apart, unless addresses or handles come to hold a public key. A reset must take a restarted peer (promise 9), whose key is new, and endpoints
never ask etcd. So where members are not trusted, `connect` by name again in place of a reset. A `lookup` takes an address, so a liar can answer it, though work by that handle still goes only to the named process. An entry of an earlier release has no incarnation.

Each way of telling the liar apart that was thought of fails:

| The origin could | But |
|---|---|
| Ask for proof that the answerer knows the region's key | Any member can look up a published handle, and with `lookup` the liar hands out its own |
| Check a hash of the public key in the region's key | The 64 bits would have to be both a secret and a hash, and half of them is too few for either. And keys of earlier releases are random and must still work, so the liar would plead one of those |
| Check port ids and host ids | The liar gets them by dialling the peer |
| Refuse, after a reset, keys that the old process had accepted | The caller would get `bad_key`, as after a restart, look the handle up again, and get the liar's |
| Wait for the other lanes, or believe most of them | The peer need only be slow, and one working lane must be enough |

**Cost.** Wire version 6, and the library needs Nettle. The handshake has one more packet each way, and no more round trips, but half of one more through a proxy. One that leaves Nagle's rule on
makes first contact wait 44 ms for a delayed acknowledgement, as it nearly always did before. Meeting a node costs each
end about 70 µs. A busy connection with a key has 5 KiB more. A peer that restarts between `connect` by name and the first operation now gives `peer_restarted`. And if etcd is restored with a predecessor's entry for the same address, `connect` fails until the living node has written its own. The cost in speed is in [what the fixes cost](../what-the-fixes-cost.md).

**Test.** `Squatter.*` in tests/hostile, of which five fail without the fixes, and `KnownIssueAMemberThatAnswersFirstPassesForThePeer` shows what is
left. `Signed.*` in tests/lanes drops, replays and reorders chunks.
