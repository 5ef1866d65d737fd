# Trying to break identity and transfers

Identity, transfers, notifications and grants were new, and tested only by those who wrote them. So a model that wrote none of them
listed their promises, and drove the Python package under real faults: in network namespaces, with a cluster key and default settings.
Every verdict is by what was in memory. The rules came from the documents. Some scenes were suggested by reading the source.

## The promises

| Of | Promise |
|---|---|
| A handle | Work goes only to its owner |
| An address with an incarnation | Only that process answers, until it is lost |
| A reset | Nothing earlier lands afterwards, even if another process answered it |
| A restart, a new pod, a standby | A reset and fresh handles are all that it takes |
| A name | The later claim wins, through a restore too. A living holder keeps it |
| Mooncake | No write lands in a replaced process, nor an abandoned one on a later one. Transfers go on within the lease |
| A transfer | It has one outcome, fails alone, rides out an outage until its deadline, and is announced only if whole |
| A notification | It comes once, in order, after its bytes, with its sender. A full receiver holds senders and fails none |
| A grant | It opens only its pages, and nothing once revoked |
| A Python buffer | Its memory is kept alive, and its bytes are its values, or it is refused |
| libfabric | An index stands for one process. Not judged |

## What ran

**[The history check](../tests/history/README.md#transfers-notifications-and-grants)**, which is kept. Seed 1 ran short, and seeds 2 and 3 long. Seed 2 found one bug. After the fixes below it kept every rule,
the timed ones too, over 29,251 transfers and 114,667 notifications.

Forged records show that a rule can fail, but not that the clients would see the fault. So the package was also sabotaged three ways:
a `revoke()` that does nothing, a notification sent ahead of its pages, and a reset that says `ok` at once. The last was missed at first:
the clients reset so often that no request was left in the paused process's sockets. They now reset once in a thousand notifications, and all three are caught.

**About 75 single scenes**, which are not kept. Restarts on the same ports and others; standbys with all of a peer's addresses or some, and with clocks
that differ by months; relays that hold bytes or hellos and deliver them after a reset, a revocation or a success; stops of either end for up to 14 s;
a receiver that takes nothing for 36 s; an outage of 40 s; and etcd stopped, cut off, emptied and restored. As a control, the identity scenes ran on the code from before
expiry and the pin: ten showed a write landing after a reset, and six a lookup answered by the wrong node. Some 50 cases tried real PyTorch tensors and indices.

## What was found

| Finding | Now |
|---|---|
| A peer's first lane is private, and leads to another rank on the sender's host. After a pause of 2 s, a reset succeeded at that rank, and a notification went there with `ok`. The living peer's handle then gave `bad_key`, and transfers did not ride out the pause | Fixed, and checked again with three more scenes |
| On such hosts, a lookup by the old address gave `peer_restarted` after an ordinary restart | Fixed, and checked again |
| After `tensor.data = other` or `set_()`, a pull wrote into an unrelated tensor, and said `ok` | Fixed, and checked again. `resize_` and `share_memory_` still do that, and the manual forbids them |
| With hundreds of transfers held by a full receiver, an outage of 3 s failed one, far inside its deadline. New notifications went ahead of the repeated one, so the receiver forgot it | Fixed, and checked again |
| One slow Mooncake sender stopped every writer of its peer for 5 to 7 s, even if nobody's bytes overlapped | Fixed: a small write now waits 0.07 s at most |
| Etcd stops for 3 s in every 4.7. Mooncake's writes then fail, though no outage nears the lease: the holder is never sure again | **Open.** The manual says that they go on |
| A holder that answers, but is cut off from etcd until its entry expires, loses its name to a claimant | Fixed, and checked again |
| The first Mooncake write to a peer that was stopped for 14 s can fail, as its entry has expired | **Open.** Seen three times, and not in the last 13 runs |
| A successor with only one of the later lanes answers no reset | As documented, and as before |
| A list of a torch mask's elements is taken for the indices 1 and 0 | Fixed |
| Once, a Mooncake peer that had been stopped for 9 s refused every connection from then on, and printed nothing | **Unexplained.** Its exit status was not recorded. It did not recur in about 280 more stops. A test of a frozen peer showed the same three times, and in the one log that was read the refusals began before the peer was woken. A stopped process runs no code, so that one was ended from outside |

## Wrong guesses

- The checker wanted two seconds of a transfer's own before `peer_failed`. One that is cancelled may end sooner, if the peer's silence began earlier. The manual says so, and the rule now does.
- On a machine with twice as much work as cores, three transfers to a dead peer ended 0.6 to 0.8 s after their deadline. Their client had itself stood still for over a second.
  The limit of 0.5 s stays. Clients now record the kernel's account of their waits, and such a run is not judged.
- That excuse at first covered both timed rules, and called the real failure of a held transfer "not judged". It now covers only lateness.

## Not judged

libfabric; the C API; nodes with no key; a member that lies; a process paused in the middle of a copy, and so the debt that it is owed; clocks that drift or stand still;
etcd of several members; more than seven peers under load; and speed.

## What the first whole gate found

It ran at e2e381e, on a machine that was busy with other builds.

| Failure | Cause | What was done |
|---|---|---|
| A reset waited 850 ms while one lane was dropped, long after its endpoint had reported the restart | The endpoint forgot that its process was lost | It remembers. The history's rule excuses a silent lane only until the restart is reported |
| Under TSan, two resets after an ordinary restart ended with `peer_restarted` | By reading: excusing the origin's own delay moved the start of the silence, which discarded what each lane had found | Findings last until the peer is really heard |
| Two tests of slow lanes under TSan gave the lane too large a share | Not shown. The load average was near 100 | Nothing. Each then passed ten times of ten on a quiet machine |
