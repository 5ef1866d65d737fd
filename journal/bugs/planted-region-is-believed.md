# Local programs believed a region that another user had planted at the agent's path

**Status:** fixed in part: a forgery is refused, and the packaged agent's names cannot be taken. The default ones
have [a refuge](squatter-keeps-the-agent-from-starting.md). A name that the user chooses in an open directory can still be taken.

**Found by** independent testing of the agent.

**How it showed.** While the agent was down, `nobody` made a file with a header, a counter and a block in `/dev/shm`. A
program of root's opened it, and used the block. The agent could not start.

**Cause.** `SharedRegion::open` looked at neither the file's owner nor a symbolic link's.

**Fix.** In a directory that anybody can write to, the file and each link to it must belong to the caller, root, the
directory's owner or the user `stile`. The mode would not do, since the planter chooses it and root ignores it.
The package has the region in `/run/stile`, which systemd makes for the agent alone.

The defaults of an agent that is run by hand stay in `/dev/shm`. Local programs must be able to tell the name, so another user can
too, and only root could remove that user's file. `/run/user/UID` would do, but exists only while that user is logged in.

**Tried for the squatter, and undone.** The agent removed another user's file from its two default paths, just before making its own. In 20 starts for each path, root's agent then started every time if the file had been made once,
but never if the squatter made it again in a loop. An ordinary user's agent never started, since `/dev/shm` is sticky. Renaming a new file over the squatter's was then tried, with a script and not in the agent. Against the same loop it worked 20 times of 20 for root, and never for another user.
It was not built: it helps only root, who can use `/run`, and `SharedRegion::create` would have to be told when it may destroy another user's file. For anybody else no fix is possible at a name that others can foresee in a sticky directory.

**Cost.** Root can no longer open an ordinary user's region that lies directly in `/dev/shm` or `/tmp`. The error says
what to do. A new installation's region has another path, and less room; an upgrade keeps the old one. For that,
`agent.toml` is no longer a conffile, which dpkg replaces unless it has been edited: the first installation copies a sample.

**Test.** `SharedRegions.AreNotBelievedIfAnotherUserMayHavePlantedThem` in tests/values/shared_region_test.cpp, which
fails without the fix. Its second half needs root, to give the file away. tests/install/package.sh checks the package's paths.
