# Another user could keep an agent from starting

**Status:** fixed in part: not for a path that the user has chosen, or a user who has no private directory.

**Found by** an independent model that tested the agent.

**How it showed.** With a file of another user's at the default region, the default socket or that socket's lock, the agent exited.

**Cause.** The defaults are names that anybody can foresee, in a directory that is open to all.

**Fix.** If the agent cannot make a default file, and none of its own user's is in the way, it uses a directory that is that user's alone. It goes by the failure and not by an earlier look, so a file that comes and goes gains nothing. The commands find the socket there.

**Why the defaults stay.** Programs have those names built in, and `/run` is often too small for a region.

**What is left.** A program with the default name built in is refused until it is given the refuge's path. A name that the user has chosen is never changed, and a user with no private directory has no refuge. Another user can also fill `/dev/shm`, or take a fixed port.

**Test.** `DefaultFiles.ThatAnotherUserHasTakenDoNotKeepTheAgentFromStarting` in tests/tools. It needs root.
