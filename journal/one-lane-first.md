# One lane first

**Problem.** Among 4,096 nodes the usual train is four blocks of 32 KiB, to a peer that is cold. It used one lane, and paid for three handshakes.

**Choice.** An endpoint with no connection dials one fabric lane, chosen by its id so that a node's peers spread over all. It widens:

| When | Why |
|---|---|
| Over 256 KiB waits | That is when a second lane would be given work |
| The lane fails, or is silent for a probe timeout | Failover. The new lanes are probed with their welcome, so that no tick is lost |
| After 64 acknowledgements | By then two handshakes are a small part of what the peer has cost, and its failovers need none |
| A reset, a ping, or work that names no process | Identity needs every lane's answer, and a ping is how callers connect ahead |

Widening at a peer's second train would have been simpler, but in `short` half of all trains are warm, so most of the saving would go.

**Cost.** A failover of such a peer takes a handshake longer, and a cold peer whose chosen lane is dark is reached a millisecond later. `OneLaneFirst.*` bounds them at 3 and 2 ms, with a round trip of 200 µs.

**Wrong guesses.** At first every new era began narrow. But an era also begins with bulk waiting, when the target has forgotten the session. And at first any lane that was dialled late was probed
with its welcome, which changed the order in which rationed lanes take turns. Existing tests caught both.

**One dialer.** `Dialer`, `Rationer` and `Scouts` are one class with one `tend()`, and their state in lanes and connections is private to it. The rules of the ration were moved, not simplified.

**Tests changed.** The protocol's rigs call `widen()`, as a node does for their handles, which name no process. So do a third of the simulator's seeds. `Memory.*` leaves the owner out of its puts, and so still measures three connections a peer.
