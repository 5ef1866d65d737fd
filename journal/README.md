# The journal

Each entry is one decision: the problem, the options with their numbers, and what failed. It tells of
the code as it was then; [docs/](../docs) tells of the code as it is. [bugs/](bugs/README.md) has an entry for each bug that independent testing found, open or fixed. [variants/](variants) has patches that entries name.
Older entries use the words of their time: patience (timeout), reissue (retransmit), twin (duplicate), rival (replacement connection), scout (parallel dial),
crowd and rest (incast and pacing delay), seal (record header), parcel (block), ration (a share of scarce descriptors) and glance (a brief dial within it).

| | |
|---|---|
| The fence | [The flush follows operations](01-the-flush-follows-operations.md); [sending ahead](04-sending-ahead.md); [through the fence](through-the-fence.md); [awake at the fence](awake-at-the-fence.md); [streams by load](streams-by-load.md); [staging on a virtual machine](staging-on-a-virtual-machine.md); [beside spinning threads](beside-spinning-threads.md); [a fenced train's timeline](a-fenced-trains-timeline.md) |
| Wrong answers | [What cannot be fixed](what-cannot-be-fixed.md); [an offer is known by its content](weights-by-content.md); [writes in doubt belong to the process](writes-in-doubt-belong-to-the-process.md); [talking only to 0.4 and later](refusing-0.3.md); [Checking every byte](checksums.md); [saying `damaged` only when it is certain](certain-damage.md); [who answered](who-answered.md); [who may answer](who-may-answer.md); [one wire version](one-wire-version.md); [writes that expire](writes-that-expire.md); [a call has no key](a-call-has-no-key.md); [writes that cannot be late](writes-that-cannot-be-late.md); [one ledger](one-ledger.md); [stamped lists](nixl-stamped-lists.md); [slewed clocks](slewed-clocks.md); [a hang-up ends the lease](a-hang-up-ends-the-lease.md); [chosen ports](chosen-ports.md); [notices to a predecessor](notices-to-a-predecessor.md); [refusing unsafe callers](refusing-unsafe-callers.md); [weights that change](weights-that-change.md) |
| Sharing memory | [Grants](grants.md); [an inbox](an-inbox-on-calls-and-grants.md); [strides](strides.md); [tickets](tickets.md); [the Mooncake engine on transfers](the-engine-on-transfers.md); [what a host name means](what-a-host-name-means.md); [calls and notifications](calls-and-notifications.md); [blocks outlive their agent](blocks-outlive-their-agent.md); [surviving faults in a region](surviving-page-faults.md); [checksums in the inbox file](checksums-in-the-inbox-file.md); [waiting for a release](waiting-for-a-release.md) |
| Failover | [What counts as an answer](what-counts-as-an-answer.md); [a saturated node](a-saturated-node.md); [dialling on one](dialling-on-a-saturated-node.md); [overdue endpoints go first](overdue-endpoints-go-first.md); [full sockets and the fallback](full-sockets-and-the-fallback.md); [lanes on their own cards](lanes-on-their-own-cards.md); [one dial schedule](one-dial-schedule.md); [one search for a peer](one-search-for-a-peer.md); [one recovery for transfers and outboxes](one-recovery.md); [delay for each lane](delay-for-each-lane.md); [a clear connection](a-clear-connection.md); [sharing a port's failure](sharing-a-ports-failure.md); [probation](probation.md); [the last quarter second of promise 6](the-last-quarter-second.md) |
| A network that pushes back | [Estimates and hedges](estimates-and-hedges.md); [one rule for a late lane](one-rule-for-a-late-lane.md); [which rules earn their place](which-rules-earn-their-place.md); [rivals on an overloaded fleet](rivals-on-an-overloaded-fleet.md); [a lane that is presumed fast](presumed-fast.md); [a siege without turns](a-siege-without-turns.md); [trains take turns](taking-turns.md); [turns on a busy node](turns-on-a-busy-node.md); [gets behind queues](gets-behind-queues.md); [a fair yardstick](a-fair-yardstick.md); [congestion in the simulator](congestion-in-the-simulator.md); [testing on shaped links](testing-on-shaped-links.md); [the clock is the peer's](the-clock-is-the-peers.md); [credits for bulk bytes](bulk-credits.md) |
| Isolation | [Transfers that fail alone](transfers-that-fail-alone.md); [cutting requests late](cutting-requests-late.md); [batches longer than the queue](batches-longer-than-the-queue.md); [what a peer can make large](what-a-peer-can-make-large.md); [running out of memory](running-out-of-memory.md); [what a child inherits](what-a-child-inherits.md); [checking registered memory](checking-registered-memory.md) |
| Speed | [Measuring release 0.4.1](measuring-release-0.4.1.md), [0.4](measuring-release-0.4.md), and [0.3](measuring-release-0.3.md); [the baseline](00-the-baseline.md); [lending pages](05-lending-pages.md); [epoll or io_uring](06-epoll-or-io-uring.md); [tasks and wakeups](07-tasks-and-wakeups.md); [real round trips](real-round-trips.md); [what a stall costs](11-what-a-stall-costs.md); [wakeups, again](12-wakeups-again.md); [gets and small pages](gets-and-small-pages.md); [turns of the lock](turns-of-the-lock.md); [short pages and slices](short-pages-and-slices.md); [sizes that nobody tuned to](sizes-nobody-tuned-to.md); [where the CPU time goes](where-the-cpu-time-goes.md); [threads that own their connections](threads-that-own-their-connections.md); [extra streams](extra-streams.md); [what the fixes cost](what-the-fixes-cost.md), and [those of 0.3](what-the-fixes-of-0.3-cost.md); [what identity costs](what-identity-costs.md); [signing and encryption](signing-and-encryption.md); [a lone block](a-lone-block.md); [staging on a virtual machine](staging-on-a-virtual-machine.md); [a paired yardstick](a-paired-yardstick.md); [an idle core for each thread](an-idle-core-for-each-thread.md); [timing credits and pinning together](timing-credits-and-pinning-together.md); [lists of pages](page-lists.md); [passes over the paths](passes-over-the-paths.md); [the main job's roofline](the-main-jobs-roofline.md); [where the time goes on one machine](where-the-time-goes-on-one-machine.md); [a shorter first contact](a-shorter-first-contact.md); [a quiet rank](a-quiet-rank.md); [hashing from memory](hashing-from-memory.md) |
| Figures of older code | [Release 0.3](older-figures/release-0.3.md); [performance](older-figures/performance.md); [scale](older-figures/scale.md); [every result](older-figures/results.md); [what each layer costs](older-figures/layers.md) |
| RDMA | [Cards and drivers, as their own documents have them](cards-and-drivers-as-documented.md); [RDMA lanes](rdma-lanes.md); [payload by reference](payload-by-reference.md); [the same-host mover](same-host-mover.md); [reading ahead](reading-ahead.md); [RDMA READ on direct lanes](rdma-reads.md); [one thread for references](one-thread-for-references.md) |
| GPU memory | [Staging device memory](staging-device-memory.md); [landings](landings.md); [a driver that pauses](a-slow-driver.md); [CUDA IPC](cuda-ipc.md) |
| Scale | [Sharing the threads](sharing-the-threads.md); [shares that shrink](shares-that-shrink.md); [receiver credit](receiver-credit.md); [the three failures, again](the-three-failures-again.md); [a storm of dials](a-storm-of-dials.md); [one object for a peer](one-object-for-a-peer.md); [one lane first](one-lane-first.md); [a cold train](a-cold-train.md); [a fleet of 4,096](a-fleet-of-4096.md); [when a split heals](when-a-split-heals.md); [descriptors and queues](descriptors-and-queues.md); [probes and redials](probes-and-redials-under-load.md); [closing idle connections](closing-idle-connections.md); [what an idle peer costs](what-an-idle-peer-costs.md); [deadlines on a busy node](09-deadlines-on-a-busy-node.md); [windows of admission](admission-windows.md); [the new search](the-new-search.md), [its dials](dials-that-answers-earn.md), [on real processes](the-search-on-real-processes.md), and [landing it](landing-the-new-search.md); [a budget for repeats](a-budget-for-repeats.md); [which extra dials are left](what-extra-dials-are-left.md); [admission on separate machines](admission-on-separate-machines.md); [weights go along a line](weights-in-a-line.md); [credits in an all-to-all](credits-in-an-all-to-all.md); [a cache of connections](a-cache-of-connections.md); [where the time goes in a fleet](where-the-time-goes-in-a-fleet.md); [what a full queue is](what-a-full-queue-is.md); [a fair limit for the fleet](a-fair-limit-for-the-fleet.md); [a cold train at full size](a-cold-train-at-full-size.md) |
| Evidence | [Fuzzing](02-fuzzing.md); [a million seeds](03-a-million-seeds.md); [the history check](08-the-history-check.md), and [again](10-the-history-check-again.md); [counting from the last progress](counting-from-the-last-progress.md); [judging time](judging-time.md); [a gate that can be trusted](a-gate-that-can-be-trusted.md); [a check before each commit](a-check-before-each-commit.md); [racing the endings](racing-the-endings.md); [flipping bits under load](flipping-bits-under-load.md); [tests that failed by chance](tests-that-failed-by-chance.md); [undoing what was eased](undoing-what-was-eased.md); [are the replaced tests as strict?](are-the-replaced-tests-as-strict.md); [every bug found, and how](bugs-found.md); [two chance failures](two-chance-failures-under-tsan.md); [trying to break identity and transfers](breaking-identity-and-transfers.md), [the handoff](breaking-the-handoff.md), and [names, NIXL and RDMA](breaking-names-nixl-and-rdma.md); [checking every promise](checking-every-promise.md); [a slow thread is not a slow lane](a-slow-thread-is-not-a-slow-lane.md); [where the gate's time goes](where-the-gates-time-goes.md); [the second reading for 0.4](second-reading-for-0.4.md); [faults against 0.4](faults-against-0.4.md); [faults against lists, weights and drains](faults-against-lists-weights-and-drains.md); [the engines against 0.4](engines-against-0.4.md); [requiring the old scenes](requiring-the-old-scenes.md); [checking release 0.4](checking-release-0.4.md), and [0.4.1](checking-release-0.4.1.md) |
| Bindings | [A C API and a package](a-c-api-and-a-package.md); [Python's lifetimes](python-lifetimes.md); [raw addresses](raw-addresses.md); [a libfabric provider](a-libfabric-provider.md); [an index is a process](an-index-is-a-process.md); [whose key it is](whose-key-it-is.md); [NIXL over transfers](nixl-over-transfers.md), and [its order and lost notifications](nixl-order-and-lost-notifications.md); [an aborted request's blocks](blocks-of-an-aborted-request.md); [locking a torch storage](locking-a-torch-storage.md); [NIXL's listen port](nixl-listen-port.md); [NIXL's dead peers](nixl-dead-peers.md); [the Mooncake engine in C++](the-mooncake-engine-in-cpp.md) |
| Operations | [Names in etcd](names-in-etcd.md); [the later claim wins](the-later-claim-wins.md); [thousands of names](thousands-of-names.md); [a name is a lease](a-name-is-a-lease.md); [watching a node](watching-a-node.md); [ranks on one host](ranks-on-one-host.md); [rotating keys](rotating-keys.md); [what etcd forgets](what-etcd-forgets.md); [a drain is a call](drain-by-a-call.md); [explaining a transfer, and checking a link](explaining-transfers-and-links.md); [a drain needs a word](a-drain-needs-a-word.md) |
