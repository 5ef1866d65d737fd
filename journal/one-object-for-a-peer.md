# One object for a peer, and one budget of dials

**Problem.** What endpoints shared lay in hashed tables of 512 peers and 256 ports. Among 4,096 peers every place had a living peer in it, so no verdict was
passed on, and silent ports evicted each other. And nothing bounded the node's dials: 256 dead peers, each owed a byte, were dialled 27,000 times a second, and
a living one kept a quarter of its rate.

## The Peer

`Peers::at(lanes)` gives the one `Peer` that endpoints with those lanes share: liveness, silent ports, and its part in the budget. It goes with its last endpoint.

- **It is keyed by lanes, not by incarnation.** A dead peer that was never met has no known process, and one endpoint's silence says nothing of another that has other lanes to try.
  `Peers::find(incarnation)` is a second index, filled by handshakes. It is how a new endpoint with one dead lane finds the others.
- **Debts stay in their ring.** A debt must outlive every endpoint, and be recorded when memory has run out. An evicted one only raises the node's cutoff.
- **Round trips and rates stay with each endpoint.** Sharing them would help only a second endpoint to the same peer, and the cold case is the first.
- **The grades of a match stay.** Removing them was not tried: calls have since come to depend on them.

## The budget

| Option | Why not, or what it gave |
|---|---|
| A token bucket for all redials | Not built. A living peer that refuses for 50 ms would wait behind 1,024 dead lanes, for up to 2 s |
| Turning dials down in the node, as for spare lanes | Not built. Each still costs a task, and the simulator would not see it |
| **Count the unheard peers, and tell each dialer its gap** | 3,700 to 3,800 dials a second. The living peer kept 94, 68, 43 and 73% of its rate, on a machine that was busy with builds, so the aim of 90% is not shown |

Peers are counted, not endpoints, so a crowd of endpoints to one peer behaves as before. The gap never exceeds the silence so far, so a short outage at most doubles.

It is not a hard cap. Promise 6 needs each lane tried at the last moment, and the simulator holds that a lane which is sound for 600 ms is found. So a dead peer still costs about 45 dials in its two seconds,
where it cost over 200. Sending only one scout for each lane would save a quarter of those, but 1,024 of them fall due together and make the timers late, and a scout that is late is never sent.

After a split, each peer would be found up to 400 ms late. So the first that answers lifts the budget for 40 ms, at most once a second.

## Peers that refuse: tried, and taken back

A living peer still lost a fifth of its rate: it kept 80 and 78%, at 3,800 dials a second. But a refusal on every lane says more than silence does, and the next dial's result comes at once.
So in commit 3618e4d0 such a peer kept strictly to its gap, ticked every 80 ms, and had one round of dials *at* the deadline in place of four before it. A late timer cannot miss that round.

That left 1,600 to 1,800 dials a second. The living peer kept 109, 99, 104 and 108%, and 97% while each dead one was reset as it failed. Those are against the lower of its rates before and after, on a machine with other
loads, which flatters them: against the mean, the last is 91%.

But among 300 such peers, an independent test had living ones refuse for 1.3 s and then get one lane back, and some got `peer_failed`: in 9 outages of 48, against none of 24 before. That lane's turn might not come for 1.6 s, so all hung on one dial with 100 ms to succeed,
among a thousand others. That is the likely cause; it was not traced. A false error is worse than a fifth of the rate, so the aim of a tenth is still missed.

## What dead peers must cost

Measured again on a busy machine, where the living peer fills the sender's two cores with 2,200 handoffs a second: it kept 49, 61, 56, 72 and 72% of its rate, at 3,750 dials a second. A profile of one more run says where the sender's time goes:

| | Share of its CPU |
|---|---|
| `connect()`, which on loopback includes the refusal | 6.3% |
| `socket()`, its options and `bind()` | 3.4% |
| The rest, by difference: ticks 20 ms apart, closing, tasks and handshake state. None of it is over 1% | About 13% |

To try 1,024 lanes every 400 ms takes 2,560 dials a second, and the first two rows would then be 6.6%. So a tenth needs everything else to be four times cheaper.
Fewer dials or ticks would do it, as above, but a living peer among the dead would be found later. Connecting a refused socket again would save only the second row. Nothing was changed, and the aim is still missed.

## A channel's fields

`OriginChannel` had 19 loose fields left for its buffers and its health, written from a dozen files. They are now private to `SendBuffer`, `ReceiveBuffer`, `DeliveryTimes`, `LastHeard`, `ReplyMeter` and `ReportQuota`.
What names it and what its driver owns stay public, as do `state`, `welcomed`, `slow`, `invited`, `wakeup_queued`, `debts_seen` and `copies`. It is still 408 bytes, and the traces of 900 seeds in six kinds of weather were the same, line for line.

## Tests renamed

`APeerBoard.*` is `APeer.*`, with the same scenes and assertions. `RedialPace.AFewDialAtOnceAndTheRestTwoAMillisecond` is `TheDialBudget.LetsAFewSpareLanesDialAtOnceAndTheRestTwoAMillisecond`.
A quarter of the simulator's seeds now run with a gap, under the same checkers.
