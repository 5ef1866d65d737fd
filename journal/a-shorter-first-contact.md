# A shorter first contact

**Problem.** In a large fleet nearly every train is a first contact, and on its virtual machines every packet is dear. The aim was 1.4 times bare TCP's segments and twice its CPU time.
This page is about what crosses the wire. [An earlier attempt](a-cold-train.md) stopped at "a write's deadline is in the target's clock, which comes with the welcome".

## Every packet

From a capture of `stile-bench scenario fleet --block-bytes 4096`, with a key and a large MTU. `>` is from the origin, and the numbers are bytes.

| Bare TCP | Before | Now | The calls, now |
|---|---|---|---|
| > SYN, < SYN-ACK | The same | The same | `socket`, 10 `setsockopt`, `bind`, `connect` |
| | > 40 opening | > 104 opening, share | `getrandom`, `sendmsg`. The target: `accept4`, `getrandom`, 3 for addresses, 2 `recvmsg`, X25519 |
| | < 104 opening, share | < 160 opening, share, proof | `sendmsg`. The origin: 3 `recvmsg`, X25519 |
| | > 904 share, response, hello | | |
| | < 472 verdict, welcome | | |
| > 16,416 | > 16,664 bundle | > 17,480 response, hello, bundle | 2 `sendmsg`. The target: 3 `recvmsg`, 2 `setsockopt`, `getsockopt` |
| < window update | The same | The same | The kernel's, inside the first read |
| < 32 | < 144 results, ack | < 616 verdict, welcome, results, ack | 3 `sendmsg`. The origin: 2 `recvmsg` |
| > delayed ACK, at 40 ms | The same | The same | |
| | > a datagram to the fallback, between machines | | |
| 6 segments, 4 crossings | 10 and a datagram, 8 | 8, 6 | |

TCP's third packet already went with the opening, and no message of the handshake had an ACK of its own. Three of the "3.5 control frames" are the hello, the welcome and the ack, and none now has a packet to itself.
An idle connection sends nothing until TCP's keepalive, after 300 s. An origin closes with one reset. A target that goes first sends a FIN, which may be acknowledged.
A warm train after a pause took two acknowledgements, and up to five segments. It now takes one, and three or four.

## What each change gains

Two network namespaces with 64 ranks each, 2,560 trains of which 92% are cold, three runs of each in turn. The machine was busy, and got busier, so only the counts say anything. Switches are of the first, quietest round.

| After | Segments a train | Datagrams | Switches | CPU, ms |
|---|---|---|---|---|
| Nothing | 9.56, 9.57, 9.92 | 0.93, 0.93, 1.08 | 16.2 | 0.93, 0.96, 0.99 |
| No knock where the fallback has the connection's own cards | 9.57, 9.56, 9.91 | 0.00, 0.01, 0.14 | 15.4 | 0.97, 1.07, 0.92 |
| One acknowledgement for what one packet brought | 9.47, 9.71, 9.80 | 0.00, 0.05, 0.10 | 15.2 | 0.79, 0.96, 0.89 |
| One write for each flight, and no read behind it | 9.46, 9.52, 9.51 | 0.00, 0.14, 0.11 | 15.3 | 1.04, 0.95, 0.88 |
| The proof, and work with the hello | 7.68, 7.75, 7.77 | 0.00, 0.15, 0.14 | 13.5 | 0.89, 0.90, 0.85 |

The limit has 5.8 segments, so the ratio went from 1.65 to 1.33. The middle two changes gain little alone. Without them the last one's verdict, welcome and ack left in two or three packets, and it gave 8.9 for a cold share of 96%.

**With jitter.** A cable in user space gave round trips of about 10 to 30 ms, and lost nothing. No first contact then sent a probe, a heartbeat or a second dial, but the watch added about one datagram to each.
At first no work went with a hello while the node saw a queue, so that the contact could still go back into its line. Such jitter passes for a queue, and about three contacts in ten took ten segments.
Without that rule a train took 7.73 segments for 7.96 and 8.01, where half of the trains cross the cable, and the p99 was 90 ms for 105 and 113. Five scenes of full links held, once each.
`first-contacts-survive-a-full-link` applied 109 to 124 operations for 105 to 110, and `few-descriptors-share-a-full-link` 7,927 to 8,255 for 7,973 to 7,991. So the rule went.

## The design

[The protocol](../docs/internals/protocol.md#work-with-the-hello) has the result. These were the choices.

| Option | Crossings | Verdict |
|---|---|---|
| The target speaks at accept | 8 | It accepts only on TCP's third packet, which already carries the opening. `TCP_DEFER_ACCEPT` gains nothing for the same reason |
| Work in the first flight | 4 | It would go, with its region's key, to a node that has proved nothing, and could be replayed. Not built |
| The response in the first flight, and the verdict in the second | 6 | The response's HMAC needs the target's nonce, and 0.4 would refuse one without. Not built |
| The proof counts as the welcome, and the channel is up | 6 | Pacing, credit, `put_off` and every rule of the search would meet a channel that is up and may yet be refused. Not built |
| **One bundle behind the hello, on a channel that still awaits its welcome** | 6 | Kept. The search sees the same states as before |

The clock was the easy part. The hard part was the session: an origin must know its number before it sends, or a retransmission to a target that has forgotten it is applied twice. And the target must keep nothing for a flight that can be replayed.
So the proof reserves a number, and the first hello that names it begins the session. What went wrong on the way:

- **A debt shuts out sessions, and work on its way has none.** Found by reading. A debt now recalls the node's reservations.
- **One mark for the highest forgotten number** made a stranger of an origin whose hello was slow, in 1 of 100,000 seeds, and [of paused senders](bugs/paused-first-contact-is-told-of-a-restart.md). The last 512 are now told apart.
- **That lost what the mark had also done,** and [a held flight landed after a reset](bugs/held-first-flight-lands-after-a-reset.md). The simulator did not find that one.
- **A member could name another's number,** which handlers took for the caller's identity. Sessions now have a second, local number for that.
- **An address of one lane** sent work before it knew that lane's number, and counted it under another. It now waits for the verdict, and gains nothing.

The price: an origin's public key goes to whatever listens at the port, and a first flight that is lost or overtaken is sent again, up to a piece.
Nodes of 0.4.0 were run against this in both directions, 200 first contacts each, signed, encrypted, with no key and with a wrong one.

## What stands in the way

| | Measured | |
|---|---|---|
| Two X25519 agreements | 12% of all CPU time. One takes 42 µs in libsodium, 62 in Nettle and 36 to 45 in OpenSSL | They prove both incarnations, and come to half of the limit's whole 0.18 ms. OpenSSL would be a new direct dependency, for 1% at best |
| The proof's round trip | 2 segments | Only work in the first flight would save it |
| The window update | 1 segment, in bare TCP too | A wrong guess: that widening the receive buffer caused it. Without that it was still there |
| All `setsockopt`; `getsockopt` and addresses; `getrandom` | 0.5%; 0.3%; 0.3% of the profile | Left as they are |
| HMACs; AES key schedules | 1.8%; 0.3% | Likewise |

Where the fallback has a card of its own, each endpoint still knocks once. A node could do that once for each machine.
