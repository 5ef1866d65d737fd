# A lane that is presumed fast

**The problem.** With the [one rule](one-rule-for-a-late-lane.md), the history check on congested links failed: 3 MiB of gets took 3.5 s, against a limit of 3 s. Of seven more runs one failed too, at 6.0 s,
and five of the others were within half a second of it. A log of every bundle showed the same thing each time. A lane that has shown no rate is presumed to do 4 GB/s, so it wins every byte from siblings that are known to do 1 MB/s.

- **Gets.** The lane of 10 Mbit/s, which had only ever carried puts, asked for the whole window in 3 ms. It then delivered at a seventh of its siblings' rate, and so was never late.
- **Puts.** The second lane to connect took three quarters of a block in one bundle, and its siblings stood idle for 2 s.

The old policy had [a rule for this](gets-behind-queues.md), for gets. We had dropped it with the rest of their controller.

**The cure** is one bound: a lane takes no more than it has been *seen* to deliver in 100 ms. Until then it may ask for one bundle of gets, or take its part of the first window in puts.

| | Longest wait in each run, s |
|---|---|
| Before | 2.2, 2.6, 2.7, 2.7, 2.7, 2.8, **3.5**, **6.0** |
| A lane at its bound is left out when work is shared | 2.1, 2.2, 2.3, 2.4 |
| **It still counts, and the others leave it its share** | 1.9, 2.1, 2.1, 2.4 |

Leaving it out gave the work to whichever lane was under its bound, which was the slow one: later batches took 1.5 times too long in the protocol tests. The bound also cured a first batch beside a slow lane,
for which a test had been loosened from 1.25 to 2. That is 1.25 again.

In the waits that remain, the sound lanes are busy throughout: some connections get [under 1 MB/s](gets-behind-queues.md#what-the-slow-batches-were-doing) from the kernel. The limit of 3 s has less to spare than it had with turns, which kept fewer trains on a link.
