# Work for one peer jams for good after one short outage, since admission takes three peers

**Status:** fixed.

**Found by** an independent model that tested overload.

**How it showed.** One node hands another 125 blocks of 4 KiB a second, each on a new endpoint. That fills half of a link of 2,000 packets a second, with a queue of 100 ms. The link is cut once, for 1.5 s, and never recovers while the load lasts.
On ea3e00eb goodput fell to 6 a second, each train made over 90 dials, and 3,000 endpoints piled up in 30 s. None was held, and they failed with `peer_failed` after 30 s. That was so in 3 of 3 runs, and in neither of 2 controls. d1fd20d7 has it too.
With four ranks on the other machine, the same load and cut failed nothing, and were over in 6 s.

On dc566761, 149 trains succeeded while the last 1,521 began, and 2,812 still waited at the end.

**Cause.** A limit needs late answers from three peers (src/protocol/admission/window.cpp), and so does seeing a queue. A sparing search needs eight. So with one or two peers, every endpoint makes a full search.
While the peer answers any of them, the rest go on searching for 30 s and not 2 (src/protocol/search/seeker.cpp). So the searches pile up.

**Fix.** [The new search](../the-new-search.md) asks once for all of a peer's endpoints, and admission takes their late connects as witnesses. In the same scene no train failed, and none waited at the end.

**Test.** tests/scenes/one-peer-survives-an-outage.
