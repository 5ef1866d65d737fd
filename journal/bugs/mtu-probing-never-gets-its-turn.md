# On a path with a wrong MTU, Stile fails where plain TCP recovers

**Status:** open. No fix was tried.

**Found by** an independent model that tested public reports, on d1fd20d7. Release 0.4 does the same.

**How it shows.** Both hosts have an MTU of 9,000 and `tcp_mtu_probing=1`, and the switch silently drops packets of over 1,500 bytes on every lane. A plain socket moves 2 MiB in 6.6 s. A put gives `peer_failed` after 30 s.

**Cause,** by inference: a lane that stands still is replaced about once a second, so no connection lives long enough to probe.

**Test.** None. `stile ping --bandwidth` names the MTU.
