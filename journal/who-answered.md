# Who answered, and which lanes it has

**Problem.** The handshake proved the key and nothing else. A peer restarted on its first port, a neighbour got one of its
old ones, and `lookup` gave the neighbour's value as success. And `connect("host:port")` used one lane without a word.
Both wanted the acceptor's address in the handshake, so they went into version 2 together with ranges of versions.

**Who checks.**

| Option | Why not, or why |
|---|---|
| The origin, holding its hello until the verdict | One more round trip for every cold lane, and the usual endpoint is cold |
| The origin, with the hello sent as before | The neighbour keeps a session. Nor does the origin know where a node listens, only what it advertises |
| **The acceptor: the response says whom it wants** | Chosen. No round trip, and the wrong node never reads the hello |

**What counts as wrong.** "The answerer's name is the address's first lane" refuses relays, NAT, and any selection of lanes
without the first. So a node refuses only when dialled at a socket of its own, and is also the right one if it has every lane given.

One case cannot be decided from one connection. With only the first lane behind a relay, the direct lanes see an address whose
first port is unknown and whose others are theirs. So does a neighbour that has all of a peer's old ports but the first. A wrong answer
is worse than a lane that is down, so both are refused, and whoever has answered behind the first lane is taken on the others from then on.

An endpoint could also have kept to the name that it first met. It does not: an address would then mean one thing to an old endpoint
and another to a new one, and a peer that restarted with only its third port kept would be refused for ever.

**Sizes.** The messages have room for sixteen lanes whatever the node has: 808 bytes in all, where there were 132. A length
would need its own checksum before it could be waited on. What hashing the extra bytes costs a dial has not been measured.

**Learning.** The first hello leaves as lane 0 before anyone knows which lane that is, and the target keeps generations by that
number. Dialling again under the right one would cost the round trips, so lane 0 and the real number trade places in the node, and the
protocol only learns that its table can change. A given lane that turns out to be the fallback would have held its work for the
fabric's 10 ms of grace; there is no grace then.

An old address given to a new endpoint is not corrected. It looks exactly like one with some lanes behind a relay.

**Found on the way.**

- `stile ping` tested a lane by connecting to it alone, and would have reported the other lanes' health as that one's. It now gives the lane twice.
- `resolve` promises that any one of several ports will do, so it cannot be strict. It takes any answer, and asks again strictly if the
  ports do not name the node that gave it.

**Evidence.** Of 26 tests with real nodes, 18 fail on the code before; the other 8 are what had to keep working. With the ranges taken out of the MAC,
a test and the fuzzer's corpus both fail. Each of the handshake's 6,464 bits, flipped, is reported as damage. The simulator gives one lane in a sixth of its
seeds, and catches an origin that learns nothing at seed 3,944.
