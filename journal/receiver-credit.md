# Receiver credit

*Overtaken: credit is now [room](taking-turns.md#room-at-a-hot-receiver).*

**Problem.** In `hot`, overloaded, the luckiest of 200 equal senders got 1.5 to 2.1 times what the unluckiest did, against a limit of 2. Each kept a whole
window in the kernel, 1.5 GiB in all, and nothing at the receiver bounded that.

**What to share the budget by.** Counting the senders of the last quarter second would punish a hot node that keeps up: 200 of them take turns, and each needs its whole
window when its turn comes. What matters is how many wait *now*, and the scheduler knows: it is the length of the bulk line. A node that keeps up has no line, and gives no limit.

**Options.** Six runs each, in turn; medians, and the range of the shares.

| | Largest share over least | Overloaded, handoffs/s | TCP's peak, MiB |
|---|---|---|---|
| No credit (cccf6c6) | 1.58 to 1.82 | 4,400 | 1,565 |
| **256 MiB shared, in every acknowledgement** (a3a89bd) | 1.06 to 1.10 | 4,200 | 1,544 |
| ...and an endpoint opens with one block, until it hears | 1.08 to 1.13 | 3,990 | 747 |

The rates overlap from run to run (3,256 to 4,667 without credit), so the 5% may or may not be real.

**A wrong guess** was that credit would lower the peak. The peak is the opening: 200 senders have written their windows before the first acknowledgement. The third row
cures that, in one line that we did not commit. But the usual endpoint is cold, and every cold train would wait a round trip after its first block, to save memory in a burst that the kernel survives.

**The trap** is a window that shrinks while it is full of bytes that carry no flush: nothing would ever be acknowledged, until a probe. So an endpoint that owes a flush may send one more bundle.
The simulator changes the credit at random in a quarter of its seeds, and meets that case 10,000 times in a million.
