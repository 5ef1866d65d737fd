# A long or lossy path that passes only datagrams gives `peer_failed` late

**Status:** open. It came with [the new search](../the-new-search.md).

**Found by** an independent model that tested that change on real processes.

**How it shows.** All TCP to a peer is dropped, and UDP passes. On a short, clean path work fails after 2.10 s. The old search took 2.00 s on each of these:

| Path | `peer_failed` after |
|---|---|
| 1% loss | Up to 3.9 s |
| 3% loss | 2.3 to 8 s, and 30 s for a node with 12 endpoints |
| A round trip of 30 ms, for a first contact | 2.7 s |
| A round trip of 100 ms | 4.5 to 6.6 s |

**Cause.** By reading: answers count as signs until five dials in a row are vain. Dials are eight round trips apart, and any lost question begins the count again, since a full link loses dials too.

**What might cure it.** To begin again only on an answer by TCP, or to compare the share of dials that are lost with that of questions. Neither has been tried.

**Test.** tests/known/datagrams-alone-put-off-a-failure, which has the round trip of 100 ms, and is expected to fail.
