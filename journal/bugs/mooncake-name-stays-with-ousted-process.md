# After a hung Mooncake peer had been replaced, transfers to its name went on reaching it

**Status:** fixed in 0.3, where [a name is a lease](../a-name-is-a-lease.md). What follows describes 0.2.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer hung beyond its lease, or was cut off from etcd, and a successor took its name. Writes to the
successor's buffers failed, and one to an address that both had gave 0, into the old one.

**Cause.** While the known process answered, the name was never looked up again. The old process could not say that it had lost
its name, since it did not know.

**Fix.** It does know when it *may* have. No claimant takes a name before its lease has missed two renewals, so after each renewal
the holder writes down until when the name is safe. Every transfer's opening question reads that time, and the node's clock, which the I/O thread reads as it answers. So a process
that has just woken is found out before any other of its threads has run. If the time has passed, or that clock has stood still, the sender asks
etcd, and leaves the process if the name has another address. An engine whose claim has been refused says so too.

A key that is deleted by hand, or lost, frees the name at once, while its holder may say for two more seconds that it is safe. So `initialize` waits
that long after its claim. Until it returns the engine has no memory, so no transfer can be meant for it.

If etcd does not answer the sender, what counts is who lost it first. The sender has a claim of its own, and so knows until when etcd was working. If that was after a successor could have claimed the name
(a second after the old process's time, or after etcd last said that there was none), the outage does not explain the missed renewals, and the transfer fails. A successor's `initialize` outlasts its claim by two
seconds, so a renewal of the sender's always falls in between. A return of etcd counts only after three seconds, by when a sound peer would have found it too. [A slow etcd is no outage](mooncake-half-renewal-reaches-ousted-process.md).
A process whose clock has been seen to stand still does not vouch for itself until it has renewed, so only what the sender knew before counts.

A process of wire version 5 tells no times. To fail it in an outage would fail every such peer that was idle as that began. So a thread of the sender's keeps asking etcd about them, one in turn every quarter of a second.
With more than seven, it lists every name once a second instead, unless etcd has over 128. If a new address shares a lane with the old, it connects by name, and compares the tables' keys.

A clock that has stood still is seen only if it has lost more than drift could explain, which is 0.2% of the time since it was last read. So a process whose clock may have lost a second does not vouch for itself, and etcd is asked.
And so that this is rare, another thread reads the clock of each idle process every five minutes.

**What is left.** If both lost etcd before the successor came, the sender goes on after half a second. Take a sender S, the peer P that it knows, and a successor N, in three runs.

1. Etcd is down, and there is no N. S writes to P's name. That must succeed: [traffic goes on while etcd is away](../../docs/internals/names.md#when-things-fail), for however long.
2. S and P lose power. N claims the name. That must succeed: a dead node's name is free within its lease.
3. S and P are cut off from all else, though not from each other. N claims the name, and then S writes to it.

N and etcd get the same messages in 3 as in 2, so N has the name. S and P get the same in 3 as in 1, so the write succeeds, at P. That holds for any protocol, and clocks
do not help, since both outages may last for ever. One of the three must be given up.

| Option | Why not |
|---|---|
| Fail a transfer when neither the peer nor etcd vouches for the name | It gives up 1: two seconds into any outage of etcd, every transfer in the cluster fails. It is the same if the peer does the refusing. The fix above does this only where run 1 is ruled out |
| Give a name away only once its holder has agreed, or its ports refuse | It gives up 2: a machine that has lost power keeps its name for good |
| The successor tells its predecessor | It breaks no promise, and could help where only the way to etcd is cut, but not in 3. A holder that answers keeps its name until its key has expired, and then it has left no address. So every name ever used would need a key that never expires, and every successor would go on dialling a predecessor that is usually dead. One that wakes from a pause could still answer a sender first. This has not been built |

Two narrower cases are left, both in an outage that begins after the successor has come.

- **The old process's clock has stood still, and the sender's readings of it had failed for some 25 minutes before.** Drift could then explain a pause of three seconds. A sound process whose clock runs that much slower sends the same messages, and must be served, as in run 1.
- **It is of wire version 5, the sender knows over seven such, and etcd has over 128 names.** The outage must come before its turn to be asked about. Such a process tells nothing, so only etcd can, and only before it fails. A listing was tried, and is kept for small clusters, but its cost grows with the square of their size:
  on a busy machine one of 128 names took etcd 17 ms of CPU time, and one of 1,000 took 88, against 1.7 for one name. If every node lists once a second, that is 2 cores and 88. A stream of changes from etcd would cost less. It needs a new public call and a way to resume across failovers, and was not built for a release that is two behind.

**Cost.** With etcd, `initialize` takes two seconds. A claim reads its key at every renewal, not every tenth: two requests a second. A sender that has met a peer of wire version 5 has one more thread, and makes four more requests a second while it knows any, or one listing. One that has met any other peer has a thread too, and asks each idle peer, living or dead, one question every five minutes. Each transfer to a peer that has missed its renewals, or
is of an earlier release, asks etcd. If etcd hangs, the first of a run of them waits half a second, as does every probe.
Availability: a peer that has been stopped or cut off from etcd for over three seconds when an outage of etcd begins gets no transfers until etcd is back, even if it has no successor, unless the sender was using it just then. Nor does one whose clock has stood still since it was last used.

**Test.** `test_a_peer_that_wakes_to_have_lost_its_name_gets_nothing` and `test_a_peer_that_alone_is_cut_off_from_etcd_is_used_until_it_has_a_successor`
in bindings/python/tests/mooncake_test.py fail without the fix, and so does `test_a_peer_whose_key_was_deleted_gets_nothing_once_a_successor_has_started` without the wait.
In mooncake_timed_test.py, `test_a_peer_that_was_replaced_before_an_outage_of_etcd_gets_nothing` fails without the rule for a silent etcd, as does `test_nor_if_its_clock_has_stood_still` without the rule on clocks. The two after that guard their limits. `test_nor_if_it_tells_no_times` fails without the thread, or with 200 other such peers without the listing, and is expected to fail if etcd has 129 more names. `test_nor_if_its_successor_spells_a_lane_alike` and `test_nor_if_that_follows_a_long_rest` fail without their fixes; the last is expected to fail with neither etcd nor a reading. The rest of what is left is shown by tests/known/mooncake-name-stays-with-ousted-process, which is expected to fail.
