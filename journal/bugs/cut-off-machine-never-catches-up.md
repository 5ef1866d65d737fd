# After a cut, a machine at two thirds of its link never catches up

**Status:** fixed.

**Found by** an independent model that tested overload.

**How it showed.** Three machines of six nodes hand each other 4 KiB, each block on a new endpoint. That takes 65% of their links of 1,500 packets a second. One machine is cut off once, for 3 s. Its link then stays full while the load lasts, and its own outgoing work is held ever longer, though nothing fails.
On ea3e00eb, 400 to 700 blocks waited 9 s after the heal, and 870 to 1,040 after 39 s. That was so in 3 of 3 runs, and in neither of 2 controls. A mix of new and lasting endpoints did the same at 58%. New ones alone recovered at 53%, and lasting ones alone at 61%. On d1fd20d7 all three machines jammed, and most work failed.

On dc566761, 964 blocks waited 9 s after the heal, and 1,312 after 39 s.

**Cause.** The dials are measured, and the rest is by reading. The cut machine's nodes have a limit and a backlog, so they keep its link's queue at their target delay. The other machines' nodes have little to do, so that queue does not hold them back (src/protocol/admission/window.cpp).
But it makes their answers late, so they dial more lanes: 2.2 dials a train, against 1.0. Those handshakes use the third of the link that was spare. So the backlog keeps the queue, and the queue keeps the backlog.

**Fix.** In [the new search](../the-new-search.md) a late answer earns no dial. In the same scene no block waited 9 s after the heal.

**Test.** tests/scenes/cut-off-machine-catches-up.
