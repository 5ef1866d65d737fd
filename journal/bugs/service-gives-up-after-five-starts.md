# If etcd was away for five seconds when the service started, the agent stayed down

**Status:** fixed.

**Found by** independent testing of the Debian package.

**How it showed.** Under systemd, the agent exited five times with "cannot use etcd". The unit was then failed, and etcd's return
changed nothing.

**Cause.** The unit restarts after a second, and left systemd's limit of five starts in ten seconds in force.

**Fix.** `StartLimitIntervalSec=0`.

**Cost.** An agent with a wrong configuration logs its error every second until somebody stops it.

**Test.** tests/install/package.sh requires the setting in the packaged unit's `[Unit]`, and fails without it. The gate does not
run systemd; by hand, the agent came up on its eleventh start.
