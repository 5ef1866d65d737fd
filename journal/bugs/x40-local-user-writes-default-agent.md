# Another local user could read and overwrite the region of a default agent

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** The user `nobody` looked up `region` on loopback, and replaced its bytes.

**Cause.** A node with no key admitted anybody.

**Fix.** Without a key or `insecure`, `LocalUsers` asks `sock_diag` who owns the dialling socket, and admits only the node's user and root. A closed socket reads as root's, so one with no inode is refused. It costs such a node one descriptor, and four system calls for each connection. A key private to the user would have needed a place to keep it, and would have locked root out.

**Test.** `LocalUsers.ANodeWithoutAKeyAdmitsAnotherUserOnlyIfItIsInsecure` in tests/node.
