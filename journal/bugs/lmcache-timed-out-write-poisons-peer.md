# An LMCache WRITE that outlasts its timeout overwrites the peer's own cache

**Status:** fixed. An LMCache without the guard [is refused](../refusing-unsafe-callers.md#can-lmcache-go-round-its-guard). A paused writer took [another fix](lmcache-paused-writer-poisons-peer.md).

**Found by** an independent model that tested other projects' connectors, on 8b727486.

**How it showed.** With `--enable-p2p-write`, slow links make a store take over 30 s, LMCache's default. The peer then stores a prompt of its own. A whole LMCache server (70319cd) returned about 27 wrong chunks of 100: 2 runs of 2, one by each API. The script makes the same calls; `real` runs the servers.

**Cause.** The fault is LMCache's. It tells the peer to free the pages, and does not cancel (p2p_l2_adapter.py:1433). Stile does not bound a transfer's age (src/handoff/feeder.cpp:286). By their source, NIXL and Mooncake would do the same.

**Fix.** `stile.compat` makes LMCache cancel the transfer, and free its pages only once it has ended. To bound every transfer's age would have failed other users' long ones, so a program that only imitates LMCache's calls still shows the fault. A writer that is itself paused for longer than the peer's write lock can still send a little before it cancels.

**Test.** bindings/python/tests/compat_test.py, on a stand-in. With whole LMCache servers (0.5.9, 0.6.0 and 70319cd) on slow links, no chunk was wrong, by either API.
