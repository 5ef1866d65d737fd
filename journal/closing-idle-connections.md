# Closing idle connections

**Problem.** At 4,096 nodes a node would hold 24,570 sockets. It must close some, in both roles, and an operation must
not pay for that.

| Option | Why not, or why |
|---|---|
| A list in order of use | A lock shared by all peers on every read and write |
| Close each connection by its own last use | Small operations stay on one lane. The other two look idle, and their origin redials them at once |
| A goodbye frame | New states on both sides, and a close can still cross new work |
| **Count opens and closes; when over, ask every peer when it was last used** | Chosen. Both ends had the timestamps already. A sweep is linear, so there is one in 10 ms at most, and it frees an eighth |

The cap is soft. Refusing a peer that has work would turn a setting into `peer_failed`.

**Wrong guesses.**

- The sweep counted dials that had no socket. So a node with no descriptors at all closed the three connections of its
  one good peer, and could not get them back. An existing test caught it. It now counts sockets, and an eighth of a few is none.
- Closing idle peers was thought to be enough. But when all 4,095 dialled at once, 4,055 of them failed: the listener made
  room by turning away its oldest stranger, and each newcomer pushed out one that was in mid-handshake. Now nobody is turned away
  before 100 ms, and the rest wait in the backlog. None fails. One second did no better. The price is that a flood of silent
  connections slows admission to ten times the strangers' limit a second: 1,280 a lane with 1,024 descriptors, 40,960 at most.
