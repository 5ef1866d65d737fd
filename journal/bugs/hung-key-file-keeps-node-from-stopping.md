# A key file that hung kept its node from stopping

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** SIGTERM did not end the agent, and a Python program could not exit.

**Cause.** The node joined the thread that rereads the file.

**Fix.** That thread owns its state. If it has not ended within half a second, it is left behind, cut off from the node.

**Test.** `KeyFileThatHangs.DoesNotKeepItsNodeFromStopping` in tests/tools. It needs root.
