# A budget for repeats, and a first window that a lease can cross

**The problem.** [One burst of gets jammed a link for good](bugs/burst-of-gets-jams-a-link-for-good.md). [The one rule](one-rule-for-a-late-lane.md) waits for a lane as long as its copy would take, but for 300 ms at most, and there a copy takes seconds.

Figures are of real processes on one shared machine, one run each. "Useful" is the finished blocks' part of what crossed the link in 30 to 40 s, so unfinished blocks count as waste.
The scene is 128 extra blocks of 1 MiB at 100 Mbit/s and half load. On busy cores the burst itself was spread out, which is milder, so rows differ by 0.1 for no reason.

| Tried | Gets | Puts | |
|---|---|---|---|
| Before | 0.45 | 0.47 | Never recovers |
| No hedge at all | 0.99 | 0.98 | So hedges begin it |
| No hedge before 1.5 s | 0.97 | | Every failover waits as long |
| Each endpoint's own budget, from its own rate; a slow hedge hangs up | 0.73; 0.15 in a sharp burst | 0.66; 0.08 | Most hedges came before the endpoint had seen enough |
| The node's budget, once work takes 300 ms; a lane that stops for 1.5 s is left anyway | 0.89 | 0.91 | 38 of 500 convoys and 34 of 150 sieges stood still in the simulator. At three times the link, 0.13: the exception fed itself |
| **The node's, once work takes 1.5 s; the exception after 8 s** | 0.79 to 0.91 | 0.87 | |

The budget is the node's since the usual endpoint is new. It binds only in a crawl, because the last budget made real failovers wait. A lane that is found late within 100 ms is exempt. So is one whose sibling answers within 2 ms: in seed 333 of `gridlock`, a lane stalled just after the link had emptied.
Those two were meant to keep a sound peer from paying for a congested one, but [held only on a short path](bugs/slow-peer-keeps-work-on-anothers-dead-lane.md). So a lane with a clear sibling is exempt too.

## What failed on the way

- **Telling a crawl by a flight's age alone.** Hedges keep flights young, so a jam hid itself. Time without progress counts too.
- **Counting any arrival as payload.** Probes pass a broken MTU, and 537 of 50,000 seeds stood still. The allowance was then 16 pieces, which the simulator shrinks; it is now 1 MiB there too, so the simulator seldom overdraws it.
- **Counting only reports that show 512 bytes or 2 KiB more.** At 20 kB/s most show none: puts fell to 0.3 to 0.7.
- **Believing the age of puts, and reports that had piled up.** A sender that had stalled seemed to crawl, and 7 of 1,000 seeds of `lockstep` stood still, where none had. It is 3 of 650 now, or 1 without the bound on the window below.
- **Hanging up as a report is read.** The simulator takes that for a refused frame. It is done by the timer.
- **Probing less, and nothing else.** The dialler took the quiet for silence, and dialled nearly three times as much.

## What is left

The first 1.5 to 5 s are free, and their copies stay in the targets' sockets. At 20 Mbit/s with a queue of 20 ms, 128 gets of 256 KiB asked for 80 MB again in that time.
Each endpoint has 20 kB/s there, TCP leaves connections silent for over 8 s, and a third to a half of the link is useful after 35 s. A few trains fail. Only fewer endpoints at once can cure that. tests/known/burst-of-gets-wastes-a-slow-link shows it.

**Cost.** While a node crawls and is overdrawn, a lane that really dies behind a queue keeps its work for up to 8 s.
A get whose reply comes after an outage of 1.5 s passes for a crawl too. In a trace of the saturated history that followed two outages of eight, and the budget refused for 4 s. No failover was seen to be slower.

## The first window

[Writes stood still](bugs/dead-senders-write-lands-many-seconds-late.md) behind a queue that their own first window had built. Seeds of 1,200 in `creep` that stand still, where 0.4.0 had 48:

| | Seeds |
|---|---|
| Before | 314 |
| With the budget above | 303 |
| A window bounded by the rate that has been seen, but a whole first one | 298 |
| A first window of 256 KiB, which a bundle could overrun | 106 |
| ...and which it could not | 56 |
| ...and later ones bounded too | 21 |
| **A first window of one piece, and later ones bounded** | **0** |

One piece for every new endpoint took a cold put of 2 MiB from 1.39 to 1.52 ms, and one of 128 KiB from 0.87 to 0.91 (about 115 of each, side by side). So an endpoint goes by its node's latest put, and a fast node pays once.
A handshake's round trip told the same in the simulator, but a token bucket lets a handshake through at once.
Lifting the bound while a round trip is under 20 ms left 1 standstill in 650 seeds of `lockstep` for 3, but two seeds of `creep` then failed in other ways.

A whole window still leaves for a slow peer of a node whose other puts are quick, and behind a token bucket that passes the first puts at once.

At first only a whole piece on one lane proved a rate, so [small work never left the first window](bugs/small-puts-stay-in-the-first-window.md).

With that limit, congested seeds send 0.2% of their bytes twice, and 0.6% with the planted bug `copies-taken-to-be-free`. So their bound went from 1% to 0.4%, which catches it again.

**What it costs a cold node.** A new process's first put of 1 MiB, over a round trip of 20 ms, took 260 to 291 ms, against 229 to 262 on 0.4.0 (four of each, on busy cores). That is about one and a half round trips in the median, where an earlier tester saw three to five. Nothing simple was found: the wider first windows above bring standstills back.
