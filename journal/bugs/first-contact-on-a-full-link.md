# On an overloaded link, a new endpoint can fail though its peer lives

**Status:** fixed in part: it is left where each sender is a node of its own.

**Found by** runs on [64 virtual machines](../rivals-on-an-overloaded-fleet.md), and later shown on one.

**How it shows.** 600 new endpoints on four machines begin trains within a second, into a node whose links have 10 Mbit/s each. With no fault, about 40 get `peer_failed`. With links of 1 Gbit/s none does.

**Cause.** Probably that the first trains fill the links' queues, which then drop every handshake of a later endpoint for two seconds, as [after an outage](full-link-fails-peers-after-an-outage.md).

**What was tried.** [Staggered rivals](../rivals-on-an-overloaded-fleet.md#failed-peers-four-lanes-were-one-try), which were enough for the virtual machines at 300 Mbit/s.
[Rests that hold while probes are lost](uneven-crowd-fails-more-at-30s.md) changed little: 133 and 169 failures against 141 and 194, with two runs on four cores. The first windows leave before any rest is named.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**In 0.4.** No endpoint fails while its peer [answers another](../one-search-for-a-peer.md) of the same node, and tests/scenes/first-contacts-survive-a-full-link requires that. With 300 senders that were each a process, on four shared cores, there were 941 failures in one run and one in another. [The old scenes](../requiring-the-old-scenes.md) has the method.
