# Thousands of names in one etcd

**Problem.** One etcd on two cores should hold 4,096 names, and half of them should be back within 10 s of a crash. `stile-bench names` asks that.

**The roofline** is etcd's CPU time for a request. These are etcd 3.4 on two cores of a busy machine, with 4,096 connections, in several runs:

| | µs |
|---|---|
| Through the JSON gateway: a renewal | 315 to 670 |
| ...a read, or a lease's age | 420 to 650 |
| ...a grant | 480 to 770 |
| By gRPC: a renewal | 140 to 330 |
| ...on a stream that stays open | 120 to 260 |

At the default lease of 10 s, 4,096 holders make 4,900 requests a second, which is all of two cores before anyone claims. And a holder that gets slow answers becomes unsure, and then asks twice as much.

| Option | Why not, or why |
|---|---|
| gRPC | It halves the cost, which would leave no room for the crash. It needs protobuf, HTTP/2 through every proxy, and the gateway too for its `Date`. Not built |
| A longer default lease | Every small cluster would wait 5 s for a dead holder's name, not 3 |
| Holders renew less often when there are many | A successor must write within its predecessor's two intervals, so their intervals could not be chosen apart. Not built |
| **A lease of 20 s for large clusters, and cheaper claims** | Chosen. **So the default lease misses the target** |

Claims changed in three ways. No rule of who has a name did.

- A claimant asked for the dead holder's lease ten times a second. It now sleeps until that can look unrenewed.
- Its first read gives the leader's term, which saves two requests. A write that etcd confirms promptly needs no read after it.
- If its first read took over 200 ms, it waits a random time of up to ten times the excess, and reads again, three times at most. That comes before it judges the holder, since a verdict would go stale. The price: with an etcd that always takes 600 ms, a claim takes about 8 s longer.

**Figures.** Etcd has two cores of a quiet 32-core machine. Each process has 32 names, and each name its own connection. One run a row.

| | Lease, s | All first claimed, s | Etcd's cores to hold them | Half back after, s | Claims that failed | Slowest `connect` to a survivor, s | Requests for a lease's age |
|---|---|---|---|---|---|---|---|
| Before | 20 | 7.5 | 1.25 | 10.3 | 50 | 4.4 | 9,809 |
| Now | 20 | 10.0 | 1.10 | 8.2 | 0 | 0.5 | 3,311 |
| Now | 30 | 11.4 | 0.76 | 9.9 | 0 | 0.5 | 3,867 |
| Now | 10 | | saturated | not within the run's 70 s | | | |

On the busy machine, where etcd served only 2,700 requests a second, the old claims collapsed at 20 s: 21,000 failed, and under half the names were held after 40 s. Sleeping and the saved term alone did not change that.
With the random wait all were claimed, but the half did not come back within the run's 55 s. So two cores have little to spare.

Mooncake's names make twice the requests, and were not measured. Nor was https.

## The default lease, again

**Can a holder ask less?** Ten of its twelve requests are renewals, and their interval is what a successor's three seconds and a restore's two renewals are counted in. The other two keep the promise that an entry changed by hand is noticed in half a lease.
So at most a sixth could go, and only with a promise. Names that share a process could share a request, but real ones do not. A stream that stays open needs gRPC or WebSockets, and another design for leaving a member that hangs. None was built.

**A wrong guess** was that the collapse comes from unsure holders, which also read at each renewal. Each holder has one request open at a time, so the wait is the number of holders over etcd's rate, whatever they ask.
Etcd served 2,900 a second in the first row below, and the renewals alone are 4,096.

**Much of etcd's time is garbage collection.** Go collects whenever the heap has doubled, and the gateway makes much garbage. One run a row, at the default lease, with no change to Stile:

| Etcd's environment | Machine | All first claimed, s | Cores to hold them | Half back after, s | Failed claims and renewals | Etcd's peak memory |
|---|---|---|---|---|---|---|
| Default | Busy | not in 40 | saturated | | 694 and 1,869 | |
| `GOGC=800` | Busy | 11.6 | 1.72 | 8.6 | 0 and 0 | |
| `GOGC=800` | Quiet | 5.6 | 1.35 | 8.6 | 0 and 0 | 1.3 GiB |
| Default, but a lease of 20 s | Quiet | 8.2 | 0.99 | 12.4 | 0 and 0 | 0.4 GiB |

So Stile's defaults meet the target with one setting of etcd's, and **still miss it with etcd as it comes**. The lease of 20 s missed the 10 s this time.
