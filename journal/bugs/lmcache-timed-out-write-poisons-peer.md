# An LMCache WRITE that outlasts its timeout overwrites the peer's own cache

**Status:** open. A fix is in, but has run only on a stand-in.

**Found by** an independent model that tested other projects' connectors, on 8b727486.

**How it showed.** With `--enable-p2p-write`, slow links make a store take over 30 s, LMCache's default. The peer then stores a prompt of its own. A whole LMCache server (70319cd) returned about 27 wrong chunks of 100: 2 runs of 2, one by each API. The script makes the same calls; `real` runs the servers.

**Cause.** The fault is LMCache's. It tells the peer to free the pages, and does not cancel (p2p_l2_adapter.py:1433). Stile does not bound a transfer's age (src/handoff/feeder.cpp:286). By their source, NIXL and Mooncake would do the same.

**Fix.** `stile.compat` makes LMCache cancel before it frees, or wait where its channel cannot cancel.

**Test.** compat_test.py, on a stand-in.
