# What etcd forgets about a name

**Problem.** [The later claim wins](the-later-claim-wins.md), but only if the two meet. Independent models found seven ways in which they did not, or met wrongly: a release erased the later one,
a successor came back too slowly, or a claimant went by an absence that was stale or had just been caused by a restore.

**The rule.** Whoever acts on an absence first gives the absent one time to write, and acts only if nothing has been written. Whoever may have seemed absent writes, and is quick enough.

| Who acts | On what absence | Who writes, and how soon |
|---|---|---|
| A claimant takes a name | No renewal | The holder, in the first renewal after it may have looked dead |
| A claimant takes a vacant name | No record, in an etcd that has been within reach for two renewals and a second | The holder, which asks every member in each interval |
| A holder is sure again | No later claim for two renewals | The successor, at the pace of the node that it replaced. A release leaves its record for a day |
| A successor offers memory | No loss of its claim for a name lease and two renewals | Nobody: it reads its claim at the end |

## Options

| Question | Option | Why not, or why |
|---|---|---|
| What a release leaves | The record, marked | Nodes of 0.3.0 would wait for its holder, or be unable to read it |
| | A key for good, if a predecessor was seen | Tried. It misses a predecessor that etcd had forgotten, and never goes |
| | **The record under another key, for a day** | Chosen. It costs nothing while the name is held |
| Unequal leases | Refuse them | A lease could not be lengthened one node at a time |
| | Inherit the shorter for good | One crash would pin a name's load on etcd for ever |
| | **Inherit its pace for a day** | Chosen. A day is already how long a sleeper is allowed for |
| Whether etcd has just lost data | Cluster id, revision or term | A restore can keep the first, and overtake the others |
| | The prefix has no generation key | Misses a restore, and any other holder's return hides it |
| | Every vacant name waits | Sound, but 3 s for each claim in a healthy cluster |
| | **The age of a lease that nobody renews** | Chosen. A new leader gives every lease its whole time again, and an empty etcd has none. Lease checkpoints, which are off by default, would hide a restore |
| Silent members | A short timeout for connecting | Fails an etcd that is far away, and misses a proxy that accepts and hangs |
| | **Ask all again each interval, and keep the first requests open** | Chosen. A slow answer still counts, and an etcd that has been slow is asked less often |

## Why a short outage need not stop transfers

A holder's renewal counts if it finds its claim intact within a name lease of the last one that counted. Suppose that a successor has offered memory. Then etcd had its claim at both ends of a stretch
that is longer than the lease, and it never found it missing. The holder looked within that stretch, so it was ousted, or its renewals stopped counting before the stretch was two intervals old.

Two cases escape. Etcd is restored twice within the stretch, to the holder's claim and then to the successor's, so quickly that its lease checkpoints [hide both](bugs/two-restores-hide-a-successor.md) from the successor: about two seconds. Or the successor is of 0.3.0, whose wait does not begin
afresh, and etcd is restored during it. In both, the old holder and the sender must then be cut off from etcd before their next look.

## Tests that changed

The tests' etcd now claims to have run for an hour, unless a test asks otherwise: each would otherwise begin with a wait. `Names.LeasesOfADayDoNotPileUp…` leaves that one lease out of
its count, and `Requests.AVacantNameTakesSeven…` counts the request for its age. They do the same for [a second lease](bugs/standby-still-ousts-living-holder.md), which came later.
