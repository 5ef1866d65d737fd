# What the fixes of 0.2 cost

Each file in [bugs/](bugs/README.md) has its own fix's cost. The first two tables are the sum of the earlier ones, from before wire version 6, measured against d4a92ae on an idle 32-core AMD EPYC virtual machine.
The two builds ran in turn, three times each: `./dev bench scoreboard --rounds 1`, and `stile-bench pair` for 3 s. They do not include [signing](#signing) or [the later fixes](#the-later-fixes). Figures are medians, with the range.

| Scoreboard, lower is better | Before | After | Target |
|---|---|---|---|
| `free`, p99 | 0.67 (0.66 to 0.73) | **0.92** (0.89 to 1.07) | |
| `free`, CPU | 1.71 (1.63 to 1.73) | **1.99** (1.97 to 2.00) | |
| `port` | 1.09 (1.08 to 1.13) | 0.99 (0.95 to 1.09) | 1.3 |
| `rails` | 1.14 (1.10 to 1.18) | 1.14 (1.07 to 1.31) | 1.3 |
| `full`, p99 | 1.05 (0.99 to 1.07) | 1.06 (1.01 to 1.10) | 1 |
| `full`, CPU | 2.86 (2.73 to 3.08) | **4.27** (4.24 to 4.70) | 1.8 |
| `cores`, p99 | 2.69 (1.96 to 3.97) | 3.26 (3.26 to 3.75) | 1.6 |
| `cores`, CPU | 1.79 (1.77 to 2.13) | 2.00 (1.86 to 2.05) | 1.4 |
| `pull` | 1.07 (1.06 to 1.07) | 1.08 (1.07 to 1.09) | 1.15 |
| `slow` | 1.11 (1.02 to 1.16) | 1.96 (1.24 to 2.60) | 1.15 |
| `neighbour` | 0.99 (0.95 to 1.13) | 1.12 (0.95 to 1.13) | 1.3 |
| A stall of 50 ms, in ms | 4.7 (4.0 to 5.1) | 5.1 (5.0 to 5.6) | 10 |

| One pair | Before | After |
|---|---|---|
| 2 MiB handoffs a second | 3,604 (3,327 to 5,886) | 3,474 (3,427 to 5,381) |
| One handoff, µs | 647 (504 to 651) | 584 (551 to 653) |
| Small handoffs a second, millions | 2.2 (2.1 to 3.8) | 1.6 (1.6 to 2.8) |
| Fetch-add, µs | 20.7 (16.3 to 21.2) | 21.4 (19.8 to 21.6) |

The three in bold are wholly outside the old range. The CPU of `full` is the price of [short bursts](bugs/late-train-starves-on-its-own-link.md), which cost a system call for every 8 KiB on such links:
a replay of 3 s took 7.3 s of CPU before, 11.2 s after, and 7.9 s with them switched off. `free` has not been traced. `slow` is too noisy to judge by three runs: ten more of each, in turn, gave 1.69 (0.98 to 2.61)
before and 1.43 (1.24 to 2.44) after.

## Signing

Nodes that have a cluster key [sign every byte](bugs/member-joins-anothers-session.md). UMAC-64 does about 4 GB/s on a core where XXH3 does over 20. Roughly, for one pair on three cores of a busy machine, in
medians of three, with a key put into `stile-bench pair`, which has none:

| One pair | Before | After, with no key | After, with a key |
|---|---|---|---|
| 2 MiB handoffs a second | 1,377 | 1,409 | **959** |
| CPU time for each, ms | 1.83 | 1.79 | **2.65** |
| Small handoffs a second, millions | 1.73 | 1.63 | 1.61 |
| Fetch-add, µs | 34.4 | 34.3 | 37.8 |

The published figures are from before that, so with a key they flatter.

## The later fixes

The same comparison, of d4a92ae with 2128e0a, which has wire version 6 and the fixes below. No node had a key. The figures of `free` and `port` were not kept.

| Scoreboard, lower is better | Before | After | Target |
|---|---|---|---|
| `rails` | 1.20 (1.10 to 1.21) | 1.23 (1.15 to 1.25) | 1.3 |
| `full`, p99 | 1.00 (0.99 to 1.04) | 1.02 (0.94 to 1.05) | 1 |
| `full`, CPU | 2.68 (2.66 to 2.83) | **4.60** (4.59 to 4.86) | 1.8 |
| `cores`, p99 | 3.89 (3.29 to 4.01) | 3.74 (3.71 to 4.19) | 1.6 |
| `cores`, CPU | 1.93 (1.88 to 1.95) | 1.99 (1.89 to 2.09) | 1.4 |
| `pull` | 1.07 | 1.06 | 1.15 |
| `slow` | 1.13 (1.10 to 2.07) | 2.42 (1.47 to 2.68) | 1.15 |
| `neighbour` | 0.91 (0.88 to 1.02) | **1.04** (1.04 to 1.05) | 1.3 |
| A stall of 50 ms, in ms | 4.9 | 4.7 | 10 |

One pair made 3,498 handoffs of 2 MiB a second (3,387 to 3,668), against 3,702 (3,238 to 5,817).

| Fix | What it costs |
|---|---|
| [Key pairs](bugs/member-joins-anothers-session.md) | One more packet each way in a handshake, about 70 µs at each end to meet a node, and 5 KiB for a busy connection that signs. The library needs Nettle |
| [Rests on a crowded link](bugs/k17-siege-steps-take-over-three-seconds.md) | A quarter fewer blocks arrived in the history's siege. A sender that is slow by itself [rests too](bugs/slow-sender-makes-others-rest.md) |
| [A full fallback](bugs/k20-full-fallback-fails-living-peer.md) | One more round trip for bulk work in a failover |
| [Scouts](bugs/paced-rivals-miss-a-returning-lane.md) | Three to six more dials on each lane of a dead peer. On a path of over 60 ms that passes only handshakes, `peer_failed` may come up to four round trips after the 2 s |
| [Glances](bugs/rationed-lanes-miss-a-short-outage.md) and [shorter turns](bugs/turns-on-a-full-link-fail-living-peers.md) | With too few descriptors, an endpoint that hears nothing dials 20 times a second, not 4, and there are more handshakes. A first contact whose first lane is dead [takes 500 ms](bugs/rationed-dials-never-reach-far-peer.md), not 250 |
| [A shared verdict](bugs/k22-saturated-node-reports-failure-late.md) | 50 KiB a node, a reading of the clock for a call to an empty queue, and a `getsockopt` after some reads |
| [The watchdog](bugs/slow-page-fails-other-peers.md) | One more thread a node, which wakes 40 times a second unless that is idle, and up to 256 stand-ins |
| [A first address that moves](bugs/busy-endpoint-deserts-living-peer.md) | A peer that comes back with its first address alone [gives `peer_failed`](bugs/rebooted-peer-gives-peer-failed.md) first |
| [A share for each address](bugs/k12-endpoints-without-bound.md) | Peers on one host have 192 MiB for held operations, not 256 |
| [Two spellings in libfabric](bugs/fabric-two-spellings-skip-fence.md) | One round trip before the first operation on a peer and after each failure, and a thread for each domain that issues any |
| [Mooncake's names](bugs/mooncake-name-stays-with-ousted-process.md) | Two requests a second to etcd for each claim, and one for each transfer to a peer that has missed its renewals or is of an earlier release |
| [Mooncake's registrations](bugs/mooncake-takes-registration-after-call.md) | One more round trip to read a table, and two for a registration that is in doubt |
| [A restored etcd](bugs/restore-gives-the-name-to-an-ousted-node.md) | An ousted node gets a free name back up to a lease's time later |
| [The packaged agent's region](bugs/planted-region-is-believed.md) | A new installation has it in `/run`, where there is less room |
| Alerts | [A slow lane's](bugs/slow-lane-alert-comes-and-goes.md) comes a minute later, and [flaps](bugs/one-flap-fires-flapping-with-brief-endpoints.md) that end within three minutes fire none |

## Wire version 7

The same comparison, of d4a92ae with 4e97994, which is release 0.2.1. The other rows were not kept.

| Scoreboard, lower is better | Before | After | Target |
|---|---|---|---|
| `free`, p99 | 0.76 (0.67 to 0.83) | **1.01** (1.00 to 1.05) | |
| `free`, CPU | 1.75 (1.73 to 1.75) | **2.14** (2.13 to 2.22) | |
| `port` | 1.04 (0.92 to 1.12) | 1.02 (0.92 to 1.15) | 1.3 |
| `rails` | 1.23 (1.19 to 1.34) | 1.13 (1.13 to 1.21) | 1.3 |
| `full`, p99 | 1.00 (1.00 to 1.03) | 1.01 (1.00 to 1.01) | 1 |
| `full`, CPU | 2.74 (2.61 to 2.93) | **4.58** (4.51 to 4.74) | 1.8 |

These fixes came after 2128e0a: some before that release, and the rest with [0.2.2](#release-022).

| Fix | What it costs |
|---|---|
| [A write in doubt](bugs/reset-forgets-the-node-that-has-the-work.md) | If the peer's machine is gone, a reset does not succeed at one that has only some of its addresses. That takes a new endpoint or `redirect()`, which now dials every lane again |
| [A Mooncake peer that may have been replaced](bugs/mooncake-name-stays-with-ousted-process.md) | If it had missed three renewals before an outage of etcd began, transfers to it fail until that ends |
| [Mooncake's start](bugs/mooncake-name-stays-with-ousted-process.md) | With etcd, `initialize` takes two seconds |
| [Mooncake's first contact](bugs/mooncake-link-goes-to-a-moved-address.md) | Two requests to etcd, not one, and 13 round trips, not 12 |
| [Fences in libfabric](bugs/fabric-two-spellings-skip-fence.md) | A dead address that was given as text, and has never answered, holds up an endpoint's other fences for 2 s at each try, and then [cancels them](bugs/fabric-unanswered-address-cancels-fences.md). Nodes that all list one private lane get their first fenced work one at a time: for 512, 1.2 s on loopback, where 97f3f62 took 0.45 s, before the questions of the next row |
| [A libfabric operation that waits for another address](bugs/fabric-dead-peer-fails-after-four-seconds.md) | Its node is asked a question every 100 ms, and if that is dead the error comes after 2.1 s. With 1,024 nodes that list one private lane, [the questions](bugs/fabric-many-waiting-fences-fail-late.md) make the first fenced work take 10.7 s in place of 4.8 s, on a busy machine |
| [A standby behind a relay, in libfabric](bugs/fabric-standby-ends-the-doubt.md) | A node that restarts behind a relay or a selection, after an operation has failed, leaves an idle endpoint until the domain is closed, and its successor takes another handshake |
| [A libfabric name that does not say whose it is](bugs/fabric-two-spellings-skip-fence.md) | An older provider's name, or one with lanes of over 59 bytes, counts as text: until it has been answered, its work holds up an endpoint's other fences, and cancels them if it fails |
| [A relay that is turned, in libfabric](bugs/fabric-turned-relay-skips-fence.md) | The same goes for the first work in each region by a relay, or by text with an outdated lane. With 512 busy relays, posting an operation takes 18 µs in the model, against 2.5 µs with nodes' own lanes |
| [A relay beside a node's own lanes, in libfabric](bugs/fabric-standby-beside-a-private-lane-ends-the-doubt.md) | A node that restarts after an operation has failed leaves an idle endpoint until the domain is closed, if its address had a relay or an outdated lane in it |
| [Keys in libfabric](bugs/fabric-forgotten-key-lets-signal-pass.md) | Three lookups in a hash table for each operation, and about 40 bytes for each key that an address keeps. One name, inserted 4,000 times and never removed, [takes 110 MB](bugs/fabric-many-indices-take-memory.md), where it had taken 97 MB |
| [The time of a claim](bugs/restore-gives-the-name-to-an-ousted-node.md) | A second key in etcd for each name |
| [Lookups and forks](bugs/python-forked-child-hangs-in-resolving-etcd.md) | A fork waits up to 100 ms for a lookup of a host's name |
| [TLS to etcd](bugs/python-exit-crashes-in-tls-to-etcd.md) | A fork or an exit waits for the step of a request that is under way |
| [The owner of a view](bugs/python-array-over-shared-memory-is-not-kept.md) | Up to 2.5 µs for each Python buffer that is a view. Its mapping cannot be closed while it is in use, and a `SharedMemory` that is dropped then leaks a descriptor |
| [Work before an exec](bugs/python-exec-loses-work.md) | `os.exec*` waits for work, and the interpreter has an audit hook |
| [Port ids for every lane](bugs/port-id-moves-with-the-card.md) | A peer that reboots with cards missing gives `peer_restarted` after 0.5 s, not 10 ms. One of wire version 5 that returns with a lane missing, while a write is in doubt, needs a new endpoint |
| [Evidence of death](bugs/paused-peer-is-taken-for-dead.md) | With a write in doubt, resets fail at a peer that returns without some of its addresses, if it was or is of wire version 6, is a container made anew, or has rebooted with no `/etc/machine-id`. So they do at [one of version 5, or behind a dark relay after a reboot](bugs/restart-with-a-dark-lane-locked-out.md). That lasts until those lanes are back, or a `redirect()`. An endpoint is about 50 bytes larger |
| [Lanes left out, and relays that are down](bugs/reset-forgets-the-node-that-has-the-work.md) | With a write in doubt, a standby on another machine needs the addresses of the lanes that an endpoint does not use too, and to answer at all its relays, and at any address of the peer that is dialled and not advertised |
| [A lane that the peer never had](bugs/lane-peer-never-had-locks-out.md) | It no longer guards a write in doubt against a node that has the peer's card, host name and whole address |
| [A socket that was given up](bugs/vacated-socket-passes-for-a-restart.md) | A descriptor for each of a node's last 16. While that node lives, a restart of the socket's new owner is not known by its port id |
| [Peers of 13 to 16 lanes](bugs/wide-peer-taken-for-dead.md) | With a write in doubt, a lane that such a peer does not list keeps out a container that is made anew. With 16, refusals no longer let a standby in. Both hold only for a peer of 0.2.1 |
| [A restart with 16 lanes](bugs/sixteen-lane-restart-locked-out.md) | Wire version 8. A node of over 12 lanes sends 120 bytes more in each handshake |
| [VRFs](bugs/vrfs-pass-for-one-namespace.md) | A node in a VRF that is upgraded from 0.2.1 with a write in doubt needs all of its addresses |
| [A standby with the peer's configuration](bugs/standby-with-same-config-ends-the-doubt.md) | With a write in doubt, resets fail at a container made anew, or a standby, while one of its advertised relays or of the addresses that it lacks is dark, and at a successor of wire version 5 while any lane is. With 0.2.1 they succeeded. Some reboots and lookups take 0.5 s longer |
| [A relay to a wildcard](bugs/relay-refusal-ends-the-doubt.md) | A few system calls a handshake, for each lane whose advertised address is on no interface and has the lane's own port |
| [A floating address](bugs/floating-address-hides-the-peers-own.md) | With a write in doubt at a peer that was dialled there in place of one of its own addresses, resets fail at a standby that gets it, though the peer is dead. With 0.2.1 they succeeded |
| [And a public one](bugs/floating-address-of-a-peer-behind-nat.md) | The same, if the peer was dialled past a relay or public address that it advertised, and its successor advertises another. An endpoint is 24 bytes larger |
| [An unlisted lane](bugs/wildcard-peer-taken-for-dead.md) | With a write in doubt and such a lane dark, resets fail at the successor of a peer that was of an earlier release or on a wildcard. With 0.2.0 they succeeded |
| [A node with one later lane](bugs/late-starter-passes-for-living-peer.md) | A new endpoint does not take it for the peer while some machine answers at one of the peer's other addresses |
| [The process behind a name](bugs/member-joins-anothers-session.md) | One more key in etcd. A restart between `connect` and the first operation gives `peer_restarted` |
| [A hung member of etcd](bugs/hung-etcd-follower-gives-away-living-name.md) | A renewal leaves a slow member after 1 s, not 2 |
| [Which claim came first](bugs/restore-gives-the-name-to-an-ousted-node.md) | A key and a lease stay in etcd for a day after a name's last claim. A claim takes three or four more requests. In all, a restart's claim took 16 s, not 6, where each answer took 1 s |
| [A slow etcd, at a Mooncake sender](bugs/mooncake-half-renewal-reaches-ousted-process.md) | With answers of over 0.5 s, each transfer waits for two or three, and took up to 10 s where each took 1.8. If it then fails, transfers to sound peers may fail until it is back |
| [Slow members, at a Mooncake sender](bugs/mooncake-slow-etcd-fails-first-transfer.md) | A search takes half a second longer |
| [A Mooncake peer whose clock has stood still](bugs/mooncake-name-stays-with-ousted-process.md) | If that is first seen in an outage of etcd, transfers to it fail until that ends |
| [Mooncake after an outage of etcd](bugs/mooncake-first-write-after-restore-lands-in-ousted-process.md) | For three seconds, the first transfer to a new or restarted peer waits. For two, every transfer asks etcd. Finding a restarted peer always takes one more round trip |
| [An ousted node's wait](bugs/longer-lease-loses-name-to-ousted-node.md) | It is by the successor's lease if that is longer, and takes [two more requests](bugs/full-etcd-gives-name-to-ousted-node.md) a renewal |
| [A compacted etcd](bugs/compacted-backup-gives-name-to-ousted-node.md) | A second lease for each name, which a killed holder leaves for a day, or longer if etcd has elections. One more request to claim, and to release |
| [Slow members of etcd](bugs/connect-fails-while-every-member-answers.md) | A call may have a connection open to each |
| [Mooncake peers of wire version 5](bugs/mooncake-name-stays-with-ousted-process.md) | Their sender has one more thread, and asks etcd four times a second |
| [Renewals in a slow etcd](bugs/slow-etcd-still-expires-a-living-name.md) | More requests, with less rest between them. They [go round the members](bugs/one-slow-member-loses-living-names.md), a hung one too |
| [A shortage at a Mooncake sender](bugs/mooncake-no-descriptor-reaches-ousted-process.md) | A transfer that must ask etcd fails if there is no descriptor or thread to do so |
| [A saturated node](bugs/saturated-node-misses-a-late-return.md) | On a starved thread `peer_failed` may come later, once in a silence, by the endpoint's own wait and 250 ms |
| [Far peers on a ration](bugs/far-peer-fails-with-1024-descriptors.md) | With too few descriptors, failover on lanes of over 144 ms comes up to 550 ms later, and a first contact may spend 250 ms more on a port that has answered and gone again |
| [Slow pages](bugs/slow-readers-use-up-the-stand-ins.md) | Up to 4,096 stand-ins, not 256 |
| [A burst in a flood](bugs/flood-keeps-out-a-members-burst.md) | Someone who replays an opening can stop a backlog for 500 ms, about a twentieth of the time |
| [A waiter behind a slow page](bugs/waiter-sleeps-through-a-slow-page.md) | Streams of tiny handoffs, and atomics that are scattered over pages, are some 10 to 15% slower |
| [A slow doorbell](bugs/slow-doorbell-among-many-fails-other-peers.md) | An atomic takes the region table's lock once more for each other listening region that holds its word |
| [One pin at a time](bugs/revoke-waits-for-another-regions-page.md) | Batches of 4 KiB puts that alternate between regions are some 10% slower, and perhaps 30% |
| [Claims before the last](bugs/restore-gives-the-name-to-an-ousted-node.md) | One more key in etcd for a name that has been claimed before, and two more requests [after each outage](bugs/backup-without-the-trace-ousts-a-holder.md) |
| [A revoked lease](bugs/stalled-etcd-disk-gives-away-living-name.md) | A claim of a name that has expired after a crash waits three seconds, or five if it expires during the claim, unless it has one of the old ports. One more key for each name |
| [A restore that a Mooncake sender missed](bugs/mooncake-first-write-after-restore-lands-in-ousted-process.md) | One more round trip to find a peer by etcd. A transfer to one that has not renewed for five seconds waits two, or three after an outage, unless another was just made. If etcd takes about a second to answer that peer, that is every transfer after a rest of two seconds. If it is as slow for the sender, it is every transfer, and they take 6 to 10 s where they took 2 to 4 |
| [Idle Mooncake peers](bugs/mooncake-name-stays-with-ousted-process.md) | With etcd, one more thread, and a question to each every five minutes. With over seven peers of wire version 5, a listing of up to 128 names each second |
| [A lane that trickles](bugs/trickling-lane-keeps-its-share.md) | If its socket then fills at a fence, its work may be copied once for nothing |
| [Stops in a handshake](bugs/rationed-origin-fails-a-moment-late.md) | An unmeasured lane of over 600 ms may be given up in its first handshake, if the origin was stopped for longer than that |
| [Lanes that all trickle](bugs/new-trains-use-slow-lanes-badly.md) | A lane may hold one piece beyond the window. An untried lane beside a slow one needs a round trip more to get going. A lane that needs over 300 ms for a piece is hedged sooner |
| [Lanes that lead nowhere](bugs/ration-misses-the-fallback-on-a-broken-mtu.md) | On a ration, once a lane has connected in a silence, a fabric lane that comes back may wait for one turn of the fallback. If it is that same lane, it may wait for a turn or a glance of each other. If the fallback is mute too, [more endpoints fail](bugs/mute-fallback-takes-a-turn.md) |
| [A line on a mute fabric](bugs/line-hangs-up-the-fallback.md) | An endpoint whose hello is unanswered may take one more place in a backlog |
| [A completed reset](bugs/completed-reset-is-no-progress.md) | Where only handshakes pass, work behind a reset fails 2 s after that completed, not 2 s after it was issued |
| [A dropped Mooncake engine's writes](bugs/mooncake-dropped-engines-write-lands-late.md) | With a write in doubt, a drop takes three round trips. If the peer is silent it takes two seconds (half a second, if it had failed already), and the process cannot write to those bytes until the peer registers them anew, and remembers them for good |
| [A pool's tasks](bugs/python-pool-is-terminated-with-work.md) | A task's result waits for its worker's work, so that no longer overlaps the next task. A failure is logged then, even if a later task would have waited for it |
| [The owner of a tensor](bugs/python-tensor-does-not-keep-its-mapping.md) | A few microseconds for each tensor, and the mapping under one of NumPy's cannot be closed while it is in use |

## Release 0.2.2

The same comparison, of d4a92ae with 61b30ca. That has all the fixes above but for a few small ones, of which two touch the protocol.

| Scoreboard, lower is better | Before | After | Target |
|---|---|---|---|
| `free`, p99 | 0.68 (0.63 to 0.79) | **1.04** (0.89 to 1.22) | |
| `free`, CPU | 1.72 (1.67 to 1.72) | **2.15** (1.96 to 2.26) | |
| `port` | 1.13 (1.11 to 1.15) | 1.05 (0.98 to 1.22) | 1.3 |
| `rails` | 1.21 (1.12 to 1.30) | 1.16 (1.14 to 1.25) | 1.3 |
| `full`, p99 | 1.05 (1.03 to 1.06) | 0.99 (0.97 to 1.02) | 1 |
| `full`, CPU | 3.04 (2.66 to 3.11) | **4.97** (4.96 to 5.41) | 1.8 |
| `cores`, p99 | 3.92 (3.61 to 4.07) | 4.46 (3.98 to 4.51) | 1.6 |
| `cores`, CPU | 1.84 (1.83 to 1.98) | 1.98 (1.86 to 2.05) | 1.4 |
| `pull` | 1.07 (1.07 to 1.09) | 1.07 | 1.15 |
| `slow` | 1.07 (1.04 to 1.20) | **1.25** (1.21 to 2.47) | 1.15 |
| `neighbour` | 1.00 (0.90 to 1.10) | 0.98 (0.95 to 1.12) | 1.3 |
| A stall of 50 ms, in ms | 5.3 (4.6 to 5.7) | 4.6 (3.7 to 5.8) | 10 |

Those in bold are worse than the whole of the old range. The CPU of `full`, both figures of `cores`, and `slow` miss their targets.

## Formats and behaviour

- The wire is at version 8, and still speaks 4 to 7. The library's soname is 0.2, so programs must be linked again.
- `zero_copy` defaults to never.
- `stile agent` [does not start](bugs/more-bad-usage-exits-1.md) if it is given a flag for etcd, and no etcd.
- A call or batch of which a part was applied completes with `cancelled` when another part is rejected. The endpoint's error names the rejection.
- A Mooncake engine refuses the addresses of a peer's dead process until `send_probe`.
- A node that is short of descriptors keeps to one lane a peer, and in the end closes connections that are in use: [the rules](../docs/internals/descriptors.md).
