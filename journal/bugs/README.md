# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. 40 are open, 103 fixed in part and 856 fixed.
[Known issues](../../docs/known-issues.md) has what is left, and a few more [are suspected](unconfirmed.md). Earlier bugs are in [one list](../bugs-found.md).

## Open

- [After a peer's long pause, a transfer can stand still for as long again beside a sound fallback](past-pause-holds-a-failover.md)
- [A flap of one lane keeps a drain from ending, if its client cannot be dialled](lane-flap-holds-a-drain.md)
- [A drain does not end on a node whose fabric is down, if a sender has just ended](drain-on-the-fallback-never-ends.md)
- [Damage to an agent's file under a block that is still arriving goes unseen](damage-under-an-arriving-block.md)
- [A dead pod that only a mapped port reaches holds a drain for 48 s](dead-pod-holds-a-drain.md)
- [A machine behind a queue of seconds collapses from about 80% of its packet rate](deep-queue-collapses-a-machine.md)
- [Behind a short queue, a link at 80% barely catches up after a cut](short-queue-barely-catches-up.md)
- [A long or lossy path that passes only datagrams gives `peer_failed` late](datagrams-alone-put-off-a-failure.md)
- [On a full thread, a path that passes only handshakes gives `peer_failed` late](handshakes-alone-put-off-a-crowds-failure.md)
- [Hundreds of nodes with a contact or two each can still keep a link jammed](lone-contacts-overflow-a-link.md)
- [A first contact takes 250 to 500 ms if its lane and the fallback are both dead](first-contact-without-its-fallback-is-slow.md)
- [Without datagrams, a first contact can miss a peer that is back before the deadline](far-first-contact-without-datagrams-misses-a-return.md)
- [Behind a full link, a dead process among many that wait is reported late](dead-process-among-many-is-reported-late.md)
- [An Open MPI rank's access to its own window goes to the wrong place](fabric-mpi-unequal-disp-units.md)
- [Open MPI aborts on an accumulate by `MPI_MIN` or `MPI_BXOR`](fabric-mpi-minimum-aborts.md)
- [A small put from a slow page holds up snapshots and other calls](slow-source-page-blocks-other-calls.md)
- [A put is rejected if its region is protected by the program's own write barrier](write-barriers-reject-puts.md)
- [`Outbox::unreleased()` lags by more than 64 MiB or 256 blocks](unreleased-lags-beyond-its-bound.md)
- [One block for an inbox on a frozen disk makes the agent fail its other peers](frozen-inbox-disk-stalls-every-peer.md)
- [A drain does not end beside an idle sender whose firewall rejects connections](firewall-blocks-a-drain.md)
- [Three mistakes of a caller's that Stile cannot see](callers-mistakes.md)
- [On a path with a wrong MTU, Stile fails where plain TCP recovers](mtu-probing-never-gets-its-turn.md)
- [On a slow link, the admission of trains begins late](admission-of-trains-begins-late.md)
- [The smallest windows can overflow a queue](smallest-windows-overflow-a-queue.md)
- [Behind a proxy, a dead Mooncake peer takes 30 s to fail](mooncake-dead-peer-behind-sidecar-takes-30s.md)
- [Senders that are killed while busy keep their shares of an inbox](dead-senders-keep-their-shares.md)
- [A node on a wildcard advertises for life the address that it began with](wildcard-keeps-a-stale-address.md)
- [Separate rails that are routed only by source address are crossed if the ends differ](rails-routed-by-source-are-crossed.md)
- [A slow page at the receiver holds up Ctrl-C, a drop or a close for 30 s](slow-page-holds-ctrl-c-and-close.md)
- [A reset failed for good if a peer restarted with all its ports but the first](x26-reset-fails-without-first-port.md)
- [Open MPI aborts on a correct `MPI_Accumulate` of an `MPI_2INT` at an odd index](fabric-mpi-2int-accumulate-aborts.md)
- [Open MPI hangs in a put into a dynamic window on another host](fabric-mpi-dynamic-window-hangs.md)
- [On a long lane that passes only handshakes, `peer_failed` comes later than is promised](handshakes-on-a-long-lane-put-off-failure.md)
- [Under ASan, a saturated node with its whole crowd takes over a second to move work to the fallback](whole-crowd-stands-still-under-asan.md)
- [In a rotation of the key, hundreds of endpoints get `peer_failed` late](wrong-key-fails-late.md)
- [In LMCache, the pages that a dead peer was writing stay taken](lmcache-dead-writers-pages-stay-taken.md)
- [With LMCache's synchronous PD backend, a restarted decode loses slots to a living prefill](lmcache-sync-restarted-decode-loses-its-slots.md)
- [Under NIXL 4d7fb52 the plugin cannot cancel on release, or run an empty transfer](nixl-plugin-cannot-release-or-send-nothing.md)
- [A paused virtual machine can apply old writes after a reset](paused-machine-applies-old-writes.md)
- [An endpoint that cannot get through where its siblings do fails after 30 s](x19-lagging-endpoint-fails-after-30-s.md)

## Fixed in part

- [On a long way, lanes that answered and led nowhere hid a sound one](long-way-hides-a-sound-lane.md)
- [Children of `multiprocessing` kept a drain from ending](forked-children-hold-a-drain.md)
- [A drain succeeded under the blocks of a sender whose firewall rejects](drain-takes-a-firewall-for-a-death.md)
- [Python: a program that died of an exception told senders that it had released its blocks](crashed-receiver-releases-its-blocks.md)
- [A sender told a drain that it had no work, while a new endpoint of its own was still dialling](drain-misses-an-endpoint-that-is-still-dialling.md)
- [A drain succeeded once a cut-off sender's sessions were forgotten](drain-outlasts-a-cut-off-senders-sessions.md)
- [Sixteen seeds in a million miss a deadline or a sound lane](sixteen-seeds-in-a-million.md)
- [Late and lossy lanes hide clear ones that have come back](lossy-lanes-hide-clear-ones.md)
- [A sender that was paused in a first contact got peer_restarted from a living peer](paused-first-contact-is-told-of-a-restart.md)
- [Behind a queue, a living peer that answers no datagram fails with two sound lanes](old-rank-beside-a-new-one-fails.md)
- [Behind a queue that loses nothing, one dead lane stalls or fails a light node's contacts](dead-lane-behind-a-queue.md)
- [A slow peer kept a sound peer's work on a dead lane for 8 s](slow-peer-keeps-work-on-anothers-dead-lane.md)
- [A queue of 100 ms or less sets no limit, however much it loses](short-queue-sets-no-limit.md)
- [Without datagrams, an overload fails held work for living peers](overload-without-datagrams-fails-held-work.md)
- [One burst of gets jammed a half-loaded link for good](burst-of-gets-jams-a-link-for-good.md)
- [Receivers of weights followed each other in a ring, and stood still for seconds](weights-relays-follow-each-other-in-a-ring.md)
- [A NIXL agent told whether half of a key was right](nixl-tells-a-half-right-key-from-a-wrong-one.md)
- [An abandoned push in a slow page failed its node's other endpoints to that peer](debt-behind-a-slow-page-fails-siblings.md)
- [A dead sender's write lands on a later one that came through another mapping](two-mappings-of-one-file.md)
- [Dropping `Transfers` with pushes in flight starved the node's other endpoints](dropped-transfers-debts-starve-siblings.md)
- [With an HTTP server, senders wrote to an engine whose name had gone to another](mooncake-http-name-has-two-living-holders.md)
- [One host with several ranks and a poor link holds up, or fails, the sound receivers behind it](slow-host-with-several-ranks-holds-up-weights.md)
- [A put gave its sender a copy of the pages that it shared by a fork](same-host-put-copies-pages-shared-by-fork.md)
- [A NumPy view that was taken while Stile had the tensor later pointed to freed memory](numpy-view-taken-under-a-region-dangles.md)
- [A seccomp filter that came later killed a receiver](later-seccomp-filter-kills-same-host-receiver.md)
- [A forked child kept a dead sender's card answering](dead-senders-card-serves-the-next-users-bytes.md)
- [On a ration, a mute fallback takes a turn before the one sound fabric lane](mute-fallback-takes-a-turn.md)
- [On an overloaded link, a new endpoint can fail though its peer lives](first-contact-on-a-full-link.md)
- [A crowd that is very short of descriptors or of CPU can fail a living peer](throng-misses-a-sound-lane.md)
- [Admission starved first contacts with a block, and left slow links idle](admission-starves-cold-trains.md)
- [After a target had lagged, work stood still for 1.65 s on a silent fabric](stale-lag-delays-failover.md)
- [A sender whose clock stood still wrote into a later buffer](mooncake-stopped-clock-takes-later-registration.md)
- [A queue that others keep holds work for healthy and dead peers](foreign-queue-holds-work.md)
- [On a link of 2 Mbit/s or less with a deep queue, a living peer can be failed](x23-creeping-link-fails-living-peer.md)
- [A node that takes a lost peer's ports answers for it](x08-newcomer-answers-for-a-lost-peer.md)
- [Blocks and notifications that a program has not taken die with it](untaken-blocks-die-with-their-receiver.md)
- [The next agent gave out blocks that were damaged in the inbox's file](inbox-file-damage-is-delivered.md)
- [After a long batch, Stile trimmed the application's heap, which stopped its threads](heap-trim-freezes-the-application.md)
- [A GPU that has hung can finish a copy after `device_failed`](gpu-copy-cannot-be-recalled.md)
- [Stile could pass a plain copy, spoil a capture, and flood the driver](gpu-calls-and-the-applications-own.md)
- [After 16,384 outboxes had come and gone, one busy sender kept new ones out](old-inbox-admits-no-new-sender.md)
- [One sender's wrong clock made a long-lived receiver fail other senders' notifications](wrong-clock-spoils-notification-ledger.md)
The title is of the whole bug. The entry's first lines say what is left.

- [A brief shortage of memory broke TLS to etcd for good](short-memory-breaks-tls-to-etcd-for-good.md)
- [Hundreds of a busy thread's endpoints got `peer_failed` from a peer that had restarted](crowd-fails-a-restarted-peer.md)
- [An endpoint whose hang-up is lost keeps its connections and its memory at the target for five to six minutes](lost-hang-up-keeps-memory-for-minutes.md)
- [A host with one rail never used it toward a rank that preferred another](lone-rail-is-unused-beside-a-routed-fallback.md)
- [A preferred card whose address came late was a fallback for good](late-preferred-card-stays-a-fallback.md)
- [A new endpoint given one dead port fails, though its node is using the peer's other lanes](k27-endpoint-given-a-dead-lane.md)
- [A new endpoint fails with sound lanes, if its first is a relay that is down](dead-first-relay-bars-direct-lanes.md)
- [While the fabric passed only small packets, gets stood still for over 3 s, again and again](broken-mtu-stops-gets-over-3s.md)
- [With 1,024 descriptors a node served about 340 busy peers, and failed the rest](busy-peers-lock-out-the-rest.md)
- [While the name server was silent, a request to etcd took the resolver's whole time](dns-outage-overruns-etcd-timeout.md)
- [With 1,024 descriptors, light endpoints to a peer 300 ms away failed with no fault](far-peer-fails-with-1024-descriptors.md)
- [A silent flood from many addresses doubled the wait in the backlog, and kept out a near member](flood-from-many-addresses-keeps-members-out.md)
- [On a crowded link, an outage of 0.8 to 1.5 s failed endpoints of a living peer](full-link-fails-peers-after-an-outage.md)
- [A member could leave any number of endpoints behind, each with megabytes](k12-endpoints-without-bound.md)
- [A stranger who kept the backlog full failed every new endpoint](k14-stranger-blocks-new-connections.md)
- [With 96 trains into one node, blocks and the node's own gets waited 5 to 10 s](k17-siege-steps-take-over-three-seconds.md)
- [A peer that restarted with one card stops answering to its old address when another comes up renumbered](late-starter-disowns-its-old-address.md)
- [A Mooncake peer that etcd had been answering slowly got no transfers in an outage](mooncake-far-peer-fails-in-outage.md)
- [After restarts under one name, a Mooncake sender that never probes is refused a living peer's memory](mooncake-restarts-lock-out-living-peer.md)
- [New trains on a full link used their lanes badly, and a first block could take 3 s](new-trains-use-slow-lanes-badly.md)
- [Local programs believed a region that another user had planted at the agent's path](planted-region-is-believed.md)
- [A node that was short of descriptors never reached a peer that was over 125 ms away](rationed-dials-never-reach-far-peer.md)
- [With 511 endpoints and 1,024 descriptors, an outage of 1.4 s fails most of them if one lane comes back first](rationed-lanes-miss-a-short-outage.md)
- [On a ration, the simulator finds `peer_failed` late, or a sound lane that is missed](rationed-origin-fails-a-moment-late.md)
- [One put into a page that was slow to fault in failed peers that used other regions](slow-page-fails-other-peers.md)
- [Enough endpoints on slow pages still fail a node's other peers](slow-readers-use-up-the-stand-ins.md)
- [One sender on slow links of its own made every other peer rest, though the target's link was idle](slow-sender-makes-others-rest.md)
- [A stall of the disk of etcd's leader gave living nodes' names to second nodes](stalled-etcd-disk-gives-away-living-name.md)
- [A member that left too much behind had the sessions of honest nodes forgotten first](surplus-forgets-an-honest-session.md)
- [In an uneven crowd on a very slow link, more endpoints fail at the limit of 30 s than used to](uneven-crowd-fails-more-at-30s.md)
- [An outage of 1.2 s failed an endpoint, if what came back was a fallback that it had never used](unused-fallback-waits-for-arp.md)
- [A node on wildcards disowned its address once the first card had lost its own](wildcard-disowns-lost-address.md)
- [An expired request's metadata reads the next request's buffer](nixl-old-metadata-reads-next-buffer.md)
- [Deregistering a tensor breaks transfers to a view of it that is still registered](nixl-outer-deregistration-breaks-inner.md)
- [A peer's put killed a receiver whose file was truncated or could not grow](x15-peer-kills-receiver-by-sigbus.md)
- [After `faulthandler.disable()`, a peer could kill the process by `SIGBUS`](faulthandler-removes-the-fault-handler.md)
- [A Mooncake engine that chose its port got a dead one's name, and was locked out](mooncake-chosen-port-repeats-a-name.md)
- [A path that had become long was not found again after an outage of 1.3 s](lane-that-got-longer-is-missed.md)
- [Another user could keep an agent from starting](squatter-keeps-the-agent-from-starting.md)
- [One paused member made an agent keep over 2 GiB](x41-one-member-takes-gigabytes.md)
- [After a card was reset, its thread could call a connection that had been freed](lost-card-calls-a-freed-connection.md)
- [Hundreds of libfabric fences that waited for another address failed late](fabric-many-waiting-fences-fail-late.md)
- [With a key that the peer denied, work failed after 30 s if an older endpoint was busy](wrong-key-beside-a-sibling-takes-30-s.md)
- [After a peer restarted, thousands of endpoints' resets failed](restart-fails-the-resets-of-a-crowd.md)
- [On a saturated node `peer_failed` took over 4 s](k22-saturated-node-reports-failure-late.md)
- [A saturated node fails a few endpoints in an outage of 1.8 s](saturated-node-misses-a-late-return.md)
- [A replaced process finished a copy on each thread](replaced-process-finishes-several-copies.md)
- [X4: a NIXL WRITE that has failed lands over the receiver's own data](x4-nixl-failed-write-lands-late.md)
- [After a restore of etcd, a first Mooncake write landed in a process that had lost the name](mooncake-first-write-after-restore-lands-in-ousted-process.md)
- [On a full link an endpoint's work could stand still for over a second, with no fault](work-stands-still-on-a-full-link.md)
- [A write to a dead process's buffer landed in its successor, with no probe](dead-peers-later-buffer-is-not-refused.md)
- [Deregistering a view broke transfers to the pool around it](nixl-inner-deregistration-breaks-pool.md)
- [One slow sender let dead senders keep an inbox's slots](one-slow-sender-keeps-dead-senders-slots.md)
- [A standby ousted the living holder when etcd returned empty](standby-ousts-living-holder-in-emptied-etcd.md)
- [A standby ousted a living holder if a restored etcd came within reach late](standby-still-ousts-living-holder.md)
- [A write for an abandoned request overwrites the next request's buffer](x03-late-write-lands-in-the-next-registration.md)
- [Puts, adds and notifications landed after a reset](x07-adds-and-notifications-land-after-a-reset.md)
- [libfabric: a fenced signal passed a failed block whose key was nobody's](x11-signal-passes-block-with-nobodys-key.md)
- [A claimant ousted a holder that was answering and renewing](x31-stale-verdict-ousts-living-holder.md)
- [A dead sender's write lands on what its receiver has put there since](dead-senders-write-lands-on-receivers-own-bytes.md)
- [After etcd loses data, a name can lead to a replaced node that still runs](restore-leads-name-to-replaced-node.md)

## Fixed

- [After two peers have paused together, one that is cut off was reported after up to 10 s](two-paused-peers-put-off-a-failure.md)
- [A second `stile drain` ignored the questions that had come since the first timed out](second-drain-forgets-the-questions.md)
- [A forked child that returned released the blocks that its daemon threads were using](forked-child-releases-unused-blocks.md)
- [After a peer's restart, sound first contacts waited for most of a minute on an idle link](stale-contacts-keep-a-window-at-one-place.md)
- [Beside trains, short work stood still for two seconds when the fabric fell silent](trains-keep-a-search-from-the-fallback.md)
- [Writes landed after a drain had succeeded, from a node that was saying goodbye](goodbye-before-work-ends.md)
- [A dropped Python node said its goodbye with the interpreter's lock held](dropped-node-holds-the-gil.md)
- [A drain took one refusing port for a death, while its own fabric was down](drain-takes-a-lone-refusal-for-a-death.md)
- [A drain let go an undialable sender that had never hung up](drain-lets-a-cut-off-undialable-sender-go.md)
- [After 65,536 lost blocks, a sound sender was told `peer_restarted` for released ones](abandons-fill-the-release-book.md)
- [A burst of abandoned blocks leaked an agent's slots](abandons-are-dropped.md)
- [An outbox counted a reset as a rejection, for one receiver in 64](outbox-counts-a-reset-as-a-rejection.md)
- [Blocks were confirmed into the last page of a truncated inbox file, past its end](blocks-confirmed-past-a-truncated-end.md)
- [After the first loan of a tensor, a subclass's `numpy()` gave other values](wrapped-tensor-numpy-hides-a-subclasss-own.md)
- [Weights whose small tensors had changed places had the same digest](weights-digest-collides-on-small-tensors.md)
- [After the first loan of a tensor, compiled code that called `numpy()` raised `RecursionError`](torch-compile-of-numpy-recurses.md)
- [Python: a released flush named blocks without their kept buffers](released-flush-names-blocks-without-buffers.md)
- [A polled drain succeeded under a latecomer's blocks](polled-drain-forgets-a-latecomer.md)
- [Short-lived pods with new addresses kept a drain from ending](pods-keep-a-drain-from-ending.md)
- [After `stile ping` and the loss of a lane, an idle node's drain took 49 s](ping-holds-a-drain-after-a-lane-is-lost.md)
- [Python: a released flush that was interrupted lost its failure, and the next succeeded](interrupted-released-flush-swallows-its-failure.md)
- [Python: Ctrl-C in `receive()` lost a block, and its sender was told that it had been released](interrupted-receive-releases-an-unseen-block.md)
- [A drain took a moment's refusal, and the silence after it, for a death](drain-takes-a-brief-refusal-for-a-death.md)
- [A drain succeeded while blocks waited in an inbox that had been closed](drain-ignores-a-closed-inbox.md)
- [After an `abandon()`, another transfer reported a dead peer 0.5 s late](abandon-puts-off-anothers-deadline.md)
- [WRITEs into the same bytes land out of order if they go to two agents of one process](two-agents-one-pool-lose-order.md)
- [A drain took a node on its own host for a living sender's successor](drain-takes-a-neighbour-for-a-successor.md)
- [A drain never told a sender whose only usable lane looked local](drain-never-dials-a-local-lane.md)
- [A dead sender with a dead lane held a drain for 48 s](dead-lane-makes-a-dead-sender-hold-a-drain.md)
- [A node whose thread waited all the time for slow pages stayed on that one thread](quiet-node-serves-slow-pages-on-one-thread.md)
- [A first flight that a relay had held landed after a reset](held-first-flight-lands-after-a-reset.md)
- [A drain took its own host's refusal for a sender's death](drain-takes-its-own-refusal-for-a-death.md)
- [After an outage, a dial that TCP had repeated passed for a queue of 890 ms](repeated-dial-passes-for-a-full-queue.md)
- [Without datagrams, resets fail beside a lane that their siblings have found](sibling-resets-miss-a-sound-lane.md)
- [Two verdicts behind a queue came just over 250 ms late](verdicts-behind-a-queue-come-late.md)
- [A transfer fails at its deadline, though its fallback has just come back](transfer-misses-a-late-fallback.md)
- [A serialized list outlived its buffer, in a pool that was registered later](nixl-list-outlives-its-buffer-in-a-later-pool.md)
- [A short cut fails living peers behind a queue that has not been seen to overflow](cut-behind-an-unproved-queue-fails-work.md)
- [A cancelled push with no pages hid a restart](cancelled-push-hides-a-restart.md)
- [Clients that were busy until they exited kept a drain from ending](busy-clients-keep-a-drain-from-ending.md)
- [The watch could fail work after less than two seconds of silence](watch-fails-work-early.md)
- [A stopped peer that was 100 ms away or more was reported after up to 2.8 s](stopped-far-peer-is-reported-late.md)
- [Small puts stayed in a window of 64 KiB for good](small-puts-stay-in-the-first-window.md)
- [Endpoints failed while a sibling's last call was in its handshake](siblings-fail-during-the-last-call.md)
- [On a full link, an outage of one second fails living peers](short-outage-on-a-full-link-fails-held-work.md)
- [Senders dialled a receiver that was short of CPU until it failed them all](senders-dial-a-starved-receiver-to-death.md)
- [After a redirect, admission takes an endpoint's work for its former machine's](redirect-keeps-the-old-machine.md)
- [A machine at half of its capacity jams for good after one short outage, if each sender meets it rarely](rare-contacts-jam-a-machine-for-good.md)
- [An outbox that had once failed took its own node's hold for the peer's silence](outbox-takes-its-own-nodes-hold-for-silence.md)
- [Work for one peer jams for good after one short outage, since admission takes three peers](one-peer-jams-for-good-after-an-outage.md)
- [A lone lane that still brought reports kept its work for two seconds](lone-lane-that-brings-reports-keeps-its-work.md)
- [Work failed after 30 s beside a lane that passed TCP and no datagrams](lanes-without-datagrams-are-never-dialled.md)
- [The search for dead peers fills their machine's link, and puts off their own verdicts](killed-peers-jam-a-link.md)
- [When a long split heals, its backlog can overload a link](healed-split-overloads-a-link.md)
- [A peer of 0.4 that was 200 ms away failed, though one of its lanes worked](far-peer-without-datagrams-fails-beside-a-lane.md)
- [A node that also dialled a far peer failed a near one that was back in time](far-peer-shortens-near-peers-deadline.md)
- [After a cut, a machine at two thirds of its link never catches up](cut-off-machine-never-catches-up.md)
- [A busy sender's push gives `peer_failed`, though every lane came back before its deadline](busy-senders-push-misses-a-returned-peer.md)
- [A sender whose own link is full reports a cut-off machine late](busy-sender-reports-a-cut-off-machine-late.md)
- [The history took two damaged connections for one](history-took-two-connections-for-one.md)
- [A serialized list landed in a view that was registered after it](nixl-serialized-list-takes-a-later-exact-view.md)
- [One stale key made all of a sender's sound WRITEs fail](one-stale-key-fails-all-ticketed-writes.md)
- [An old WRITE landed in a view that had been registered again](nixl-old-write-lands-in-a-view-registered-again.md)
- [Open MPI jobs of three launches were not refused, and lost puts on one machine](fabric-mpi-connected-launches-pass-the-refusal.md)
- [A push with no pages missed a restart, if the earlier ones had pages](pageless-push-misses-a-restart.md)
- [A drain waited for good for a sender that had ended](drain-waits-for-a-dead-sender.md)
- [A drain succeeded under accepted work, if its sender had hung up or begun to drain](drain-takes-a-hang-up-for-an-end.md)
- [`stile drain` did not wait for a NIXL agent's notifications](drain-ignores-nixl-notifications.md)
- [Pings, resets and other drains' calls kept a drain from ending](drain-counts-questions-as-work.md)
- [A worker behind a relay timed out while the relay fetched the new offer](worker-behind-a-relay-misses-the-new-offer.md)
- [An unguarded engine started if it made its agent late, or on another thread](unguarded-engines-pass-the-refusal.md)
- [A first write did not wait for the sender's own cable](mooncake-first-contact-ignores-timeout.md)
- [No metric counts the bytes that peers read from a node](served-gets-count-no-bytes.md)
- [To await a release slows a backlogged outbox thirty times](released-flush-is-quadratic-in-its-backlog.md)
- [An outbox whose blocks are rejected fires no alert](outbox-rejection-fires-no-alert.md)
- [An inbox's totals fall when its node opens another](inbox-totals-fall-when-it-is-reopened.md)
- [After the first loan of a tensor, `torch.Tensor.numpy` could be neither pickled nor compiled](wrapped-tensor-numpy-cannot-be-compiled.md)
- [An overloaded node starved a live peer for which earlier work had failed or been given up](work-that-gave-up-starves-its-peer.md)
- [An engine that lacks Stile's guards can serve another request's cache](unguarded-engines-serve-wrong-cache.md)
- [Two restores of etcd can let writes reach a replaced Mooncake engine](two-restores-hide-a-successor.md)
- [A sender whose clock stood still went on trusting etcd's old word on a name](stopped-clock-outlasts-a-name-lease.md)
- [A released WRITE lands over a later one that was DONE and announced](released-write-lands-over-later-after-re-add.md)
- [A release into a truncated file killed an attached program](release-into-a-truncated-file-kills-its-program.md)
- [A NIXL program with work for a dead peer ignored Ctrl-C for the whole deadline](nixl-exit-ignores-ctrl-c-for-the-deadline.md)
- [A loader of weights was refused beside a MultiConnector whose parts were all guarded](guarded-multiconnector-refuses-a-weight-loader.md)
- [An unguarded connector that followed NixlConnector in a MultiConnector was not refused](foreign-connector-behind-nixl-passes-the-refusal.md)
- [A drain waited for a sender that had been restarted, or had once lost a connection](drain-waits-for-senders-that-have-gone.md)
- [After etcd's clock had been fast, a registry misjudged which claim was the later](corrected-clock-misleads-reached-claims.md)
- [A receiver past `max_connections` hung up on senders that waited for credit, and they never got any](cap-starves-credit-waiters.md)
- [A peer's dispute killed a seed whose mapped checkpoint was being rewritten](rewritten-checkpoint-kills-its-seed.md)
- [One replaced seed held every fetch of weights until its timeout](replaced-seed-holds-every-fetch-to-its-timeout.md)
- [Upgraded programs called the sound file of an agent of 0.4.0 damaged](new-programs-call-an-old-agents-file-damaged.md)
- [A worker on the default lanes is told that no seed has the version, though its seed offers it](weights-worker-on-loopback-is-told-not-found.md)
- [Two offers of one version give a fleet different weights, and every fetch succeeds](weights-two-offers-split-a-fleet.md)
- [After a trainer's ranks restart, a fetch succeeds with another rank's shard](weights-seed-leads-to-another-rank.md)
- [A worker that changes its weights after `wait()` spoils the fetch of the worker behind it](weights-relay-passes-on-its-own-changes.md)
- [A fetch into tensors of another type or shape succeeds, with other numbers](weights-of-another-type-or-shape-are-accepted.md)
- [A fetch succeeds with a dead trainer's bytes, though its only seed offers new ones](weights-fetch-takes-an-offer-that-no-seed-has.md)
- [With a sliding window, vLLM's decode computed over blocks that prefill had dropped](vllm-window-drops-blocks-that-decode-needs.md)
- [`stile transfers` left out transfers that waited for a CUDA event](transfers-omits-those-that-wait-for-a-gpu.md)
- [Short memory under a pulled get used freed memory](short-memory-under-a-same-host-get-crashes.md)
- [A moment's shortage of memory at a seed of weights aborts its process](short-memory-at-a-seed-of-weights-aborts.md)
- [A salvage kept nothing of a short file, and `discard` did not start on an empty one](salvage-refuses-a-truncated-inbox-file.md)
- [An inbox's file that was removed under its agent lost blocks in silence](removed-inbox-file-loses-blocks.md)
- [A `stile ping` once a second kept an idle node's drain from ending](regular-pings-keep-a-drain-from-ending.md)
- [In Python, a fetch that nobody waits for is cancelled, or fails, in silence](python-fetch-ends-with-its-node-in-silence.md)
- [A peer's put into a protected region killed a process that had `faulthandler` on](protected-region-kills-a-process-with-faulthandler.md)
- [A power cut soon after an agent's start destroyed blocks that had been synced](power-cut-empties-the-inbox.md)
- [`stile ping --bandwidth` read up to 85% high behind a shallow queue](ping-bandwidth-passes-a-link-under-min-rate.md)
- [One silent follower of etcd made names unusable for two seconds](one-silent-etcd-follower-fails-connect.md)
- [NIXL programs that ran on 0.3 raised, and the changelog had no step for them](old-nixl-programs-raise-after-the-upgrade.md)
- [A notification by a dead process's whole address went to its successor with no error](notification-by-a-dead-processs-address.md)
- [Beside a node of 0.3, a late write could land, and a replaced node could get its name back](nodes-of-0.3-void-three-promises.md)
- [NIXL took stale whole metadata after a newer part, and read another buffer](nixl-whole-metadata-added-again-reads-next-buffer.md)
- [`stile.nixl` sent a lazily conjugated tensor's bytes as its values](nixl-sends-a-lazily-conjugated-tensor-unconjugated.md)
- [`stile.nixl` raised for NIXL's keyword `custom_param`](nixl-refuses-custom-param.md)
- [Notifications that an interrupted call had put back woke no waiter](nixl-put-back-notifications-wake-no-waiter.md)
- [Agents that fetched at once from a NIXL listener evicted each other](nixl-listener-thrashes-under-many-fetches.md)
- [After `set_keys`, NIXL's listen port admitted the expelled key](nixl-listen-port-keeps-an-expelled-key.md)
- [A NIXL program that ended in a short outage lost its last notification](nixl-exit-drops-a-notification-in-a-short-outage.md)
- [After a failed read from a dead peer, an idle NIXL agent could not drain for a minute](nixl-dead-peer-probe-holds-a-drain.md)
- [Each waiting Mooncake transfer read its own copy of the peer's table](mooncake-waiting-transfers-each-copy-the-table.md)
- [A Mooncake buffer that was not for peers was readable by their cards](mooncake-local-buffers-are-open-to-cards.md)
- [A later probe let a Mooncake write for a dead process land in its successor](mooncake-later-probe-admits-earlier-write.md)
- [While Mooncake's HTTP server was away, every transfer stopped, and then failed](mooncake-http-outage-fails-known-peers.md)
- [A Mooncake write waited while a successor had the name, and then landed in the replaced engine](mooncake-waiting-write-lands-in-the-replaced-engine.md)
- [Clusters that `MC_METADATA_CLUSTER_ID` keeps apart wrote into each other's engines](mooncake-cluster-id-is-ignored.md)
- [LMCache committed a write that had outlasted the lock on its source](lmcache-write-outlasts-its-source-lock.md)
- [After a server's restart, LMCache freed pages under a running read](lmcache-restart-frees-pages-under-a-read.md)
- [An LMCache load that outlasted its reservation landed on other chunks](lmcache-load-outlasts-its-reservation.md)
- [A killed sender's put landed the next user's bytes](killed-senders-put-lands-the-next-users-bytes.md)
- [A long line made an inbox so slow that the line never drained](inbox-line-never-drains-after-a-hiccup.md)
- [After one pause of its receiver, an inbox gave its slots only to blocks that had been cancelled](inbox-jams-for-good-on-given-up-blocks.md)
- [After a minute of rest, a notification by `host:port` went to another process with no error](idle-senders-notification-goes-to-another-process.md)
- [Rare puts from hidden memory took lanes down every few seconds](hidden-memory-downs-a-lane-at-each-put.md)
- [A node with few peers failed live ones at the onset of an overload](few-peers-get-no-excuse-behind-a-full-queue.md)
- [A fetch that has two seeds with offers of their own never times out](fetch-with-two-offers-never-times-out.md)
- [A fetch keeps asking a seed whose GPU has failed, and fails beside a seed that has every byte](fetch-keeps-to-a-seed-whose-gpu-failed.md)
- [A failed push landed on a later confirmed one, if the two named the peer differently](failed-push-lands-on-later-by-another-address.md)
- [An Open MPI job that grew onto a third host was not refused, and lost puts](fabric-mpi-spawned-ranks-pass-the-refusal.md)
- [A write of a closed libfabric domain landed on the next domain's confirmed one](fabric-closed-domains-write-lands-on-the-next.md)
- [`stile agent --insecure=` turned `insecure` on](empty-insecure-flag-means-true.md)
- [An earlier error hid an untagged get's hung copy](earlier-error-hides-an-untagged-gets-hung-copy.md)
- [A node that had drained went on confirming notifications](drained-peer-takes-notifications-by-host-and-port.md)
- [A drain succeeded while a sender with accepted work was cut off or paused](drain-succeeds-while-a-sender-is-cut-off.md)
- [A drain refused the registry's questions, and so failed an accepted Mooncake batch](drain-fails-a-mooncake-batch-with-etcd-names.md)
- [With a direct lane, every forked child crashed](direct-lane-crashes-forked-children.md)
- [A program that released many blocks and detached had them reported as lost](detaching-program-drops-its-releases.md)
- [Destroying an endpoint dropped its untagged work in silence](destroyed-endpoint-drops-work-in-silence.md)
- [A dead sender's write went on landing for 11 s](dead-senders-write-lands-many-seconds-late.md)
- [A damaged header made `receive` hang, and then skip confirmed blocks](damaged-inbox-header-skips-blocks-in-silence.md)
- [With CUDA IPC, a pause was taken for a hung GPU](cuda-ipc-takes-a-pause-for-a-hung-gpu.md)
- [With CUDA IPC, a handler that revoked never returned](cuda-ipc-handler-that-revokes-deadlocks.md)
- [A copy of a busy agent's file restored with other blocks' bytes](backup-of-a-running-inbox-restores-wrong-bytes.md)
- [A stream of abandoned transfers starved the peer's others for good](abandons-starve-a-peers-other-transfers.md)
- [A few simulated runs in a million break a limit on time](four-seeds-in-a-million-are-late.md)
- [With 1,024 descriptors and a full link, turns took seconds, and living peers failed with no fault](turns-on-a-full-link-fail-living-peers.md)
- [On a ration and a busy machine, endpoints fail beside a sound fallback if the fabric's MTU is broken](ration-misses-the-fallback-on-a-broken-mtu.md)
- [An empty get's reply makes a rejected batch `cancelled`](empty-reply-makes-a-rejection-cancelled.md)
- [A same-host peer's stuck page hung a get, its reset and its close](peers-stuck-page-hangs-a-get.md)
- [An engine with another cluster key took the HTTP name of one that lived](http-name-taken-from-a-live-engine.md)
- [After a partition healed, a cluster of first contacts never recovered](x13-healed-split-never-recovers.md)
- [On a saturated node, work waited for dead fabric lanes while the fallback stood idle](work-waits-for-dead-fabric-lanes.md)
- [Under `OMP_PROC_BIND`, a node got one I/O thread, on the main thread's core](openmp-binding-leaves-one-io-thread.md)
- [A stopped peer's late handshake can make its standby pass for a neighbour](late-handshake-makes-a-standby-a-neighbour.md)
- [A host name meant its IPv4 address, even where that had no route](host-name-gets-only-one-address.md)
- [What an earlier fault had left behind put `peer_failed` off by most of a second](an-earlier-fault-puts-off-peer-failed.md)
- [The check of the fault handler let a stopped receiver write late](handler-check-opens-a-late-write.md)
- [One reset connection made a first write give up on a paused peer](mooncake-reset-ends-the-wait-for-a-paused-peer.md)
- [Every stage of a vLLM pipeline would read the first stage's layers](vllm-pipeline-stages-read-the-first-stage.md)
- [With a sliding window, vLLM's decode cached blocks that prefill had dropped](vllm-caches-blocks-that-a-window-dropped.md)
- [A block was confirmed that the agent's file then called damaged](unreadable-sender-is-confirmed.md)
- [Every change of any route made each node read all routes again](route-changes-take-a-core.md)
- [An endpoint kept a dead process's lanes beside its successor's](restored-lanes-outlast-the-silence.md)
- [One slow lane failed a live peer, and slowed a failover to seconds](one-slow-lane-holds-the-others-back.md)
- [NIXL's exit gave up on a notification that was still moving](nixl-exit-drops-slow-notification.md)
- [After 16,384 outboxes, each new one made the inbox scan every sender](new-outboxes-stall-an-old-inbox.md)
- [One lossy lane delayed `peer_restarted` by over a second](lossy-lane-delays-peer-restarted.md)
- [A failed write dropped a chunk between LMCache's lookup and its retrieval](lmcache-sync-failure-drops-a-found-chunk.md)
- [An LMCache reader that outlived its lock ended another reader's](lmcache-late-unlock-ends-anothers-lock.md)
- [With LMCache 0.5.9 and Mooncake's API, a read that timed out was not cancelled](lmcache-059-mooncake-read-is-not-cancelled.md)
- [With LMCache 0.5.8, the guard made a failed load hang](lmcache-058-guard-hangs-failed-load.md)
- [With LMCache 0.5.0 to 0.5.6, the guard lost a prefix that two requests shared](lmcache-05-guard-drops-shared-prefix.md)
- [After a late `faulthandler.enable()`, a peer could kill the process by `SIGBUS`](late-faulthandler-lets-peer-kill.md)
- [A node with no key that ran as `nobody` in a container admitted other users](keyless-nobody-admits-other-users.md)
- [Open MPI loses puts in silence when the ranks do not divide among the hosts](fabric-mpi-uneven-hosts-lose-puts.md)
- [Open MPI 4.1.4 gives rare wrong answers with `MPI_THREAD_MULTIPLE`](fabric-mpi-threads-give-wrong-answers.md)
- [A dead sender's write landed through a second engine](dead-write-lands-through-second-engine.md)
- [A NumPy array could be resized under its region](array-is-resized-under-a-region.md)
### Operations, errors and memory

- [A target that was stopped in a system call for the time wrote after the reset](stop-in-clock-call-lets-write-land-late.md)
- [A busy endpoint left its living peer for the machine that had been given the peer's first address](busy-endpoint-deserts-living-peer.md)
- [A loop of connect, put and close grew its process by 700 MB a second](closed-endpoints-pile-up.md)
- [With bundles far smaller than a piece, a target said so much that its origin hung up](crumbs-are-each-acknowledged.md)
- [What a member's endpoints had taken stayed resident after they were forgotten](departed-endpoints-memory-stays-resident.md)
- [From an exit handler, Mooncake writes landed in an ousted process though etcd answered in 0.2 s](exit-handler-writes-to-ousted-engine.md)
- [A `connect` that ran out of memory at its last step leaked the endpoint](failed-connect-leaks-its-endpoint.md)
- [An endpoint that had been stopped failed a peer that had just answered it](first-answer-is-ignored-after-a-pause.md)
- [A forgery that was marked as lent was not counted as damage](forgery-marked-lent-is-not-damage.md)
- [A forked child that only called `exit()` now and then hung for ever](forked-child-hangs-in-exit.md)
- [Just after a fork, a node that had been destroyed still had its ports](forked-child-keeps-the-port.md)
- [What a caller wrote into its buffer after the completion could leave by a stalled lane](k15-buffer-read-after-completion.md)
- [Once the main thread had left, read-only memory could be registered for writing](read-only-memory-accepted-after-main-exits.md)
- [A bundle that was refused for an early get had already been applied in part](refused-bundle-is-partly-applied.md)
- [A long get that was rejected with `out_of_bounds` had overwritten its buffer](rejected-get-overwrites-buffer.md)
- [After a restore of etcd, a node that had lost its name two holders ago could take it from the living one](restore-lets-ousted-node-race-the-holder.md)
- [A put that had written megabytes reported `bad_key`, which means "not applied"](revoked-put-lands-and-says-bad-key.md)
- [After a restore and another start of etcd, a node took its dead predecessor for a successor](second-restore-ousts-the-living-holder.md)
- [One small put from a slow page stopped the sweep for descriptors, and other endpoints then failed](slow-buffer-stops-the-descriptor-sweep.md)
- [Small departed endpoints could take a third more than their bound](small-sessions-pass-their-bound.md)
- [A put of which nothing was written gave `cancelled` in place of its rejection](unread-put-passes-for-begun.md)
- [After the origin had been stopped, one endpoint's failure failed another whose work had hardly waited](verdict-counts-the-origins-own-stop.md)
- [Assigning to `Tickets` freed the ledger under its calls](assigning-tickets-frees-their-handler.md)
- [A long batch's call was handled though an entry was refused](call-runs-after-refused-batch.md)
- [Each waiting task took a descriptor](each-waiting-task-takes-a-descriptor.md)
- [A handler that revoked a region just after an add deadlocked](handler-that-revokes-deadlocks.md)
- [`initialize` took two seconds for each silent member of etcd](initialize-waits-for-each-silent-member.md)
- [After a renumbered peer is added again, its notifications still go to the old address](notifications-go-to-old-address-after-re-add.md)
- [A refused put froze a grant's `advanced_at`](refused-put-freezes-advanced-at.md)
- [`reset()` was refused for ever behind a held notification](reset-refused-for-ever-behind-notifications.md)
- [`Node::resolve` ended the process if memory ran out at its last allocation](resolve-aborts-when-memory-runs-out.md)
- [Revoking NULL gave `STILE_OK`](revoking-null-succeeds.md)
- [A second thread's `Serving::stop()` returned while the handler ran](second-stop-returns-under-handler.md)
- [Strided rows given as tuples are silently cut to three columns, so a READ brings the wrong page](strided-tuples-read-wrong-page.md)
- [An outbox that was kept busy reported a silent peer two seconds late](busy-outbox-fails-two-seconds-late.md)
- [One pause left a name's holder unsure for as long as etcd was slow](one-pause-leaves-holder-unsure-for-good.md)
- [The steps for going back to 0.3.0 left out a killed agent's slots file](rollback-is-barred-by-an-empty-slots-file.md)
- [A full /dev/shm sent an agent's region to another directory](full-shm-sends-agent-to-its-refuge.md)
- [An empty block killed an agent whose slots file had been emptied](agent-dies-on-truncated-slot-table.md)
- [An add killed an agent whose region's file had been emptied](add-to-emptied-region-kills-agent.md)
- [An outbox sent a block for ever to a slot that had no memory](outbox-retries-missing-slots-for-ever.md)

### Deadlines and failover

- [A failover to a busy target's fallback took six times that target's lag](lag-is-counted-twice-in-a-failover.md)
- [Endpoints whose key was denied still failed late beside a busy sibling](denied-crowd-still-takes-30-s.md)
- [One lane that passed only small packets kept the work from a far fallback](rivals-keep-work-from-a-far-fallback.md)
- [Behind a queue, a false fabric still cancelled the dials of the fallback](false-fabric-still-cancels-the-fallback.md)
- [After a far fallback had connected, a fabric that was back in time was not dialled](far-fallback-shortens-fabrics-deadline.md)
- [On a full link, `peer_restarted` came over a second after the restart](restart-is-reported-late-on-a-full-link.md)
- [Redials of a fabric that passed no data kept cancelling the fallback's dial](fabric-redials-cancel-the-fallback.md)
- [A connected cluster never recovered from a partition](warm-cluster-never-recovers-from-a-split.md)
- [A sender that was short of CPU reported a dead peer seconds late](starved-sender-reports-a-death-late.md)
- [Slow threads alone made work be sent twice too often](slow-threads-cause-needless-reissues.md)
- [After one peer restarted, a slow page failed another](slow-page-fails-peer-after-anothers-restart.md)
- [A node that resumed was buried under its peers' abandoned dials](resumed-node-is-buried-under-dead-dials.md)
- [`peer_failed` gave each lane's error from an earlier outage](peer-failed-names-an-old-cause.md)
- [A dial that had waited for a descriptor put off the failure of a dead peer](old-news-earns-overtime.md)
- [On a saturated node, one late burst put off the failure of all a peer's endpoints](late-burst-puts-off-a-crowds-failure.md)
- [A dial that had waited for ARP was taken for a queue of a second](arp-wait-is-taken-for-a-queue.md)
- [Large puts that had failed behind a held reset kept later work from being sent](x18-failed-puts-hold-up-work-behind-a-reset.md)
- [`peer_failed` came up to 100 ms late, since the wait before a probe was taken for a delay of our thread's](chosen-wait-puts-the-deadline-off.md)
- [A get of a node's clock borrowed lanes, and was answered by the node that had lost the address](clock-read-borrows-another-nodes-lanes.md)
- [Work behind a reset failed less than two seconds after that had completed](completed-reset-is-no-progress.md)
- [After a failover to a far fallback, a train got one piece a round trip](far-fallback-gets-one-piece-a-round-trip.md)
- [After 30 s of idleness an endpoint hung up its working lanes](idle-endpoint-drops-working-lanes.md)
- [An idle endpoint got `peer_restarted` from a living peer, a minute after a flap](idle-endpoint-peer-restarted-after-flap.md)
- [After a one-way cut on a full link, gets failed up to 3.8 s after their last progress](k18-one-way-cut-fails-late.md)
- [A saturated node failed a third of its endpoints in an outage of 1.5 s](k19-saturated-node-fails-after-short-outage.md)
- [When the fabric failed under load, senders got `peer_failed` though the fallback worked](k20-full-fallback-fails-living-peer.md)
- [When the fabric failed, endpoints that pulled got `peer_failed` though the fallback worked](k20-gets-fail-on-full-fallback.md)
- [A stuck connection on a long lane was never replaced, so a living peer failed though its fallback worked](k23-long-lane-never-replaced.md)
- [The tests of a lane that becomes 20 ms longer failed by chance on a busy machine](k32-longer-lane-test-fails-by-chance.md)
- [A crowd hung up its sound fallback, to wait in line on a mute fabric](line-hangs-up-the-fallback.md)
- [An idle endpoint with many long lanes probed them for ever](long-lanes-never-fall-silent.md)
- [On a ration, a first contact missed the only lane that worked](longer-first-turns-miss-the-only-lane.md)
- [With one working lane, a slow page of the origin's own buffer gave `peer_failed` from a sound peer](own-slow-buffer-fails-living-peer.md)
- [A lane that comes back with time for a handshake is missed, the more so with many endpoints or a long path](paced-rivals-miss-a-returning-lane.md)
- [An idle origin that was paused for a minute got `peer_restarted` from a target at its connection cap](paused-idle-origin-peer-restarted.md)
- [On a ration, an origin that is paused at every step of a handshake takes its lanes for longer than they are](paused-origin-takes-its-lanes-for-long.md)
- [A put went round fabric lanes that kept ending, and failed without the sound fallback ever being given it](reissue-circles-fabric-never-fallback.md)
- [An endpoint that was resting could report `peer_failed` up to 20 ms late](resting-endpoint-fails-a-moment-late.md)
- [Rests could use up the 30 s in which work has to move](rests-use-up-the-time-to-make-progress.md)
- [With a round trip of 90 ms, an outage of 1.6 s failed most endpoints of an idle node](short-outage-fails-on-90ms-path.md)
- [Old answers that a dead target's kernel retransmitted started the two seconds again](stale-answer-delays-peer-failed.md)
- [A lane that trickled kept its share of a block for seconds, while its siblings were idle](trickling-lane-keeps-its-share.md)
- [After the origin had been stopped, one endpoint's failure failed another up to 80 ms early](verdict-fails-work-early-after-a-stop.md)
- [A sender that is paused for a minute loses its notifications to a live peer, and is told that the peer was replaced](paused-sender-loses-live-peer.md)
- [A reset failed with `peer_restarted` after an outage of 1.5 s](reset-spends-its-deadline-on-a-silent-lane.md)
- [After a peer behind forwarded ports restarts, notifications and calls fail for good](restart-behind-relays-bars-notifications.md)

### One peer holding up another

- [Beside the target's own adders, a peer's add held the I/O thread for a millisecond](local-adders-starve-remote-atomics.md)
- [A large put whose first page is slow fails after two seconds](large-put-fails-on-its-first-slow-page.md)
- [Eight stuck endpoints cut every other endpoint's queue to 512 operations](stuck-endpoints-shorten-other-queues.md)
- [An endpoint whose small put or atomic meets a slow page of the target fails after two seconds](small-put-fails-on-a-slow-page.md)
- [A process that forked children one after another stopped serving its peers](forks-freeze-parents-node.md)
- [A late train could get under a quarter of its share of its node's link](late-train-starves-on-its-own-link.md)
- [A lone add took 0.3 s when the node's backlog for another peer was of small puts](light-peer-waits-behind-small-puts.md)
- [Closing an endpoint that had a very long batch froze the node for its other peers](long-batch-freezes-node.md)
- [One get from a slow page stopped every thread of its target](one-get-of-a-slow-page-stops-every-thread.md)
- [Cancelling a thread that sends aborted a C program, and stalled the node in C++](pthread-cancel-aborts-or-stalls-node.md)
- [`revoke()` of a region that is in memory could wait for another region's slow page](revoke-waits-for-another-regions-page.md)
- [A doorbell in a slow page failed other peers, if over 64 regions held the word](slow-doorbell-among-many-fails-other-peers.md)
- [In a rolling upgrade, an upgraded sender got a third of the share of those that were not](upgraded-sender-starves-among-old-ones.md)
- [`wait_until` slept on, though its counter had moved](waiter-sleeps-through-a-slow-page.md)

### Descriptors

- [A standing fault used up a node's descriptors](standing-fault-uses-up-descriptors.md)
- [On a ration, an endpoint could dial and hang up without end](rationed-dials-make-way-without-end.md)
- [A target over its cap hung up on a distant peer before its first operation could arrive](connection-cap-starves-distant-peer.md)
- [Out of descriptors, a node with under eight connections closed none of the idle ones](few-idle-connections-never-make-room.md)
- [An endpoint that waited for a slow page held some 60 of the target's descriptors](slow-page-hoards-descriptors.md)
- [Endpoints to a dark host took all the sender's descriptors, and a healthy peer was failed](stuck-endpoints-take-all-descriptors.md)

### Security and bounds

- [A worker that started while the key file was missing kept a withdrawn key for good](pickled-config-still-readmits-expelled-node.md)
- [A silent flood fails many of the endpoints that a distant member opens at once](flood-keeps-out-a-members-burst.md)
- [Held puts of 16 KiB took four times the memory that they were charged for](held-puts-take-four-times-their-bound.md)
- [`stile agent --insecure=false` listened with no key, if its file said `insecure = true`](insecure-false-is-passed-over.md)
- [A member that sent wrong keys could delay `revoke()` by seconds](k10-member-delays-revocation.md)
- [Overlapping snapshots kept `revoke()` waiting](k10-snapshots-hold-up-revoke.md)
- [Endpoint ids that collide kept a core busy, and the sweeper from its deadlines](k12-colliding-endpoint-ids-stall-the-sweeper.md)
- [Hellos alone started I/O threads, which stay for good](k13-hellos-start-threads.md)
- [One lying target slowed an origin's work with every other peer a thousandfold](lying-target-slows-other-peers.md)
- [A target that announced fewer lanes made the origin read past its list of them](origin-reads-past-its-lane-list.md)
- [`stile status` and `stile fault` believed another user's socket at the default path](planted-control-socket-is-believed.md)
- [Another user could still pass off a forged region, by making its directory first](planted-directory-passes-off-a-region.md)
- [A busy node grew by a buffer for every thread that had stood in for a blocked one](stand-ins-leak-scratch-buffers.md)
- [Strangers with no key made a node close its members' connections](strangers-close-established-connections.md)
- [On lanes bound to their cards, strangers got all of a node's descriptors](strangers-take-every-descriptor-on-two-cards.md)
- [An error printed the cluster key, if its text had a comment or quotes](error-prints-key-beside-a-comment.md)
- [Errors printed the key of a region's handle that was given as an address](errors-print-a-regions-key.md)
- [A key file that hung kept its node from stopping](hung-key-file-keeps-node-from-stopping.md)
- [A node started from settings read before a rotation admitted the expelled node](old-config-readmits-expelled-node.md)
- [The manual's rotation broke a key file with no final line end](rotation-breaks-key-without-newline.md)
- [A stranger that was dialled fired the alert for damage](stranger-that-is-dialled-fires-damage-alert.md)
- [Another local user could read and overwrite the region of a default agent](x40-local-user-writes-default-agent.md)

### Cards and addresses

- [A node on a wildcard advertised the card of a spare default route](wildcard-advertises-a-spare-default-route.md)
- [A card with no route took a peer's only lane from the card that had one](unrouted-card-takes-the-routed-lane.md)
- [With `cards`, a routed fallback was dialled from a rail, or not at all](preferred-cards-lose-the-routed-fallback.md)
- [A card that was set down shifted the others onto the wrong rails](downed-card-shifts-the-other-rails.md)
- [On rails with default routes, a card that the peer did not prefer was not used](unpreferred-rail-with-default-route-is-lost.md)
- [A spare card that was routed by source address did not take over](spare-card-routed-by-source-is-not-used.md)
- [A peer's fallback was dialled from a fabric card that had a default route](fallback-is-dialled-from-a-fabric-card.md)
- [An address that was put on a spare card was not served while the dead card still listed it](address-on-a-dead-card-hides-the-live-one.md)
- [A card that was set down and up moved its lane to its other IPv6 address, and back](bounced-card-takes-its-other-ipv6-address.md)
- [A lane took an IPv6 address that the kernel had refused as a duplicate](duplicate-ipv6-address-is-taken-for-ours.md)
- [A routed fallback that was given alone was dialled only from a fabric port](given-fallback-dialled-from-fabric-port.md)
- [A living node went on announcing an address that it had given up, so its own address led to another agent](given-up-address-leads-to-a-neighbour.md)
- [Once a peer had given up its first address, its endpoints learnt no new address of it](given-up-address-stops-the-learning.md)
- [A lane that was named by interface took a link-local IPv4 address, not the card's real one](interface-lane-takes-link-local.md)
- [An IPv6 address that was the machine's by a local route was refused](ipv6-address-by-local-route-is-refused.md)
- [A node that had started without a card refused its working endpoints once that card got another address](late-card-with-new-address-locks-peers-out.md)
- [A Mooncake peer that took a managed buffer for each request made its successors' unusable](managed-buffers-sweep-the-address-space.md)
- [A busy endpoint never learnt its peer's new address, if the fallback was hung up to bring the news](new-address-told-by-the-fallback-is-lost.md)
- [With `ip_nonlocal_bind`, a port that had lost its address was shown as up](nonlocal-bind-hides-lost-address.md)
- [After `redirect()`, an endpoint whose connections were up never learnt its peer's lanes again](redirect-never-learns-lanes.md)
- [An endpoint that was given two of a peer's lanes refused that very process when the second was renumbered](renumbered-peer-is-its-own-neighbour.md)
- [A hung peer that was restarted on the same ports was refused, if it was dialled by addresses that it does not advertise](restart-on-wildcards-locked-out.md)
- [A peer of 16 lanes that restarts without one card is locked out](sixteen-lane-restart-locked-out.md)
- [Two cards that exchanged addresses left a lane down, if the other was named by subnet](swap-with-a-subnet-lane-leaves-one-down.md)
- [When an address moved from one lane's card to another's, both lanes stayed down](swapped-addresses-take-both-lanes-down.md)
- [Nodes in two VRFs of one network namespace could pass for each other's restart](vrfs-pass-for-one-namespace.md)
- [A node on wildcards disowned the addresses that its machine got after it had started](wildcard-disowns-later-addresses.md)
- [On routed rails, ranks that preferred different cards needed both rails](different-cards-cross-routed-rails.md)
- [An endpoint forgets the lanes that it was given, and then cannot reach a live peer](endpoint-forgets-the-lanes-it-was-given.md)
- [After a quiet minute, a Mooncake sender forgets its peer's late lanes, and one card's failure cuts it off](late-lanes-are-forgotten-after-a-quiet-minute.md)
- [On routed rails, a node without its first card's address could not be reached by its second](missing-card-crosses-routed-rails.md)
- [A sender that preferred no card never dialled a rank's other cards](sender-without-cards-ignores-spare-lanes.md)

### Names, etcd and who answers

- [A claim that failed after its write erased etcd's record of the name](failed-claim-erases-the-record.md)
- [After a restore of etcd, a name led to a living node that had released it](restore-leads-name-to-node-that-released-it.md)
- [A reset waited 1.8 s for a process whose restart its endpoint had already reported](reset-waits-again-for-a-reported-restart.md)
- [After a moment of refusals, a standby got a live peer's notifications](stale-absence-hands-live-peer-to-standby.md)
- [A peer that restarted during a Mooncake lookup could never be reached again](restart-during-lookup-locks-peer-out-for-good.md)
- [With one lane down, a lookup never recovered from a restart](lookup-fails-for-good-after-restart-with-a-lane-down.md)
- [A standby ousted a living holder if a backup had that holder's predecessor](restored-predecessor-lets-standby-oust-holder.md)
- [A neighbour that had most of a restarted peer's ports answered its lookups](neighbour-with-most-ports-answers-lookup.md)
- [A lookup by a successor's own address was answered by its predecessor](lookup-goes-to-the-predecessor.md)
- [With a backup that had been compacted, a paused predecessor kept the name after a restore](compacted-backup-gives-name-to-ousted-node.md)
- [After etcd was restored, a node that had lost its name took it back from its living successor](restore-gives-the-name-to-an-ousted-node.md)
- [A peer that has dropped root is kept out after a reboot](dropping-root-changes-the-machine-id.md)
- [A peer that is dialled at a floating address is taken for dead when that moves](floating-address-hides-the-peers-own.md)
- [A peer that advertises a public address is taken for dead when its floating one moves](floating-address-of-a-peer-behind-nat.md)
- [A peer that hangs, and is restarted without a card, gives `peer_failed`](hung-then-restarted-peer-gives-peer-failed.md)
- [`lookup` returned another node's value](k2-wrong-node-answers.md)
- [A lane that the peer never had keeps its successor out](lane-peer-never-had-locks-out.md)
- [A node that started with one card, at an address that had been a later lane of a living peer, passed for that peer](late-starter-passes-for-living-peer.md)
- [A peer that has started with only a later card is kept out while another machine has its first address](later-card-kept-out-by-a-stranger.md)
- [Whoever had one of a peer's old ports could make a put complete without landing](member-joins-anothers-session.md)
- [A paused peer whose card has moved is taken for dead](paused-peer-is-taken-for-dead.md)
- [An endpoint deserts a living peer whose first address has moved along with its hardware address](port-id-moves-with-the-card.md)
- [An endpoint that meets a rebooted peer on its first lane alone gives `peer_failed` after two seconds, not `peer_restarted` at once](rebooted-peer-gives-peer-failed.md)
- [A peer that reboots with only its fallback up is refused, and no reset succeeds](rebooted-peer-locked-out-on-the-fallback.md)
- [An advertised relay that is down passes for the peer's own refusal](relay-refusal-ends-the-doubt.md)
- [A reset succeeds at the new owner of a peer's first address, and the failed put then lands at the old one](reset-forgets-the-node-that-has-the-work.md)
- [A peer that restarts with one lane away is locked out, if it is relayed or of wire version 5](restart-with-a-dark-lane-locked-out.md)
- [A peer on loopback behind relays is locked out after a rollback, while one lane is dark](rolled-back-relayed-peer-locked-out.md)
- [A standby with the peer's configuration answers for it as soon as it has one of its addresses](standby-with-same-config-ends-the-doubt.md)
- [A write lands after a reset, at a living peer whose old socket has gone to a neighbour](vacated-socket-passes-for-a-restart.md)
- [A write lands after a reset, at a peer of 13 to 16 lanes](wide-peer-taken-for-dead.md)
- [A node that listened on the socket that a living node advertised through NAT took its name at once](advertised-socket-takes-living-nodes-name.md)
- [After a restore that had lost only its trace, a node ousted a living holder](backup-without-the-trace-ousts-a-holder.md)
- [A write lands after a reset, if the newcomer has sockets that the peer gave up](choice-keeps-a-given-up-socket.md)
- [A `NameClaim` kept the name of a node that had been destroyed](claim-outlives-its-node.md)
- [`connect` with no timeout failed though every member of etcd answered in time](connect-fails-while-every-member-answers.md)
- [An endpoint made by `connect_like` takes a liar for the named peer](connect-like-forgets-the-named-process.md)
- [While etcd hung, `Registry::connect` overran its timeout by two seconds for each member](connect-overruns-when-etcd-hangs.md)
- [After a restore, a node that knew of its loss wrote over its living successor](dead-entry-lets-ousted-node-overwrite-the-holder.md)
- [With one member of etcd dead and the rest slow, no renewal succeeded](dead-member-and-slow-rest-lose-the-name.md)
- [An election in etcd passed for a dead node's renewal](election-revives-dead-holder.md)
- [Certificates that were named by relative paths were lost after `chdir`](etcd-certificates-lost-after-chdir.md)
- [While etcd hung, a Mooncake sender failed sound transfers to a peer of the release before](etcd-hang-fails-transfers-to-older-engine.md)
- [A member of etcd given as `a?b:1` was dialled as host `a`, on port 80](etcd-host-is-cut-short.md)
- [A key for etcd that had a passphrase hung the caller, and took its standard input](etcd-key-with-passphrase-hangs.md)
- [In an exit handler, each Mooncake transfer waited two seconds for an etcd that hung](exit-handler-waits-for-etcd-each-transfer.md)
- [A node whose claim had failed went on answering to that name after etcd had given it to another](failed-claim-answers-to-name-for-good.md)
- [A `publish` that ran out of memory took effect later](failed-publish-appears-later.md)
- [While some requests to etcd failed, an ousted node never took its vacant name again](flaky-etcd-keeps-a-vacant-name-from-its-node.md)
- [A write lands after a reset, if two of a peer's floating addresses have moved](floating-addresses-end-the-doubt.md)
- [A forked child could claim a name with its parent's node](forked-child-takes-parents-name.md)
- [While a restored etcd refused writes, an ousted node used up its wait, and then took the name](full-etcd-gives-name-to-ousted-node.md)
- [A living node that had given up a moved address lost its name to an agent that listened there](given-up-address-costs-a-living-node-its-name.md)
- [A node that had only just seen its successor in an emptied etcd took the name after a restore](glimpse-of-successor-wins-the-name.md)
- [While one follower of etcd hung, a second node could take a living node's name](hung-etcd-follower-gives-away-living-name.md)
- [After etcd's leader had hung, a claimant took the name of a living holder](hung-etcd-leader-gives-away-living-name.md)
- [A hung member of etcd cost a node that was out of descriptors its name](hung-member-keeps-last-descriptor.md)
- [Other calls to a registry led its renewals back to a slow member of etcd](late-answer-leads-back-to-a-slow-member.md)
- [A node on another machine took a living node's name, if one lane was spelt the same](live-name-stolen-by-shared-lane.md)
- [A peer that has its addresses by local routes is locked out after a restart without one of them](local-routes-hide-a-restart.md)
- [After etcd lost its data, an ousted node took the name from a successor that had a longer lease](longer-lease-loses-name-to-ousted-node.md)
- [A malformed `--etcd`, name or lease exited with 1, not 2](malformed-etcd-flags-exit-1.md)
- [After an address had moved to another machine, it still led to the machine that had lost it](moved-address-leads-to-its-old-machine.md)
- [By a living node's name in etcd, `stile show` and `lookup` gave another node's handle](name-gives-another-nodes-handle.md)
- [A dead node's name led to another node that had its ports](name-leads-to-another-node.md)
- [A holder that woke just as its name was being taken was told that the name was safe](name-taken-inside-safe-until.md)
- [While etcd was down, an endpoint that was connected by name could not reach its restarted peer](named-endpoint-needs-etcd-after-restart.md)
- [After a restore of etcd, a node that had had over 16 leases took its own old entry for another's](node-forgets-its-own-old-entry.md)
- [After a restore, a replaced node kept the name if it changed its lease as its successor looked](note-vanishes-between-two-reads.md)
- [With a short lease, one hung member of etcd made living nodes lose their names](one-hung-etcd-member-expires-short-lease.md)
- [One hung member of etcd was enough for Mooncake writes to land in an ousted process](one-hung-etcd-member-keeps-ousted-engine.md)
- [An endpoint that was given one port could not reach its peer after a restart without that card](one-port-endpoint-refused-after-restart.md)
- [One slow member of etcd, beside two sound ones, cost living nodes their names](one-slow-member-loses-living-names.md)
- [One wrong clock ousted a living holder, in an etcd that had lost nothing](one-wrong-clock-ousts-the-holder.md)
- [After etcd lost its data, a node that knew that it had lost its name took it from the living holder](ousted-node-wins-by-its-old-time.md)
- [A node that began with a paused peer's first address alone answered its reset, and the failed write then landed](outgrown-newcomer-answers-for-a-write-in-doubt.md)
- [A relayed peer that reboots with only its fallback up is locked out](relayed-peer-locked-out-on-the-fallback.md)
- [Names that had been released made `list` fail](released-names-break-the-listing.md)
- [A node whose first card was renumbered refused its peers on all its other lanes](renumbered-first-lane-refuses-peers.md)
- [A living node lost its name if a card was renumbered and it could not tell etcd](renumbered-holder-loses-its-name.md)
- [A renumbered node took its name back from the living successor that had its old address](renumbered-node-ousts-its-successor.md)
- [A registry went on trusting an authority that had been taken out of its `ca_file`](replaced-etcd-authority-stays-trusted.md)
- [With a limit on its lookups, `resolve` failed living peers](resolve-fails-with-first-name-server-down.md)
- [If etcd ran empty before it was restored, a living node's name led to its dead predecessor for a whole lease](restore-after-empty-etcd-hides-live-node.md)
- [A restore of etcd and then a restart gave a living holder's name to a node that was ousted long before](restore-and-restart-give-name-to-ousted-node.md)
- [A node that had lost its name in an emptied etcd took it back from its successor after a restore](restore-gives-name-to-node-ousted-in-empty-etcd.md)
- [A restored etcd that was out of space led a name to a replaced node](full-restored-etcd-leads-name-to-replaced-node.md)
- [Standbys ousted living holders when a restored etcd had space again](full-restored-etcd-lets-standby-oust-holder.md)
- [Standbys still ousted living holders when a restored etcd had space again](full-etcd-still-ousts-holders.md)
- [In a forked child, a registry went back to a replaced node](forked-registry-returns-to-replaced-node.md)
- [With slow elections or many leases, a restore of etcd made living nodes yield to their dead predecessors](restore-with-slow-elections-ousts-holder.md)
- [Keys that were copied back into etcd without their leases never expired](restored-name-has-no-lease.md)
- [After etcd was restored from a backup, a node was kept out of its name for a whole lease](restored-snapshot-hides-live-node.md)
- [While every member of etcd was slow, a living node's name expired](slow-etcd-expires-living-name.md)
- [A living node's name expired while etcd took 1.7 s for each answer](slow-etcd-still-expires-a-living-name.md)
- [An agent that was waiting for a dead node's name ignored SIGTERM](stop-ignored-while-claiming.md)
- [While etcd was slow to grant leases, a claim left one of a day behind at each renewal](trace-leases-pile-up.md)
- [A node that listened on every address passed for any peer one of whose addresses had moved to its machine](wildcard-neighbour-passes-for-living-peer.md)
- [A write landed after a reset, at a peer on a wildcard of which one card had moved](wildcard-peer-taken-for-dead.md)
- [A node that listened on `0.0.0.0` took the name of a living node on its machine's IPv6 address](wildcard-takes-living-ipv6-nodes-name.md)
- [A call on an endpoint from `connect_to_process` is handled by another process](call-for-one-process-goes-to-its-successor.md)
- [A holder tried its dead idle connections one by one, until its name expired](dead-idle-connections-expire-a-living-name.md)
- [A reset while the peer is down leaves the endpoint with a neighbour for good](early-reset-leaves-endpoint-at-neighbour.md)
- [A holder whose record was deleted revoked its own lease](holder-revokes-its-own-lease.md)
- [After a restore a name led to a replaced node whose successor had a longer lease](longer-lease-loses-name-after-restore.md)
- [A holder whose address changed in a full etcd could not be reached by name](new-address-under-nospace-bars-the-name.md)
- [A transfer for a dead process succeeds, and notifies its successor](notification-goes-to-the-successor.md)
- [After a rolling restart, notifications go to a neighbour and report `ok`](notifications-go-to-restarted-neighbour.md)
- [A released claim in a backup ousted the node that had the name](released-claim-in-a-backup-ousts-the-holder.md)
- [A reset threw away a restarted peer's working lanes](reset-forgets-the-successors-lanes.md)
- [Short outages of etcd in a row failed transfers to a sound peer](x25-flapping-etcd-fails-transfers.md)

### The agent and its region

- [A stopping agent removed its successor's region and announce file](agent-removes-successors-region.md)
- [A starting agent told a waiting lookup that it had no region](starting-agent-publishes-nothing.md)
- [The manual's key rotation could not run in the Debian package's folder](rotation-is-denied-in-the-packages-folder.md)
- [The manual's key rotation failed on a read-only key file](rotation-fails-on-a-read-only-key.md)
- [`STILE_HOST` overrode a settings file whose lanes were the default ones](stile-host-overrides-a-loopback-file.md)
- [The announce file missed an address that came without a carrier, or while a write failed](announce-file-stays-stale.md)
- [An agent whose log was not read lost its name, could not clear a fault, and ignored SIGTERM](blocked-log-wedges-agent.md)
- [A program with standard error closed wrote its log over the shared region](closed-stderr-overwrites-region.md)
- [SIGHUP killed `stile agent` without a word, and left its files](k6-agent-dies-on-sighup.md)
- [An agent that was killed as it made its region left a file that no successor would replace](kill-at-start-locks-successor-out.md)
- [A process that was killed as it rang a shared doorbell left its sleepers deaf](killed-ringer-deafens-doorbell.md)
- [A node whose port was taken at its new address went on announcing its old one, where another agent answered](last-address-is-given-up-but-still-announced.md)
- [`wait_until` slept for ever if the add came by another registration of the same memory](overlapping-region-waiter-never-wakes.md)
- [An atomic by a pool's key rang the doorbell of every slot](pool-atomic-rings-every-slot.md)
- [Of two agents that started together, one could replace the other's living control socket](racing-agents-share-a-control-socket.md)
- [`connect` by name reached a restarted agent before it had published its region](restarted-agent-answers-before-its-region.md)
- [If etcd was away for five seconds when the service started, the agent stayed down](service-gives-up-after-five-starts.md)
- [Seven slips in the fixes to the agent and its commands](slips-in-the-agents-fixes.md)
- [A put that was under way when the agent got SIGTERM was "rejected", and had overwritten megabytes](stopping-agent-rejects-half-applied-put.md)
- [When the cards of two agents on one machine exchanged addresses, both lanes stayed down](two-agents-swap-addresses-stay-down.md)
- [A killed agent's announce file kept out a successor that could not read it](unreadable-announcement-locks-successor-out.md)

### Alerts, metrics and commands

- [`stile_endpoint_errors_total` left out `device_failed`](device-failed-has-no-series.md)
- [`StileOnFallback` fired between ranks that preferred different cards](preferred-cards-fire-the-fallback-alert.md)
- [`stile show`, `status` and `ping` exited 0 when their output could not be written](commands-exit-0-on-full-disk.md)
- [A control client in a program that takes periodic signals never gave up on a stopped node](control-client-hangs-under-signals.md)
- [A receiver's port that keeps its carrier and passes nothing fires no alert](dark-port-of-a-receiver-fires-no-alert.md)
- [After `peer_failed`, status, top and the metrics showed a dead peer's lanes as `idle`](dead-peers-lanes-shown-idle.md)
- [The first example in docs/discovery.md did not compile](discovery-example-does-not-compile.md)
- [Commands did not do what the documents said, and documents disagreed with each other](documents-and-commands-disagree.md)
- [A rejection before the first scrape fired no alert](early-rejection-fires-no-alert.md)
- [`stile fault` reported failure, and the fault then struck and lasted](failed-fault-strikes-later.md)
- [The sum of fence waits could fall when an endpoint was closed](fence-wait-sum-falls.md)
- [A port that a firewall closed while its node was running fired no alert](firewalled-port-fires-no-alert.md)
- [`--etcd-cert-file` without `--etcd-key-file` gave exit status 1](half-a-certificate-is-not-bad-usage.md)
- [One `stile status` ended an agent that was short of memory](k5-status-request-ends-agent-short-of-memory.md)
- [`stile_lanes` counted endpoints, so one bad peer fired `StilePortDown` on a sound sender](lane-metric-counts-endpoints.md)
- [A stall was not in force while a drop with `--after-bytes` was waiting to begin](later-fault-lifts-a-stall.md)
- [Four connections that sent a byte a second stopped a node's metrics](metrics-held-by-four-slow-clients.md)
- [More wrong command lines exited with 1 or were let through, and the guide for operators said too much](more-bad-usage-exits-1.md)
- [One flap fired `StileLaneFlapping` at a node that makes an endpoint for each request](one-flap-fires-flapping-with-brief-endpoints.md)
- [One flap fired `StilePortDown`, if the work ended before the lane was back](one-flap-fires-port-down.md)
- [One flap fired `StileLaneFlapping`, if the node then lost most of its peers](one-flap-then-drain-fires-flapping.md)
- [The installed documents linked to files that were not installed](packaged-documents-link-to-nothing.md)
- [A node with no fallback showed its peer's as lane 4, which `stile fault` refused](peers-fallback-lane-cannot-be-faulted.md)
- [`stile ping` said "no answer" of a long lane that had just answered every ping](ping-fails-a-long-working-lane.md)
- [`stile ping` failed slow lanes that had just answered it](ping-fails-a-slow-lane-with-little-room.md)
- [`stile ping` called a dead peer's lane ok when a neighbour had that port](ping-ok-for-a-neighbours-port.md)
- [`stile ping` called lanes ok at an address with which every endpoint failed](ping-ok-for-an-address-that-names-nobody.md)
- [`stile ping --config` refused a file whose lanes had their own cores](ping-refuses-config-with-cores.md)
- [The alert for a slow lane came and went while the lane lost packets](slow-lane-alert-comes-and-goes.md)
- [Forty bytes from a stranger fired `StileDataDamaged`](stranger-fires-data-damaged.md)
- [Asked through a tunnel, `resolve`, `stile show` and `stile ping` answered for a local node](tunnel-shows-the-local-node.md)
- [Two releases that differ on the wire both called themselves 0.2.0](two-releases-share-a-version.md)
- [The ABI changed, and the library's name did not](upgrade-changes-abi-silently.md)
- [`stile doctor` passed settings with which no node starts](doctor-passes-settings-that-cannot-start.md)
- [`stile ping --config` answered itself for a dead rank](ping-answers-for-a-dead-rank.md)
- [`stile ping` refused the printed address of a node with one lane](ping-refuses-a-one-lane-address.md)

### Python

- [An exit cancelled a block that waited behind 30 s of the process's own moving work](exit-ignores-work-that-is-never-held.md)
- [The mapping under a tensor can be closed while the tensor is in use](python-tensor-does-not-keep-its-mapping.md)
- [Under Python, the process ended if memory ran out just as a thread started, or first threw](new-thread-without-memory-ends-python.md)
- [In Python, an add that was applied raised BadKey, which means that it was not](python-applied-add-raises-rejected.md)
- [A put of an array over `SharedMemory` sent another mapping's bytes](python-array-over-shared-memory-is-not-kept.md)
- [`await region.until()` slept for ever if the add came through another node](python-await-misses-another-nodes-add.md)
- [Tasks that awaited a stuck peer slowed every await on that node](python-await-stuck-peer-slows-others.md)
- [await kept a descriptor for every endpoint, and failed beyond about 250 peers](python-await-takes-all-descriptors.md)
- [A multiprocessing child silently lost work that one of its threads had issued](python-child-thread-work-lost-at-exit.md)
- [Work that Node.close() had cancelled was never reported if its endpoint was closed afterwards](python-close-hides-cancelled-work.md)
- [A Python node that was closed while another thread started a service on it went on listening](python-closed-node-lives-on.md)
- [A ctypes union that held Python objects was accepted as plain memory](python-ctypes-union-of-objects-accepted.md)
- [A daemon thread that was getting a stile.Error aborted the interpreter's normal exit](python-daemon-thread-aborts-exit.md)
- [An exec in a Python signal handler hung for good](python-exec-hangs-in-a-signal-handler.md)
- [`os.exec*` dropped accepted work in silence](python-exec-loses-work.md)
- [The interpreter's exit did not end while daemon threads kept starting nodes](python-exit-chases-new-nodes.md)
- [A normal exit could crash while another thread shook hands with etcd](python-exit-crashes-in-tls-to-etcd.md)
- [A Python call crashed the process if memory ran out as it made one of the module's objects](python-failed-allocation-crashes-in-pybind11.md)
- [A Python call that raised kept its caller from closing the memory](python-failed-call-keeps-the-mapping.md)
- [A forked child's registry hung if its parent was looking up etcd's host name](python-forked-child-hangs-in-resolving-etcd.md)
- [A forked child's registry hung if its parent was shaking hands with etcd](python-forked-child-hangs-in-tls-to-etcd.md)
- [An interrupt that came as a Python endpoint was dropped cancelled its work, and nothing was logged](python-interrupt-in-del-cancels-work.md)
- [Work from the last exit handler was lost in silence, if the program had a daemon thread](python-last-exit-handler-loses-work.md)
- [After one MemoryError, each operation of a Python endpoint got the next one's result](python-memoryerror-shifts-results.md)
- [A NumPy array that held Python objects was accepted if it also had a timestamp](python-object-array-accepted.md)
- [The end of `with Pool()` kills workers that still have work](python-pool-is-terminated-with-work.md)
- [At the limit of threads, a registry's calls and Mooncake's transfers raised `RuntimeError`](python-registry-raises-runtime-error-without-threads.md)
- [A thread's child had its nodes closed while a thread was using them](python-threads-child-closes-under-a-thread.md)
- [A child that was forked by a thread never ended once it had a node](python-threads-child-never-ends.md)
- [A process that a thread forked, inside a child of multiprocessing, never ended once it had a node](python-threads-grandchild-never-ends.md)
- [`with endpoint` ended normally for work that had failed, once the main thread had ended](python-with-endpoint-hides-failure.md)
- [A child's exit handler lost its work](childs-exit-handler-loses-its-work.md)
- [Memory was never declared safe if its node closed while the GPU was stalled](closed-node-keeps-tensors-for-ever.md)
- [The exit cuts a WRITE off while its bytes are landing, if the link is slow](exit-cuts-off-slow-write.md)
- [In a forked child, `flush()` succeeded for blocks that never arrived](forked-childs-flush-succeeds.md)
- [A get into a tensor over a read-only mapping crashed the process](get-into-a-read-only-mapping-crashes.md)
- [Built with pybind11 3, the package crashed at import](import-crashes-with-current-pybind11.md)
- [An interrupt in a child's exit lost work silently](interrupted-child-exit-loses-work-silently.md)
- [An interrupted `get_notifies` lost notifications](interrupted-get-notifies-loses-them.md)
- [An interrupted receive lost what it took](interrupted-receive-loses-what-it-took.md)
- [Ctrl-C in the drop of a scatter ticket let its read go on](interrupted-ticket-drop-keeps-writing.md)
- [A boolean mask was taken for offsets](mask-is-taken-for-offsets.md)
- [A put of a slice of a DTensor crashed the process](slice-of-a-wrapper-tensor-crashes.md)
- [With several threads, a `SharedMemory` was unmapped under a put of its tensor](threads-make-the-mapping-guard-miss.md)
- [Offsets that had wrapped were accepted, unless they were NumPy's or torch's](wrapped-offsets-pass-the-guard.md)
- [A tensor's storage moved, and Stile used the freed memory](x01-tensor-moves-under-its-borrower.md)
- [After `gc.freeze()`, a mapping could be closed under a put of its tensor](x02-frozen-mapping-is-closed-under-a-put.md)

### Mooncake

- [A dropped Mooncake engine's failed write can land on a new engine's](mooncake-dropped-engines-write-lands-late.md)
- [With names in etcd, a write to a paused peer failed as the peer woke](mooncake-etcd-pause-fails-within-timeout.md)
- [A Mooncake peer that is late with its renewals makes transfers wait, or fail](mooncake-wait-outlasts-a-cut-off-peers-name.md)
- [A Mooncake transfer could take a registration that was made up to half a second after its call](mooncake-takes-registration-after-call.md)
- [After a hung Mooncake peer had been replaced, transfers to its name went on reaching it](mooncake-name-stays-with-ousted-process.md)
- [Mooncake transfers meant for a dead process returned 0, into its successor's memory](k1-mooncake-writes-into-restarted-peer.md)
- [With its first lane down, a Mooncake peer was never found again after a failure](k27-one-dead-lane-fails-first-contact.md)
- [batch_unregister_memory with one unknown address left every buffer open to peers](k3-mooncake-batch-unregister-keeps-all.md)
- [When threads probed one sound Mooncake peer, many calls slept for 100 ms](mooncake-concurrent-probes-wait-100ms.md)
- [One transfer to a dead Mooncake peer took 2.5 s to fail, or 4.5 s if the peer was looked for](mooncake-dead-peer-takes-longer.md)
- [With many threads sending to a dead Mooncake peer, one call could take 10 to 20 s](mooncake-dead-peer-threads-overtaken.md)
- [When a Mooncake peer exited, each outstanding batch id took its own two seconds to fail](mooncake-dead-peer-two-seconds-per-batch.md)
- [A transfer to a dead Mooncake peer waited for each member of a silent etcd](mooncake-dead-peer-waits-for-silent-etcd.md)
- [A Mooncake engine kept for ever what it knew of every peer that had gone](mooncake-dead-peers-never-freed.md)
- [Dropping a Mooncake engine barred a sound peer's buffer for good](mooncake-drop-bars-a-sound-peer.md)
- [Dropping a copy of a Mooncake engine stopped the original](mooncake-dropped-copy-stops-the-engine.md)
- [A dropped Mooncake engine went on serving while another thread was listing all work](mooncake-dropped-engine-is-held-by-a-list.md)
- [After one failed transfer, a dropped Mooncake engine went on letting peers write to its memory](mooncake-dropped-engine-keeps-serving.md)
- [With a limit on threads, one stall of etcd failed sound Mooncake transfers](mooncake-etcd-stall-fails-transfers-at-thread-limit.md)
- [One stall of etcd left a Mooncake engine with many threads without descriptors, for good](mooncake-etcd-stall-takes-all-descriptors.md)
- [The interpreter's exit cancelled a Mooncake write that a thread had submitted](mooncake-exit-cancels-transfers.md)
- [A Mooncake engine deadlocked when a buffer's finalizer unregistered it](mooncake-finalizer-deadlock.md)
- [The first write to a Mooncake engine of the last release fails at a round trip of 20 ms](mooncake-first-write-to-old-peer-fails-at-20-ms.md)
- [A failed Mooncake write landed on a later one, if its peer had lost its name in between](mooncake-forgotten-link-lets-failed-write-land.md)
- [In an outage of etcd, Mooncake writes reached a replaced peer whose last renewal had failed half-way](mooncake-half-renewal-reaches-ousted-process.md)
- [An interrupt that came as get_batch_transfer_status returned still lost the status](mooncake-interrupt-after-status-forgets.md)
- [After Ctrl-C in a transfer, the Mooncake engine wrote to a buffer that had been unregistered](mooncake-interrupt-uses-freed-buffer.md)
- [An interrupt in the drop of a Mooncake engine barred a sound peer's buffer](mooncake-interrupted-drop-bars-a-sound-peer.md)
- [An interrupted `initialize` kept its name and its port](mooncake-interrupted-initialize-keeps-name.md)
- [After an interrupted get_batch_transfer_status, asking again gave -1 for batches that had succeeded](mooncake-interrupted-status-says-failed.md)
- [A Mooncake write whose submission was interrupted on the way out went on, and overwrote a later one](mooncake-interrupted-submit-goes-on.md)
- [After Ctrl-C in batch_unregister_memory, a buffer stayed open to peers](mooncake-interrupted-unregister-stays-open.md)
- [The bytes of an interrupted Mooncake write landed on those of a later write that returned 0](mooncake-interrupted-write-lands-on-later.md)
- [A dead Mooncake peer's addresses were not refused if they had been learnt just as it was replaced](mooncake-late-table-is-not-inherited.md)
- [Mooncake transfers to a living engine failed once its first address had moved to another engine](mooncake-link-goes-to-a-moved-address.md)
- [A Mooncake write whose sender was paused for over 7 s landed in a later registration](mooncake-long-pause-takes-later-registration.md)
- [By its name in etcd, a dead Mooncake engine's transfers reached another that had its port](mooncake-name-leads-to-another-engine.md)
- [A dead Mooncake engine's name in etcd still led to another on its port, if that published no name](mooncake-name-leads-to-nameless-engine.md)
- [While etcd was away, a Mooncake peer that had failed once stayed unreachable](mooncake-needs-etcd-to-reach-known-peer.md)
- [One request's cancellation failed another's sound Mooncake transfer](mooncake-neighbour-fails-sound-transfer.md)
- [A Mooncake sender that was short of descriptors wrote to a process that had lost its name](mooncake-no-descriptor-reaches-ousted-process.md)
- [Mooncake's calls raised for an unknown opcode, or a negative address or length](mooncake-number-out-of-range-raises.md)
- [While etcd hung, threads failed each other's transfers to a peer of the release before](mooncake-old-peer-fails-while-etcd-hangs.md)
- [Taking the status of a dead process's batches failed transfers to its living successor](mooncake-old-process-verdict-fails-live-peer.md)
- [A member's table of buffers could make a Mooncake sender raise, or take all of its memory](mooncake-peer-table-is-trusted.md)
- [A Mooncake peer that had been renewing its lease in a full etcd got no transfers in an outage](mooncake-renewing-peer-fails-in-outage.md)
- [A Mooncake peer that got a new address was never reached again by the engines that knew it](mooncake-renumbered-peer-lost-for-good.md)
- [A transfer to a restarted Mooncake peer waited for each member of a silent etcd](mooncake-restarted-peer-waits-for-silent-etcd.md)
- [After a restore of etcd with its living predecessor, a Mooncake peer's memory was refused until a probe](mooncake-restore-with-living-predecessor-locks-out-peer.md)
- [The first transfer to a restarted Mooncake peer failed if another thread was still looking for the old process](mooncake-search-fails-successors-transfer.md)
- [A normal exit could end in SIGSEGV if a daemon thread was probing a Mooncake peer](mooncake-search-thread-crashes-exit.md)
- [A Mooncake peer's pause of 0.8 s failed a sound transfer, and let part of a bad one land](mooncake-short-pause-uses-stale-keys.md)
- [While every member of etcd was slow, the first Mooncake transfer to a living peer failed](mooncake-slow-etcd-fails-first-transfer.md)
- [On a slow path, a Mooncake write landed in a registration made well after its half second](mooncake-slow-path-takes-later-registration.md)
- [Transfers to a busy Mooncake peer stopped for three seconds each time that etcd came back](mooncake-transfers-stop-as-etcd-returns.md)
- [With one Mooncake peer under two names, a failed write's bytes landed on a later write that returned 0](mooncake-two-names-late-bytes.md)
- [A Mooncake transfer that waited for a slow peer used the next request's local buffer](mooncake-waiting-transfer-takes-next-buffer.md)
- [Each idle Mooncake sender had etcd list every released name once a second](mooncake-watch-lists-released-names.md)
- [A Mooncake peer of wire version 5 that gained a lane was taken to have been replaced](mooncake-watch-takes-a-new-lane-for-a-successor.md)
- [After a restore of etcd, transfers to a living Mooncake peer fail for some seconds](restored-predecessor-fails-a-mooncake-peer.md)
- [A scatter read goes on filling its buffer after its ticket has been dropped](dropped-scatter-ticket-keeps-writing.md)
- [Freeing scattered managed buffers left the process unable to transfer or start a thread](freed-managed-buffers-use-up-mappings.md)
- [Asynchronous Mooncake calls blocked on a lost peer, so loads from all others stalled](mooncake-async-submit-stalls-other-peers.md)
- [A `TransferNotify` of bytes raised `AttributeError`](mooncake-notify-refuses-bytes.md)
- [A scatter ticket's status printed as a number](mooncake-ticket-status-prints-a-number.md)
- [An engine that was given 0.0.0.0 and several cards was unreachable by all but the first](mooncake-wildcard-host-gives-wrong-cards-port.md)
- [After a restore on one of three machines, writes landed in replaced engines](restore-on-one-member-revives-replaced-engines.md)
- [A scatter transfer overwrites memory that was registered again after its call began](scatter-write-takes-later-registration.md)
- [With `STILE_HOST` set, an engine ignored the port given to `initialize`](stile-host-drops-the-given-port.md)
- [A Mooncake write that gave -1 later overwrote what the receiver had put there](x04-failed-write-lands-on-receivers-own-bytes.md)
- [A replaced engine took its name back while its successor restarted](x09-replaced-engine-takes-its-name-back.md)

### libfabric and MPI

- [A rejected `fi_writev` landed in part, if its key was a grant's](vector-write-across-a-grants-gap-lands-in-part.md)
- [libfabric: a fenced write behind a silent relay's block could wait two seconds twice](fence-behind-a-relay-waits-twice.md)
- [`FI_FENCE` did not order what went through another spelling of the same peer](fabric-two-spellings-skip-fence.md)
- [A fenced add that was waiting for its node passed a failed write, if another spelling was answered first](fabric-absorbed-signal-passes-failure.md)
- [A fenced add by a restarted peer's new name passes a block by its failed first lane](fabric-add-by-new-name-passes-block-by-stuck-first-lane.md)
- [A fenced add by a restarted peer's new name passes a failed block by its later lane](fabric-add-passes-block-by-later-lane-after-restart.md)
- [After a peer's restart, a fenced add by a second index was applied though the block by its new name had failed](fabric-add-passes-failed-block-after-restart.md)
- [A fenced add by a node's old name was applied after the block by its new name had failed](fabric-add-passes-failed-write-by-new-name.md)
- [A dead address that had answered holds up the fences of every sound libfabric peer](fabric-answered-dead-address-holds-every-fence.md)
- [`fi_cq_signal` woke one thread, however often it was called](fabric-cq-signal-wakes-one-thread.md)
- [A long read or write whose region was closed under it did not say why it was cancelled](fabric-cut-short-write-hides-rejection.md)
- [A dead node holds up or fails a sound libfabric peer that lists the same private lane first](fabric-dead-node-with-private-lane-holds-sound-one.md)
- [Some libfabric operations on a dead peer failed after four seconds](fabric-dead-peer-fails-after-four-seconds.md)
- [An operation of no bytes reported success from a dead peer](fabric-empty-op-succeeds-on-dead-peer.md)
- [After `fi_enable`, an index whose lone lane had died lost the lanes that it had learnt](fabric-enable-forgets-learnt-lanes.md)
- [`fi_enable` returned 0, and the next write to a living peer failed at once](fabric-enable-leaves-failed-reset-stuck.md)
- [An operation with `FI_FENCE` sent what its buffer held before the fetch ahead of it](fabric-fenced-op-sends-stale-buffer.md)
- [The first fences to 512 libfabric peers froze the domain for 18 s](fabric-first-fences-to-512-peers-freeze-the-domain.md)
- [A libfabric signal passed a failed block in its own region, once eight other keys had been used](fabric-forgotten-key-lets-signal-pass.md)
- [A write whose region was closed under it did not name the rejection, if another call came first](fabric-later-call-hides-rejection.md)
- [A peer that came back without its first lane could never be reached again](fabric-leftover-bars-successor-for-good.md)
- [Each further endpoint that wrote to a dead, reinserted peer put off the failure of all the others](fabric-leftover-reset-restarts-deadline.md)
- [After `fi_enable`, a fenced add by a node's old name passed the block that was tried again by its new one](fabric-lookalike-forgotten-after-enable.md)
- [With hundreds of libfabric addresses, new regions and removals held the domain's lock for seconds](fabric-many-addresses-hold-the-lock.md)
- [Thousands of libfabric indices of one node took eight times the memory](fabric-many-indices-take-memory.md)
- [Once a selection of a peer's lanes had been used, its whole address failed with those lanes](fabric-narrow-spelling-takes-whole-name.md)
- [A neighbour that had taken a peer's old port stayed one peer with it](fabric-neighbour-stays-merged.md)
- [A newcomer on one of a libfabric peer's lanes let a failed write land on a later one](fabric-newcomer-ends-the-doubt.md)
- [A write that failed by an old node's relay landed on a later, confirmed one](fabric-old-peer-relayed-write-lands-late.md)
- [Two nodes of the last release that list one private lane first are one libfabric peer](fabric-old-release-nodes-with-one-private-lane-are-one-peer.md)
- [A neighbour whose only lane was a peer's old port stayed one peer with it](fabric-one-lane-neighbour-stays-merged.md)
- [Running out of memory in a call of the libfabric provider ended the process](fabric-out-of-memory-ends-process.md)
- [Nodes that list one private lane, each given with a relay, were made one peer](fabric-private-lane-and-relay-merge-nodes.md)
- [`fi_cq_readerr` wrote to freed memory when an entry was used twice](fabric-readerr-writes-freed-memory.md)
- [After a peer was removed and inserted again, a failed write landed on later, confirmed ones](fabric-reinserted-peer-old-write-lands.md)
- [A vectored write or an atomic of several words was rejected, yet applied in part](fabric-rejected-call-partly-applied.md)
- [A relay's address took away the lanes that a libfabric peer had learnt](fabric-relay-drops-learnt-lanes.md)
- [A libfabric peer that was first met by a relay took another node's work](fabric-relayed-peer-takes-a-neighbours-name.md)
- [`FI_FENCE` did not order a node's old name and its new one, once its first card had another address](fabric-renumbered-peer-skips-fence.md)
- [After a restart behind a selection, a libfabric write by a lone lane that was down failed once](fabric-restart-ends-a-lone-question.md)
- [After two failures by a relay, a failed write landed on a later one by the node's own name](fabric-second-failure-forgets-incarnation.md)
- [One write by a selection of a peer's lanes took away those that had been learnt from a lone one](fabric-selection-takes-a-lone-lanes-others.md)
- [`fi_cntr_seterr` wiped a failure that the application had never seen](fabric-seterr-hides-lost-write.md)
- [After `fi_enable`, a libfabric operation could wait for ever](fabric-spare-peer-hangs-after-enable.md)
- [Joining a node's old address to one of its new lanes made an address that it refused](fabric-stale-name-spoils-a-lone-lane.md)
- [With addresses from before a restart, fenced flags stood over failed blocks](fabric-stale-spellings-pass-failed-blocks.md)
- [A standby behind a relay ended the doubt over a libfabric write, if the node's own lanes were given too](fabric-standby-beside-a-private-lane-ends-the-doubt.md)
- [A failed libfabric write landed on a confirmed one, once a standby had answered for its node](fabric-standby-ends-the-doubt.md)
- [One stuck peer took all of a domain's room](fabric-stuck-peer-takes-domain.md)
- [`FI_FENCE` did not order a whole name and one of its lanes, if another of its lanes was used first](fabric-third-spelling-skips-fence.md)
- [A libfabric signal passed a failed block by a relay that had been turned to its node](fabric-turned-relay-skips-fence.md)
- [Two nodes that listed one private address first were made one peer](fabric-two-nodes-told-alike-are-merged.md)
- [Two nodes whose whole names began with one private address were made one peer](fabric-whole-names-with-one-private-lane-are-one-peer.md)
- [A region with `FI_REMOTE_WRITE` alone could be read by fetching atomics](fabric-write-only-region-is-read.md)
- [A libfabric address that has never been answered cancels the fences of sound peers](fabric-unanswered-address-cancels-fences.md)
- [A libfabric peer's private first lane was put first, and another node answered](fabric-private-first-lane-is-put-first.md)
- [A write that a node behind a relay rejected cancelled a sound peer's libfabric fence](fabric-rejection-at-relayed-peer-cancels-others.md)
- [A selection of lanes and a relay were joined into an address that their node refused](fabric-selection-and-relay-fail-a-sound-peer.md)
- [libfabric: a sound peer's name got -FI_EAGAIN because another peer was dead](new-peer-waits-for-a-dead-one.md)
- [libfabric: a printed name lost the lanes that did not fit in it](printed-name-loses-its-other-lanes.md)
- [`fi_read` with key 1 or 2 succeeded, with bytes that were no region's](read-with-key-1-or-2-succeeds.md)
- [libfabric: removing a restarted peer froze the whole domain](removing-a-restarted-peer-freezes-the-domain.md)
- [A fenced signal by a second index passed a block that was lost in a restart](signal-by-spare-text-passes-block.md)
- [A fenced signal announced a lost block once a restarted peer's index was replaced](signal-passes-block-when-index-is-replaced.md)
- [A fenced signal announced a torn block if the restarted peer paused for 3 s](signal-passes-block-when-successor-is-slow.md)
- [libfabric: a dead peer stalled and cancelled a handoff to a sound one](x30-fence-fails-with-another-peer.md)

### Inference engines

- [A handshake with a dead prefill kept decode's blocks for good](vllm-handshake-with-dead-prefill-never-ends.md)
- [The guard of LMCache's P2P backend broke every get](lmcache-p2p-guard-breaks-every-get.md)
- [`stile.compat` hides Mooncake's own vLLM connector](compat-hides-mooncakes-vllm-connector.md)
- [SIGTERM crashed an LMCache server from which a peer was reading](lmcache-crashes-on-sigterm-under-a-read.md)
- [Stile's LMCache guard accepted a load that had outlasted the owner's lock](lmcache-guard-accepts-read-after-lock-expired.md)
- [The guard for LMCache's PD backend let a second sender write into another prompt's slot](lmcache-pd-second-sender-overwrites-reused-slot.md)
- [After decode is paused for 12 s, LMCache 0.4 serves chunks that never arrived](lmcache-pd-serves-failed-write-after-a-pause.md)
- [A decode server whose cache fills up stops answering](vllm-full-cache-stops-decode.md)
- [A handoff with a block beyond its prompt shifted decode's cache](vllm-handoff-has-a-block-too-many.md)
- [One client that hangs up during prefill ends the prefill server](vllm-hang-up-ends-prefill.md)
- [In a request with a list of prompts, the later ones got the first one's cache](vllm-list-of-prompts-shares-a-handoff.md)
- [With Mooncake's connector, one aborted request gives others wrong tokens, though Stile's plugin is loaded](vllm-mooncake-abort-gives-wrong-tokens.md)
- [With Mooncake's connector, a write that went unanswered kept its blocks for good](vllm-mooncake-dead-prefill-leaks-decodes-cache.md)
- [With Mooncake's connector, requests for several completions filled prefill's cache for good](vllm-mooncake-n-completions-hang-prefill.md)
- [With Mooncake's connector, a restarted prefill sent another prompt's cache of the same id](vllm-mooncake-restart-reuses-id.md)
- [An outage of 3 s failed a Mooncake write, and so hung a vLLM request](vllm-mooncake-short-outage-hangs-request.md)
- [Under vLLM's MultiConnector, the plugin turned a failed READ into wrong tokens](vllm-multiconnector-serves-failed-read.md)
- [With `--async-scheduling`, the plugin raised in prefill's scheduler at the first handoff](vllm-plugin-ends-async-prefill.md)
- [Stile's vLLM plugin ends the decode server when an aborted request is tried again](vllm-plugin-ends-decode-on-retry.md)
- [Stile's vLLM plugin lets an aborted READ poison the prefix cache when a request id is used again](vllm-plugin-lends-kept-blocks-to-same-id.md)
- [vLLM answers from another user's cache, with the settings that the manual calls safe](vllm-reads-expired-blocks.md)
- [Decode read a restarted prefill's empty cache, and the plugin called that sound](vllm-restarted-prefill-passes-the-expiry-check.md)
- [A retried request is decoded before its READ has landed](vllm-retry-runs-before-its-read.md)
- [A request that reused an aborted request's id was answered from that one's cache](vllm-reused-id-gets-aborted-prompts-cache.md)
- [X10: with a deadline above vLLM's timeout, one outage gives wrong tokens](x10-deadline-above-vllms-timeout.md)
- [LMCache's P2P backend freed pages that a peer had yet to write](lmcache-p2p-frees-pages-under-a-request.md)

### NIXL

- [NIXL registers freed memory if another thread is sharing the tensor](nixl-registers-a-tensor-that-is-being-shared.md)
- [`get_new_notifs()` silently discards confirmed notifications of the agent's own node](nixl-agent-discards-its-nodes-notifications.md)
- [A list with an empty tensor registers, but cannot be transferred](nixl-empty-tensor-fails-whole-list.md)
- [NIXL freed a tensor under a hung copy](nixl-frees-tensor-under-a-hung-copy.md)
- [An interrupt in NIXL's `get_new_notifs()` lost confirmed notifications](nixl-interrupt-loses-notifications.md)
- [The NIXL plugin refused a registration of no bytes](nixl-plugin-refuses-empty-registrations.md)
- [A mapping was closed under a tensor that NIXL had registered](nixl-tensors-mapping-is-closed-under-it.md)
- [Threads that poll one agent put a sender's notifications out of order](nixl-threads-reorder-notifs.md)
- [NIXL transfers hang for good once the peer has 8 MiB of unread notifications](nixl-unread-notifications-hang-transfers.md)
- [A NIXL write was lost at the end of a pool, or at exec](nixl-write-lost-at-pool-exec-atexit.md)
- [The end of a pool's task threw away a living agent's notifications](pool-task-end-drops-nixl-notifications.md)
- [Snapshots showed no waiting notifications at a NIXL agent](snapshot-misses-nixl-notifications.md)
- [X12: a send_notif to a peer that has restarted is lost, and a later one arrives with no call having told of it](x12-lost-notification-never-reported.md)

### GPU memory

- [A transfer that waited for an event on a hung GPU was `held` for ever](x17-transfer-held-for-ever-on-a-hung-gpu.md)
- [`after=torch.Event()` raised `TypeError`](torch-event-is-refused.md)
- [An event that was recorded again on another stream started its transfer early](event-recorded-again-starts-push-early.md)
- [Batches of copies assumed more than CUDA's documents promise](batches-assume-too-much-of-the-driver.md)
- [An array whose CUDA interface names no stream was sent before it was computed](array-with-no-stream-is-sent-early.md)
- [CuPy's arrays, and JAX's on a GPU, were refused](cupy-and-jax-arrays-are-refused.md)
- [A handler that revoked a GPU's grant deadlocked under a landing put](handler-that-revokes-gpu-grant-deadlocks.md)
- [A hung copy landed over a later success](hung-copy-lands-over-a-later-success.md)
- [Closing an endpoint or unregistering on a stalled GPU stopped every Python thread](hung-gpu-freezes-the-interpreter.md)
- [In Python, a later refusal hid `DeviceFailed`](later-refusal-hides-device-failed.md)
- [`batch_transfer_write_on_cuda` skipped its stream if the first buffer was the host's](on-cuda-batch-skips-its-stream.md)
- [A pool's pages were sent before their array's stream had written them](pool-pages-skip-their-arrays-stream.md)
- [A transfer of no pages from a GPU's pool was refused](push-of-no-gpu-pages-is-refused.md)
- [`push` let a generator's mappings close before it borrowed them](push-reads-ahead-of-its-borrowing.md)
- [`push(..., after=event)` blocked, if the array was not torch's](push-with-an-event-blocks-its-caller.md)
- [In Python, a put from a hung GPU never returned](put-blocks-for-ever-on-a-hung-gpu.md)
- [A put spoiled the graph that another thread was capturing](put-spoils-another-threads-graph.md)
- [With two GPUs, an array was sent before its kernel had written it](python-waits-for-the-wrong-gpu.md)
- [A second `Region.revoke()` succeeded under a hung copy](second-revoke-succeeds-under-a-hung-copy.md)
- [Several senders to one GPU pool stalled its node](senders-to-a-gpu-pool-stall-and-fail.md)
- [A transfer said `out_of_bounds` or `cancelled` while its hung copy could land](transfer-hides-a-hung-gpu-copy.md)
- [`try_revoke()` gave true under a hung copy](try-revoke-succeeds-under-a-hung-copy.md)
- [A hung copy landed after a reset](x05-hung-copy-lands-after-a-reset.md)

### RDMA

- [On a card that cannot arm for solicited completions, no lane worked](card-without-solicited-arming-gets-no-lane.md)
- [After one RDMA cable was pulled, a dead peer was reported after 30 s](dead-rdma-rail-hides-a-dead-peer.md)
- [One peer that RoCE could not reach made sound peers' new endpoints fail](one-unreachable-peer-blocks-rdma-setups.md)
- [`rdma link delete` hung for as long as a node ran](x20-rdma-link-delete-hangs.md)
- [The command that qualifies RDMA cards failed sound ones](sound-rdma-rails-did-not-qualify.md)
- [After an outage, a lane near `max_queue_pairs` stayed on TCP for good](x35-replacement-keeps-tcp.md)

### Inboxes and transfers

- [A child that was forked during an `InboxServer::Hold` never received a block](forked-child-inherits-inbox-hold.md)
- [A push that was refused and then abandoned said `bad_key`, and went on landing](abandoned-refusal-still-lands.md)
- [With final failures, `quiesce()` ended a push whose bytes then landed](quiesce-ends-push-that-still-lands.md)
- [A check or an empty put froze `Grant::advanced_at()`](check-freezes-advanced-at.md)
- [Abandoning one transfer gives another `peer_failed` from a healthy peer](abandon-fails-a-cancelled-sibling.md)
- [Abandoning one transfer restarted the deadline of a silent peer's others](abandon-puts-off-others-deadline.md)
- [Stopping an agent overwrote blocks that its programs held](agent-stop-overwrites-held-blocks.md)
- [An agent that never became ready confirmed blocks](agent-that-never-starts-confirms-blocks.md)
- [Views of dropped blocks hung a receive](arrays-of-dropped-blocks-hang-receive.md)
- [A transfer that was cancelled just after a sibling was abandoned never ended](cancel-during-abandon-hangs-transfer.md)
- [A crowded inbox revoked every slot](crowded-inbox-revokes-every-slot.md)
- [Ctrl-C in an attached program's receive lost a block](ctrl-c-in-attached-receive-loses-a-block.md)
- [A finalizer's block was accepted and dropped](finalizers-block-is-dropped-silently.md)
- [An outbox added up separate outages, and failed a live peer](outbox-adds-up-separate-outages.md)
- [After a restart, an outbox with no incarnation failed for ever](outbox-error-sticks-after-a-restart.md)
- [Python's flush raised a failure that had been seen, and never the later one](outbox-flush-raises-a-failure-already-seen.md)
- [A forked child could open an outbox on its parent's node](outbox-opens-on-an-inherited-node.md)
- [After a sender's pause, all its transfers fail with `peer_restarted` from a live peer](paused-senders-transfers-get-peer-restarted.md)
- [The end of a pool's task cancelled held blocks, and closed the outbox](pool-task-end-closes-a-held-outbox.md)
- [A transfer on an inherited node crashes a forked child](push-in-a-forked-child-crashes.md)
- [Pushes to a peer that has restarted crash the sender](push-to-a-restarted-peer-uses-freed-memory.md)
- [An inbox did not keep its node](python-inbox-does-not-keep-its-node.md)
- [A relay jammed its inbox](python-relay-jams-its-inbox.md)
- [`StileOperationsRejected` never fired for transfers](rejected-transfers-fire-no-alert.md)
- [A million transfers that waited for one peer stalled those to all others](retrying-transfers-stall-other-peers.md)
- [Going back to 0.3.0 deleted the blocks that waited](rollback-deletes-waiting-blocks.md)
- [`flush()` succeeded though a block that it waited for had failed](second-flush-succeeds-for-a-lost-block.md)
- [`select` did not see a notification that an interrupt had put back](put-back-notification-is-hidden-from-select.md)
- [A DataLoader hung on a tensor that its parent had registered](forked-child-inherits-torch-lock.md)
- [A put sent freed memory if a queue was sharing its tensor](torch-share-races-the-storage-lock.md)
- [Python's `flush()` raised a failure again, if a later block had failed too](flush-repeats-a-failure.md)
- [Python's `flush()` succeeded for a lost block that another task waited for](flush-succeeds-beside-a-waiter.md)
- [An exit cancelled work that was only waiting its turn](exit-cancels-work-that-is-moving.md)
- [An exit cancelled work that waited 30 seconds behind other processes' work](exit-cancels-work-behind-other-senders.md)
- [An exit hung on a Mooncake transfer whose notification was held](mooncake-exit-hangs-on-a-held-notification.md)
- [An LMCache writer that had been paused overwrote its peer's cache](lmcache-paused-writer-poisons-peer.md)
- [An outage during an LMCache write took the owner's pages for good](lmcache-outage-keeps-living-writers-pages.md)
- [LMCache's asynchronous PD backend served unwritten chunks, or another prompt's](lmcache-async-pd-serves-wrong-chunks.md)
- [A restarted LMCache decode lost its slots to a living prefill](lmcache-restarted-decode-loses-its-slots.md)
- [A cancelled LMCache request freed chunks that another was reading](lmcache-cancel-frees-another-requests-chunks.md)
- [A move in LMCache read the pages of its sender's successor](lmcache-p2p-move-reads-restarted-senders-pages.md)
- [A NIXL write to a paused peer was lost in silence at the end of a pool, or at exec](nixl-write-lost-silently-at-pool-end-or-exec.md)
- [A dead NIXL peer ended a pool's wait for all other peers](nixl-dead-peer-ends-the-wait-for-others.md)
- [A lone NIXL notification got two seconds at a pool's end, not the deadline](nixl-lone-notification-gets-no-deadline.md)
- [An exit hung while a daemon thread kept putting to the same peer](exit-hangs-beside-a-daemon-threads-puts.md)
- [Freed managed buffers used up the address space under `ulimit -v`](mooncake-freed-buffers-exhaust-address-space.md)
- [The innermost of three NIXL registrations was revoked though the middle one remained](nixl-inner-of-three-registrations-is-revoked.md)
- [A NIXL view of two overlapping pools was revoked with one of them](nixl-view-of-overlapping-pools-is-revoked.md)
- [With a fixed engine id, vLLM's decode never met a restarted prefill](vllm-fixed-engine-id-never-meets-restarted-prefill.md)
- [vLLM's decode died when a prefill restarted after a failed handshake](vllm-decode-dies-after-a-failed-handshake.md)
- [With NIXL's connector, unequal cache types gave wrong tokens](vllm-nixl-unequal-types-give-wrong-tokens.md)
- [An LMCache prompt that was retried in an outage kept its slots for good](lmcache-sync-retry-in-an-outage-leaks-slots.md)
- [Word of a failed LMCache write could free a chunk that stayed listed](lmcache-sync-failure-frees-a-listed-chunk.md)
- [With Mooncake's connector, unequal tensor-parallel sizes gave wrong tokens](vllm-mooncake-unequal-ranks-give-wrong-tokens.md)
- [With a handoff, vLLM's decode gave wrong logprobs for the prompt, or died](vllm-prompt-logprobs-with-a-handoff.md)
- [An LMCache write that could not begin kept its peer's pages for good](lmcache-restarted-owner-loses-its-pages.md)
- [A restarted LMCache prefill wrote each request into another's slots](lmcache-restarted-prefill-takes-predecessors-slots.md)
- [An LMCache reader that was paused after its lookup served another prompt's cache](lmcache-paused-reader-outlives-read-lock.md)
- [In LMCache's synchronous PD backend, an outage took a living prefill's slots for good](lmcache-sync-pd-outage-leaks-slots.md)
- [With host buffers, a prompt that vLLM's prefill computed in several steps got wrong tokens](vllm-chunked-prefill-hands-off-stale-blocks.md)
- [The LMCache guard cancelled a write that had just finished](lmcache-guard-cancels-a-finished-write.md)
- [After a rolling restart, vLLM's decode never read from the new prefill again](vllm-rolling-restart-bars-the-new-prefill.md)
- [A second thread's `quiesce()` made the first return early](second-quiesce-ends-the-first.md)
- [A slots file of the wrong length was deleted with its blocks](short-slots-file-is-discarded-silently.md)
- [A block that was sent after its inbox had opened got `not_found`](stale-not-found-fails-later-block.md)
- [A program that found no block withheld one from the others](timed-out-program-keeps-a-block.md)
- [A transfer adds up separate outages, and fails though it was making progress](transfer-adds-up-separate-outages.md)
- [A transfer that waited behind a failed one keeps a deadline of 2 s after the peer is back](waiter-keeps-two-second-deadline.md)
- [Transfers into one page from two dead peers fail one deadline after another](waiters-for-two-dead-peers-fail-late.md)
- [On a path that passes only small packets, a transfer takes fifteen deadlines to fail, or hangs](wrong-mtu-takes-fifteen-deadlines.md)
- [Restarting an agent lost confirmed blocks](x06-agent-stop-loses-confirmed-blocks.md)
- [An exit hung on a full inbox](x16-exit-hangs-on-a-full-inbox.md)
- [A starting agent told waiting senders that it had no inbox](x24-starting-agent-says-not-found.md)
- [One sender made an inbox forget another](x33-inbox-forgets-a-sender-in-an-outage.md)
- [While a receiver's clock was slewed, a released or failed write landed afterwards](slewed-clock-lets-failed-write-land.md)
- [While a clock was slewed, a Mooncake write succeeded into a later buffer](mooncake-slewed-clock-writes-into-later-buffer.md)
- [After a host's ranks restarted, one answered for another](restarted-rank-answers-for-its-neighbour.md)
- [A NIXL program that waited on its node's notifications never woke](nixl-notifications-wake-no-waiter.md)
- [An LMCache WRITE that outlasts its timeout overwrites the peer's own cache](lmcache-timed-out-write-poisons-peer.md)
- [LMCache serves another prompt's cache, after a READ outlasts its timeout](lmcache-timed-out-read-poisons-cache.md)
- [A dead sender's write landed on a later transfer that had succeeded](dead-senders-write-destroys-confirmed-transfer.md)
- [A container's restart discarded a killed agent's confirmed blocks](container-restart-discards-blocks.md)
- [An outage one way passed for a deep queue, and `peer_failed` came late or never](one-way-outage-passes-for-a-deep-queue.md)
- [Work's wait for a busy thread was added to its two seconds](wait-for-a-busy-thread-put-off-the-verdict.md)
- [A lane that was withdrawn or began to refuse took its signs along](lost-lanes-took-their-signs-along.md)
- [The history's client missed a busy node's reads](history-missed-half-the-sockets.md)
