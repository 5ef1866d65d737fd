# Names in etcd

**Problem.** A restarted node must get its name back promptly, and a second node with the same name must not get it
at all. To etcd the two look alike: a key exists, under a lease that has time left.

| Option | Why not, or why |
|---|---|
| The last writer wins | A copied configuration silently takes a live node's traffic |
| Wait for the lease | Every crash costs 10 s. A shorter lease drops every name whenever etcd is slow |
| Ask the holder | A claimant with the wrong cluster key, or on the wrong side of a partition, hears nothing and steals |
| Watch its lease | A holder that is failing over between members misses renewals for 2 s, and is well |
| **Both must say that it is dead** | Chosen: 2 to 3 s. A claimant that has one of the holder's ports needs neither |

A running claim never ousts another, or two nodes that cannot see each other would take turns for ever.

Etcd tells a lease's time in whole seconds, so a lease that is renewed every second always reads 9, and "it went up"
never happens. The test is instead that it now ends later than it possibly could have at the first reading.

**Smaller choices.**

- libcurl and the JSON gateway, not gRPC: six calls do not justify protobuf and a code generator.
- Waits poll, every 10 to 500 ms. A watch must be resumed across failover, compaction and loss of data.
- A node's lanes follow the entries in its directory region. So `resolve` is a get, and the wire version stands.
  It dials the one port from each of our own lanes, since only some of our networks may reach it.
- `stile-bench` forks its nodes, so it may hold no thread, and no claim, during a run. Leaving names to expire would
  mislead the next run. Its machines register, ask each other, agree that all have, and withdraw.
