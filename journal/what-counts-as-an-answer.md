# What counts as an answer

Promise 6 was broken in three ways, all about the clock that ends in `peer_failed`. None gave a wrong answer.

## Late: a target that hears nothing still spoke

**The problem.** With all of an origin's packets dropped, and one connection reset at the target 1.9 s later, `peer_failed` took 3.9 s. A target that loses the
connection on which it spoke last repeats its acknowledgement on the others, in case that was lost too. The origin takes any byte for an answer.
The simulator had both faults, but its checker counted bytes just as the origin does. It now has a *deaf* weather, and a checker that ignores what a deaf target says after a silence:
52 seeds of 3,000 failed on the old code, and none of 30,000 on the new.

**The options.**

| | For | Against |
|---|---|---|
| The origin counts only what is new: progress, or a probe's answer | No change at the target | Unasked news can *be* progress, which was made before the outage and never acknowledged. And a heartbeat in mid-frame has nothing new, but is proof |
| A bit in the header says "unasked" | Exact, for whole frames | The origin also counts bytes that it cannot read yet: part of a sealed record, and what waits in its socket at the deadline. It has to, or a slow lane and a busy node would fail living peers. Each would need a rule |
| Send no such news | Least code | A spent extra stream can take the last acknowledgement with it, and the work then waits for a timer |
| **The target speaks only if it has just heard** | Every byte is then proof, read or not. "Hold" and "go" had that rule already, so both now share one function | News may come 50 ms after the last byte that was heard, as a heartbeat may |

Only the last was built; the others fell to the cases in the table.

**A wrong guess.** The first test on real sockets reset the connection after 1.7 s, and passed on the old code. Under the fault injector a deaf target's challenges still get out, so after a second
the origin has traded its old connections for half-made ones, and the news has no way in. After 0.7 s it fails on the old code (2.71 s, three runs of three). The history check has the original case, with the kernel's drops.

## Early: a held endpoint that never rested

A held endpoint rests between probes, 150 ms apart, and waking started its 30 s again. If an answer took longer than that, the next probe was due already, so it never rested, and failed after 30 s
of answers. The 30 s now start again whenever it is held, is owed nothing, and has heard. Four of six runs of the reproducer failed so on the old code.

## Early: rivals that never finished a handshake

The other two of those six failed after 6 s, as one run had before, unexplained. A relay that logged every read showed why. The lane's one connection was in TCP's back-off behind a full queue.
A new one would have worked, and one was dialled every 150 ms, in place of the last. But the round trip was 200 ms, so each was closed before its challenge had come. That holds for any path
whose handshake takes over 150 ms, which is a round trip of 50 to 75 ms: no connection that stops there is ever replaced.

A rival now has four round trips, if that is longer. The endpoint's *shortest* round trip is used, and not the time that the last handshake took: that may have had an outage in it, and the next outage would then outlast the deadline.
The lane's own was tried first. A review found that one probe which sat out a stall could make it 100 ms, and space the rivals 400 ms apart on a LAN. So one long lane among short ones is not covered.
The estimate is capped at 100 ms, so paths much longer than 130 ms still cannot replace a stuck connection.

With both cures, six runs of six lasted their 50 s. A table here once claimed 10 failures in 24 short runs before, and none after. It was wrong: the second program had been
compiled against the other tree's headers, and had exited at once.

## Late again: rivals that were turned down

A review of the next lane policy found this in both. On a congested path a rival that comes before TCP has had its chance is turned down, and its welcome counted as an answer. If the path then passed
only handshakes, each new connection was mute, each of its rivals put the deadline off, and `peer_failed` took 30 s. A protocol test shows it.

| Option | |
|---|---|
| Such a welcome counts for nothing | Exact here. But simulator seed 5202 then fails a peer whose lane was sound for 685 ms: we had turned down the one connection that could have shown it |
| It counts until a rival is let in, and none is turned down for a connection that never answered | Two tests of redials under congestion fail: three lanes' worth of replacements for one |
| It counts until a rival is let in, and only if the connection that we keep is from before the silence | 2.0 s, and 50,000 seeds pass. Of the million, 69748 and 240719 fail a peer whose lane was sound for all the 750 ms that we waited, and broke just as we stopped |
| No rival is turned down after 550 ms | Would be exact both ways. Not built: a policy that lets them in after 375 ms [replaced 1,468 lanes](rivals-on-an-overloaded-fleet.md) on overloaded machines |
| **It counts, but not if the connection that we keep was made during the silence** | Never early, and one condition. On such a path `peer_failed` takes up to 2.75 s, which promise 6 said for a while |

Since then the question has gone away. The [one rule](one-rule-for-a-late-lane.md) turns a rival down only if the peer has been heard anyway, so its welcome counts for nothing, and the deadline is 2 s again.
