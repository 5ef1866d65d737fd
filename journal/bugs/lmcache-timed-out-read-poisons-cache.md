# LMCache serves another prompt's cache, after a READ outlasts its timeout

**Status:** fixed. An LMCache without the guard [is refused](../refusing-unsafe-callers.md#can-lmcache-go-round-its-guard).

**Found by** an independent model that tested other projects' connectors, on 8b727486.

**How it showed.** A load from a peer takes over 30 s, LMCache's default. Slow links do that, or four outages of 7 s, or a pause of the reader. Whole LMCache servers (70319cd) returned 40 to 86 wrong chunks of 100 for the next prompt that they stored: 4 runs of 4, by both APIs. The script makes the same calls; `real` runs the servers.

**Cause.** The fault is LMCache's. It frees the pages without cancelling (p2p_l2_adapter.py:1249). Stile bounds a silence, but not a transfer's age (src/handoff/feeder.cpp:286). By their source, NIXL and Mooncake have no such bound here either, and would do the same on slow links.

**Fix.** `stile.compat` makes LMCache cancel the transfer, and free its pages only once it has ended. To bound every transfer's age would have failed other users' long ones, so a program that only imitates LMCache's calls still shows the fault.

**Test.** bindings/python/tests/compat_test.py, on a stand-in. With whole LMCache servers (0.5.9, 0.6.0 and 70319cd) on slow links, no chunk was wrong, by either API.
