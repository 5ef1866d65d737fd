# A drain needs a word from a sender that leaves

**Problem.** A sender hangs up when it exits, and also when it hears nothing. The drain told the two apart by guesses: when the sender had come, and what had become of others of its host. Each guess that let short-lived clients go [lost a latecomer's blocks](bugs/polled-drain-forgets-a-latecomer.md), and without one [the drain never ended](bugs/pods-keep-a-drain-from-ending.md).

**Chosen.** The guesses are gone. A sender that has brought work is done if it says so, if its ports refuse twice with two seconds between and no sign of life, if another process has them, or if it hung up itself and has not been heard for as long as a session is kept.

- A draining node offers a feature in its handshakes. A node that has seen it calls that peer as it closes, to say *goodbye*. Nodes that meet no drain send nothing more. `stile ping` always says it.
- Signed datagrams are signs of life, which no firewall can forge. A question now names its process, in a field that was zero.

| Scene | Before | After |
|---|---|---|
| A latecomer that cannot be dialled hears nothing | Succeeds, 8 blocks pending | Waits |
| A firewall resets all of a sender's TCP | Succeeds, 6 pending | Waits |
| It does so for a moment, and then all is silent | Succeeds, 6 pending | Waits |
| A sender hears nothing for a minute | Succeeds, 6 pending | Waits |
| A pod every 3 s | Not done in 110 s | Ends with the session of the last pod before it |
| Three clients on the default lanes | Not done in 20 s | Ends at once |

Only this was built. The others were rejected on paper:

| Option | Why not |
|---|---|
| A last frame on each connection | An endpoint closes before its node does, while other endpoints or an outbox may have work. And the reset that follows can destroy the frame |
| A goodbye to every peer, draining or not | Every node's close would dial all its peers. It would save the 40 s for a client that left just before the drain |
| A goodbye by datagram | It is not repeated, and without a cluster key any user could forge it |
| Wait 40 s for every sender that says no goodbye, whatever its ports do | Every crash would hold a drain past its default 30 s, against the promise of two seconds. Nor is 40 s a bound, since a deadline may be longer |

**Cost.** A node that has met a draining peer, and has not answered it that it has no work, takes three round trips more to close, or a second if that peer is silent.
Clients that bring work and say no goodbye, since they are killed or run 0.4.0, now get the full wait whenever they come. So they keep a drain from ending if they come more often than every 2 s, or every 40 to 50 s if they cannot be dialled. The drain then fails, and names one. Not to lose work comes first.

## What cannot be told

A drain knows only the packets that reach it. In these pairs they are the same, so whatever ends the drain for the first ends it for the second.

| A sender that has gone | One that lives, with work |
|---|---|
| It was killed, so its host resets its connections and refuses at its ports | [A firewall does both](bugs/drain-takes-a-firewall-for-a-death.md), and stops its datagrams. Only if its dials still get out is there a difference, but those never complete, and so prove nobody |
| It exited before the drain began, or was killed, and its address has gone or cannot be dialled | [It hung up, and is then cut off](bugs/drain-outlasts-a-cut-off-senders-sessions.md) for over 40 s, with a deadline that is longer still |
| It was a health check, which only looked | It has only looked, hung up, and is cut off before its first work arrives |

To be safe in these, a drain could never end after a crash unless the operator vouched for it, or senders would have to tell their deadlines ahead of their work. Both are new features.

Two waits are left too. [An idle sender that cannot be dialled](bugs/firewall-blocks-a-drain.md) makes no handshake, so to tell it takes a frame on its own connection, and a call back. [A dead pod behind a mapped port](bugs/dead-pod-holds-a-drain.md) says no goodbye.
