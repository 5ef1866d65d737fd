# The manual's key rotation could not run in the Debian package's folder

**Status:** fixed.

**Found by** an independent model that tested the operator's tools, in a folder made as the package makes it.

**How it showed.** The steps gave "Permission denied" to the node's user. As root they left a file that the node could not read.

**Cause.** Each step made a new file, and /etc/stile is root's.

**Fix.** The steps keep the key file's owner and mode, so root can run them, and the manual says so.

**Test.** `test_the_steps_rotate_the_key_of_a_running_node` in bindings/python/tests/manual_test.py checks the owner. As root it fails without the fix.
