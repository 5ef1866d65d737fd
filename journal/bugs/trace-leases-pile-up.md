# While etcd was slow to grant leases, a claim left one of a day behind at each renewal

**Status:** fixed. It came with [the trace](compacted-backup-gives-name-to-ousted-node.md).

**Found by** a reading of the registry, and then shown on an agent.

**How it showed.** Etcd answered grants after 2.5 s, and all else at once. After 20 s it had 12 leases of one agent's, where 3 are needed.

**Cause.** A grant that timed out had taken effect, but its id was never learnt. The next renewal asked for another.

**Fix.** The node chooses the id. After a failure it asks whether that lease exists, and only then grants it again. It revokes it when the name is released.

**Test.** `Names.TracesDoNotPileUpWhileTheAnswersToTheirGrantsAreLost` in tests/registry/names_test.cpp, which fails without the fix.
