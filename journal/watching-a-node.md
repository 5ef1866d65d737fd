# Watching a node

## Timing fences

**Problem.** An endpoint takes three million fences a second. That leaves 330 ns for each, and no room to read the clock twice.

| Option | Why not, or why |
|---|---|
| One fence at a time on each endpoint | A stall of 50 ms would be one sample, and the 50 ms after it a thousand. The tail vanishes just when it matters |
| Every 64th | Fair, but a node with 78 handoffs a second over 511 peers would time each peer once in seven minutes |
| **Groups of up to 32 that were taken together, counted by their size** | Chosen. A lone fence is timed exactly, a storm pays for one sample in 32, and the histogram's count is the number of fences |

The times are those that the protocol is given anyway. So the wait starts when an I/O thread takes the fence, not at the call, and
leaves out the microseconds in the submission queue.

## Logging lanes

| Option | Why not, or why |
|---|---|
| Call the logger where the lane changes | Under the endpoint's lock, on an I/O thread. A full pipe would stop the node |
| Compare snapshots on a timer | Misses any flap shorter than the period, and wakes an idle node to walk 1,022 peers |
| **A bounded queue of values, and a thread that reads it** | Chosen. An I/O thread appends, or counts a miss |

A snapshot's states were no use as events: a dead lane goes between `down` and `connecting` thirty times a second. So the node keeps what it
last told of each lane.

An agent is only a target, and had no lanes to log. It sees a connection reset whether the path died or the origin merely finished, since
origins abort on closing. Logging both would have put three warnings on every lookup. It now waits until the origin has gone on without the lane.

One allowance for the whole log would let a port's 511 failures hide its recovery, and a port scan hide everything. There is one for each lane and event.

**Wrong guess.** A target took any overlap of two connections on a lane for a replacement. `Node::resolve` comes in by one port on
all of its lanes, so each look-up logged three. A replacement now needs a higher generation.

## Ping

An endpoint picks its own lanes and spares the fallback, and a switch to pin an operation to a lane would have been a switch in the protocol.
`stile ping` instead treats each lane as a peer with one lane. The library gained only `Endpoint::ping`, a get of no bytes.

## The HTTP library

Its server checks for a stop every two seconds, which made every agent take that long to exit. The destructor now connects to it until it has gone.

## Under an engine that nobody has edited

Following the manual as a new user showed that none of this could be reached under vLLM: each server took a line of code, and the engine creates the node.
`Monitoring::from_environment` now starts them from three variables, once for `stile.nixl`, the NIXL plugin and the Mooncake engine.

Eight ranks share one environment. A port of `base + LOCAL_RANK` would tie metrics to ranks, but an engine need not set that variable, and a process may have several nodes.
So each node takes the lowest free port of a range, and a rank's port can change when it restarts. A full range stops the node, since a rank that silently has no metrics would fire no alert.
