# One lane first

**Problem.** Among 4,096 nodes the usual train is four blocks of 32 KiB, to a peer that is cold. It used one lane, and paid for three handshakes.

**Choice.** An endpoint with no connection dials one fabric lane, chosen by its id so that a node's peers spread over all. It widens:

| When | Why |
|---|---|
| Over 256 KiB waits | That is when a second lane would be given work |
| The lane fails, or is silent for a probe timeout | Failover. The new lanes are probed with their welcome, so that no tick is lost. Delays of our own thread are excused, up to 10 ms |
| After 64 acknowledgements | By then two handshakes are a small part of what the peer has cost, and its failovers need none |
| A reset, or work that any node could do: a ping, a question, a call to a typed address | Identity needs every lane's answer, and a ping is how callers connect ahead |

Widening at a peer's second train would have been simpler, but in `short` half of all trains are warm, so most of the saving would go.

**Gain.** CPU for the 7,488 trains of `short`, with a key, on four cores of a machine that was busy with builds. Within each table the rows were run in turn. No quiet machine was free, and these tails say nothing.

| | CPU, s | Connections opened |
|---|---|---|
| Plain sockets | 3.6, 3.5, 3.7 | 3,600 to 4,400 |
| Before | 10.9, 11.2, 11.9 | 25,000 to 28,000 |
| One lane only for handles that name their process; AES-GMAC too | 10.6, 11.0, 11.6 | 23,000 to 30,000 |
| And own delays excused, and `schedstat` read less often (it was 4% of the profile) | 10.3, 11.8, 11.8 | 26,000 to 29,000 |

| | CPU, s | Connections opened |
|---|---|---|
| That last again | 9.8, 11.4, 10.0 | 26,000 to 34,000 |
| **One lane for bare keys too** | 7.2, 8.5, 6.9 | 18,000 to 20,000 |

So it saves 28%, and leaves about twice plain sockets' CPU, where the aim was 1.5. The counts include refused dials during start-up, and the benchmark's lookup for each pair, which still dials every lane.
The rest of the profile is flat: `sendmsg` 13%, `epoll_wait` 7%, `recvmsg` 5%, and mapping scratch buffers anew about 4%.

**Cost.** A failover of such a peer takes a handshake longer, and a cold peer whose chosen lane is dark is reached a millisecond later. `OneLaneFirst.*` bounds them at 3 and 2 ms, with a round trip of 200 µs.

**Wrong guesses.** Work with a bare key at first dialled every lane, and the benchmark has only those, so nothing was gained. But a key is good at one node alone, and one lane first is just one outcome of the old race among them.
At first every new era began narrow. But an era also begins with bulk waiting, when the target has forgotten the session. And at first any lane that was dialled late was probed
with its welcome, which changed the order in which rationed lanes take turns. Existing tests caught both.

**One dialer.** `Dialer`, `Rationer` and `Scouts` are one class with one `tend()`, and their state in lanes and connections is private to it. The rules of the ration were moved, not simplified.

**Tests changed.** The protocol's rigs call `widen()`, as a node does for a ping. So do a third of the simulator's seeds. `Memory.*` resets each endpoint first, and so still measures three connections a peer.
