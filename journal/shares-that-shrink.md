# Shares that shrink

**Problem.** With fixed shares of a half for urgent work and an eighth for small, two targets were missed: other peers' p99 in `stall`, and the bulk p99
in a storm's first moments. We had guessed huge pages for the one and full windows for the other. Both guesses were wrong.

**How we knew.** We logged every run of every task on the hub.

- In `stall` the light traffic takes 7.5% of the threads, out of its 12.5%. Any extra small work left a queue of 3 ms that took 8 ms to drain.
- In a storm the answers are slow at first, so 500 peers open their fallbacks. Those handshakes took their half, from blocks that needed it.
- Once, that never ended. Small work waited 150 ms, so every peer dialled rivals; the rivals took half the time, so small work waited 600 ms. **The hub had a second
  steady state**, with a twentieth of the fences and blocks 130 ms late. Stopping it for 300 ms puts it there at will: that is now `storm --pause-ms`.

**Options.** Inward `storm --own-cores`, twelve runs each, in turn. Bulk p99 in ms, against a control of about 3.8:

| | Median | Worst |
|---|---|---|
| Fixed shares | 7.3 | 27 |
| A short line of small work gets a half | 4.6 | 29 |
| ...and no fallback before 100 ms | 7.5 | 26 |
| ...or a long urgent line gets a quarter | 4.0 | 20 |
| ...that, and rivals half as often after "busy" | 3.8 | 11 |
| ...or a long urgent line gets an eighth | 4.0 | 5.2 |

After the pause, fixed shares left the hub in its second state in four runs of six (p99 181 to 291 ms). With a quarter or an eighth it recovered in all 24, with or without the slower rivals.

**Chosen:** a line's share shrinks as it lengthens, urgent work's from a half to a quarter and small work's from a third to an eighth. An eighth for handshakes
measured no worse, but by our arithmetic a saturated node with one thread would then keep 511 new callers waiting past their deadline. A third and not a half, because `stall` is the
same with either (2.0 to 2.1 ms, against 3.4 to 5.4 with an eighth) and blocks at half capacity need more than half.

The outward storm had a cause of its own. An endpoint that had once been urgent stayed so for four runs, so all 500 began the storm in that line. With one run,
the slowest block took 3 to 7 ms and not 4 to 11, in six runs each.

**What failed: fairness by time within a line.** A 4 µs run waits behind forty of 700 µs, so we tried self-clocked fair queueing, with a task's last run as its cost. Under the history check, overloaded,
the slowest probe went from 256-459 ms to 744-1,215, in four runs each. We suppose that a run which the kernel had preempted looked long, and its task paid for that. It was not committed.
