# One replaced seed held every fetch of weights until its timeout

**Status:** fixed. It was caused by [a fix](../weights-by-content.md), and was never released.

**Found by** an independent model that tested that fix.

**How it showed.** A fetch had a sound seed and a dead one, some of whose fixed ports another node had taken. Every byte landed in 0.2 s, and `wait()` returned after 30 s.

**Cause.** A fetch waits to hear from each seed, and took `peer_restarted` to mean that the successor had yet to be asked. A node with only some of the lanes gives that error after every reset too.

**Fix.** A second `peer_restarted` in a row counts as a seed that cannot be reached. If it is the only seed, the fetch gives `not_found`, since a stranger's bytes may be [another rank's](weights-seed-leads-to-another-rank.md).

**Test.** `ASeedPoll.DoesNotWaitForASeedWhosePortsAStrangerHasInPart`.
