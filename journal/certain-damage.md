# Saying `damaged` only when it is certain

**Problem.** On shaped links, with pauses and kills and no flipped bit, a target sometimes logged `damaged`. Once is an alert.

A lent page that breaks its seal was either damaged, or changed by a caller that had its buffer back. The target
[told them apart](checksums.md#details-that-the-format-follows-from) by whether the origin then dialled again in the same era.

## What happened

We traced every broken seal and every hello through four congested histories of three minutes. Seals of puts that were still wanted
broke 79 times, and one was called damage. Its target had just been stopped for three seconds:

| Seconds after it resumed | At the target |
|---|---|
| 0.58 | It accepts a new connection from an origin that is still waiting |
| 0.71 | A seal breaks on the old one. So the origin has given up since, and its caller has changed the buffer |
| 0.73 | The new connection's hello gets through the queues, in the old era: `damaged` |
| 1.66 | The origin's first hello in its next era |

The rule took the order in which things arrived for the order in which they happened.

## Options

| | |
|---|---|
| Never log lent pages as damaged | Certain, but where pages are lent they are nearly all the bytes, and bad hardware would raise no alert |
| Wait a while for the origin's reset | Another guess at how long a queue can be |
| Wait until the origin confirms the put | Certain. But it confirms only with its next frame, which after a train's last put may never come |
| **Count only a hello on a connection that was accepted after the seal broke** | Certain, since the hello answers our opening. It needs no timeout, and only the target's clock |

The proof is about the origin and not about a lane, so any connection may bring it. That also covers extra streams, whose
lent pages were counted but never logged. By this rule, none of the 79 is damage.

**What is left.** If the origin had a replacement on its way already, and dials nothing more in that era, true damage to lent pages shows only in
`seals_broken`. So does damage to a copy that was no longer wanted. And a caller that changes a buffer too soon still looks like damage.
So a test on real sockets cannot demand that the first broken seal be reported. One demands nine in ten on a lane's own connection, one that an extra
stream's are reported at all, and the rule itself is tested without a clock.
