# A machine at half of its capacity jams for good after one short outage, if each sender meets it rarely

**Status:** fixed.

**Found by** an independent model that tested overload.

**How it showed.** One machine has 16 ranks behind a link of 2,000 packets a second, with a queue of 100 ms. 512 nodes each hand it 4 KiB on a new endpoint every four seconds, which fills half of the link. It is cut off once, for 1.5 s, and does not recover while the load lasts. On ea3e00eb:

| | Dials a train | Goodput, of 125 a second | Link | Trains that fail |
|---|---|---|---|---|
| Before the cut, and in the control | 1.0 | All | 50% | None |
| From the heal until the load ends | 24 to 26 | 18 to 25 | Full, and 7,000 drops a second | 84%, with `peer_failed` |

No node holds anything, and work for another machine is not affected. That was so in 4 of 4 runs, and in none of 4 controls. d1fd20d7 has it too. In single runs:

- Lasting endpoints jammed too. At 56% of the link, goodput after the cut was 14 of 240 a second.
- 1,024 nodes at 50% of 3,000 packets a second jammed. The same load from 4 nodes failed nothing, and 768 nodes at 35% recovered within 6 s. So did blocks of 2 MiB from 256 nodes, at 60% of 500 Mbit/s.
- On a link that allows bursts of only 20 packets it needed no outage. A chance bunch of contacts made a queue, and after 24 s 85% failed.

On dc566761, 1,045 of the last 1,505 trains failed.

**Cause.** A first contact whose answer is a few milliseconds late dials every lane, and then replacements every 150 ms (src/protocol/dialer/dialer.cpp). So a queue multiplies the load by 3 to 25.
The defences need evidence that such a node never gets. A sparing search takes three late connects within 4 s, and eight late peers (src/protocol/admission/silence.cpp). A node here has one contact in 4 s, and most of those fail and give no sample.

**Fix.** [The new search](../the-new-search.md) asks by datagram, and delay earns no dial. In the same scene none of the last 1,486 trains failed.

**Test.** tests/scenes/rare-contacts-survive-an-outage. It needs its four cores, and is not judged if they are too busy.
