# Chosen ports make no successor

**The problem.** Ranks that share a range of ports draw from it by lot. After a restart, a lookup by [an old address gave another rank's value](bugs/restarted-rank-answers-for-its-neighbour.md). A fixed port says that someone meant this node to be there. A chosen one says nothing.

| Option | Outcome |
|---|---|
| The acceptor refuses a dial that seeks another incarnation | It would protect old diallers, with no change to the wire. But a dial also seeks the owner of a stale handle, and the acceptor cannot tell that from a lost pin. Every stale handle at a default node would give `peer_failed` after 2 s, in place of `bad_key` at once. Rejected on paper |
| The verdict says that the port was chosen, and the dialler counts that as no match | Chosen. One spare byte, under feature bit 2, and one condition in `Outbound::Access::meet` |
| Judge the whole address: a successor must hold one fixed port of it | A restart would behave differently if it happened to draw its other ports again. Judging each lane alone makes it the same every time |
| A `name` in the settings and in addresses | It would let a rank with chosen ports be succeeded. But such a rank could never count on its ports, so no program loses anything that worked every time. Not built |

One layout did work every time: a range with just enough ports for one node. So a range that a node's own lanes fill counts as fixed.

The error is `peer_failed`, after two seconds, as when the peer restarts on other ports. `peer_restarted` would say that a reset can succeed.

**Under load.** Eight ranks filled a range of eight ports, and three restarted every 0.1 s or so, for 30 s. Meanwhile 32 threads looked up the last twelve addresses. One run each, on three cores:

| | Right | Another process's value | Errors |
|---|---|---|---|
| Before | 46,498 | 36,978 | 759 |
| After | 1,140 | 0 | 480 |

There are fewer lookups because each error takes its two seconds. Nothing is added to the path of an operation.

## Mooncake

Its names are typed text, so they carry a tag of the process. A fixed port now has one too, and a sender that has seen a restart refuses every address until a probe.

| Option | Outcome |
|---|---|
| Refuse only addresses that the dead process was seen to have | As before. It misses [later buffers](bugs/dead-peers-later-buffer-is-not-refused.md), and needed a set of ranges for each process, now deleted |
| Ignore the given port, as newer Mooncake does | Breaks firewalls, and peers that have the port in their settings |
| A tag that never leads to a successor, as for a range | Breaks programs that keep a name and probe after a restart, as the manual told them to |
| A tag whose successor awaits a probe | Chosen. The engine publishes that its port is fixed. A sender that takes the new name needs no probe at all, where it used to |

**Cost.** A sender that goes by a bare fixed port or a name in etcd, and never probes, used to keep working after a restart where the addresses differed. It is now refused. A program that checks that a fixed port is below 65,536 fails at once.
