# A node whose claim had failed went on answering to that name after etcd had given it to another

**Status:** fixed.

**Found by** a review of the fixes to names in etcd.

**How it showed.** A node had a dead node's ports, and its one `claim` of the dead one's name gave `system`. Etcd came back, and the
name went elsewhere. An endpoint that had been connected by that name still reached the node after a reset, at any later time.

**Cause.** Such a node [answers to the name](named-endpoint-needs-etcd-after-restart.md), and only its next claim ended that.
By reading, a claim that failed after it had tried to write its key, as by losing a race, was never taken back at all.

**Fix.** After a claim that etcd did not answer, a thread asks etcd as often as a lease is renewed. At the first answer the node
stops answering to the name. A claim that fails takes back what it had added. Connections that are up stay, as they do when a holder loses its name.

**Cost.** A thread, while etcd is away. If etcd hangs, stopping that node or failing another claim can take a second longer.

**Test.** `PortsThatChangeHands.ANodeThatNeverClaimsAgainStopsAnsweringToANameOnceEtcdIsBack` in tests/registry, which fails
without the fix. The lost race has no test.
