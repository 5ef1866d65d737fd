# A node with no key that ran as `nobody` in a container admitted other users

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** A rootless container shared the host's network, and its user was 65534. Another user's put landed.

**Cause.** A user namespace shows every unmapped user as the overflow user, which the node took for its own.

**Fix.** That user is never trusted. To trust it where the namespace maps every user would be sound, but `nobody` is shared by unrelated services anyway.

**Cost.** Nodes that run as `nobody` need a key, or `insecure`. The host's root is unmapped in such a container too, and stays refused.

**Test.** `LocalUsers.NobodyIsNotTrustedEvenByANodeThatRunsAsNobody` in tests/node.
