# Three ways back for a replaced node

Each let a name lead to a node that had lost it. None has a cost while etcd answers, but for one idle thread in a node that has replaced another.

## Etcd is restored, and the successor cannot reach it

Only the successor knows of its claim, so it must tell the predecessor. [Prototypes](bugs/restore-leads-name-to-replaced-node.md) had shown that the predecessor must stay unsure, and not end its claim.

| Question | Answer, and what was rejected |
|---|---|
| How is it told? | By an add to a counter, whose key is a fourth word of its standing. An old node has three, so the get fails and the notices end. To let peers write the standing itself would let any member make a node sure |
| When does that lapse? | Two renewals after the last notice, by the rule for a lost record. No new state was needed |
| Who sends? | A thread of its own. The one that renews may hang on etcd for longer than the predecessor stays unsure |
| Most predecessors are dead | The endpoint is left out of logs and metrics, and the thread ends once every lane refuses. A silent one is dialled for as long as etcd is away, within a day of the claim |

Notices at first broke the test of two restores: the old engine stayed unsure, so each of its 20 writes waited 4 s, and the successor gave up on etcd. That engine now drops the notices, so that the test still judges the wait alone.

It does not help [a living holder that loses its name](bugs/standby-ousts-living-holder-in-emptied-etcd.md). There the claimant has never heard of the holder, or has found it dead, and its claim is the later one. A sender cannot tell that from any other replacement, after which connections must go to the new node.

### A backup from before several claims

The successor told only the node that it had replaced itself. So if it was restarted, or released the name to a third, nobody told the first, and a restore led the name back to it.

| Option | Outcome |
|---|---|
| A holder that has been out of touch past its lease ends its claim for good | Not built. It cannot tell its own absence from etcd's, so after ten seconds without etcd every named node and Mooncake engine would need a restart. It is not enough either: a name can be taken after three seconds |
| A holder that sees etcd go back ends its claim | Not built. That is every holder after any restore, which they are promised to outlast. And the replaced one is the least likely to see it: it was away, so the backup may have all that it last read |
| Both together, and only if its process has stood still meanwhile | Not built. It misses a holder that was cut off, and a backup that is newer than its last look. Those that it stops are nearly all sound: it takes a pause and a restore, where the wrong answer also takes a successor, and one that is cut off from everybody |
| Pass on the claims of replaced nodes in etcd, and warn them all | Chosen. It refuses nothing that was sound |

A name that crashes in a loop would push the one that matters off any short list. So only a node that was silent when it was replaced is passed on, for a day, and four at most. One whose ports refused is still warned by its own successor, since a firewall may have done that.
It costs a key for each such name, and an idle thread for each predecessor. A holder of 0.4.0 drops the list.

## A day out of touch

A later claim's record lasts a day, so a holder that is away for longer can miss it. It now ends its claim after 23 hours between two looks. To do so always would end every claim after a day's outage of etcd, so a holder whose own record is still there keeps its name.

## Two restores within a successor's wait

Lease checkpoints carry the age of the cluster's old lease through a restore. One connection, kept through the wait, would show the restore, but a proxy can hide that, or close connections for its own reasons and so never let the wait end.
Etcd takes a lease's first checkpoint after five minutes. So the successor grants itself a new lease, in place of reading the old one, and needs that to be as old as the wait. The number of requests is the same.
