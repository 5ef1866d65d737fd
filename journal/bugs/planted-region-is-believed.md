# Local programs believed a region that another user had planted at the agent's path

**Status:** fixed in part: a forgery is refused, but a user who takes the name first still keeps the agent from
starting, unless its region is in a directory of its own.

**Found by** independent testing of the agent.

**How it showed.** While the agent was down, `nobody` made a file with a header, a counter and a block in `/dev/shm`. A
program of root's opened it, and used the block. The agent could not start.

**Cause.** `SharedRegion::open` looked at neither the file's owner nor a symbolic link's.

**Fix.** In a directory that anybody can write to, the file and each link to it must belong to the caller, root, the
directory's owner or the user `stile`. The mode would not do, since the planter chooses it and root ignores it. The
packaged path stays: moving it would cut off the local programs of those who upgrade, and a user who can take the name
can take the agent's ports as well.

**Cost.** Root can no longer open an ordinary user's region that lies directly in `/dev/shm` or `/tmp`. The error says
what to do.

**Test.** `SharedRegions.AreNotBelievedIfAnotherUserMayHavePlantedThem` in tests/values/shared_region_test.cpp, which
fails without the fix. Its second half needs root, to give the file away.
What is left is shown by tests/known/squatter-keeps-the-agent-from-starting, which is expected to fail.
