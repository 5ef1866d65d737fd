# Pings, resets and other drains' calls kept a drain from ending

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Three idle nodes never drained:

- One that `stile ping` asked once a second from 5 to 20 ms away. [That had been fixed](regular-pings-keep-a-drain-from-ending.md), and a later fix brought it back.
- One whose program pinged and reset two dead peers in a loop.
- Two that were 50 to 100 ms apart, and drained at once.

**Cause.** Each place had its own idea of work. A latecomer counted as busy if it had answered `try_again`, which every node does for the first 100 ms. And both the drain and its peers counted any endpoint that was not idle, whatever it had queued.

**Fix.** Work is what a drain could refuse. An endpoint's queue says whether it has any, and both sides ask that. A drain's own endpoints have a purpose of their own, and never count. A latecomer has had work only if its sessions show it.

**Test.** tests/scenes/drain-ends-beside-pings and far-nodes-drain-together; `Maintenance.AndThoughItsOwnPingsAndResetsHaveNoAnswer` in tests/operations.
