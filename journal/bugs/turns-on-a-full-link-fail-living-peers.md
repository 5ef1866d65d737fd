# With 1,024 descriptors and a full link, turns took seconds, and living peers failed with no fault

**Status:** fixed, for descriptors. Hundreds of separate nodes [can still fail](first-contact-on-a-full-link.md) on such a link.

**Found by** independent testing of the core under load.

**How it showed.** 1,500 endpoints each kept a put of 2 MiB under way to a node with 1,024 descriptors and a link of 1 Gbit/s. 261 to 1,001 got `peer_failed` within 12 s. Gets showed it less surely.

**Cause.** Those who waited for a turn waited in the backlog for over two seconds, for three reasons. A turn in mid-frame lasted until 256 KiB had been read. Each endpoint that waited put eight connections
in line, and each of those took a descriptor. And the node made room for only about a hundred handshakes at once, which are slow on a full link.
Gets had the opposite fault: a turn could end while all its replies were still in the target's socket, or never if they backed up.

**Fix.** A turn may end once a piece has landed, or for gets once the origin has confirmed one. An endpoint waits with one connection. The node ends as many turns as there are dials in its backlogs, up to half.
None of the 1,500 now fails, nor do 1,000 that get.

**What is left.** At 300 Mbit/s, 350 of 1,000 failed, and with this fix alone 170. Since the target also shares its link out, one failed in two runs. Every turn needs a handshake through a queue that is full and drops, and the listener gives a handshake only 100 ms when places are few.
Ending turns whenever those places ran out was tried. It left 120, and would have let strangers close members' connections.
So was giving every opening with a voucher 500 ms, [as in a flood](flood-keeps-out-a-members-burst.md). At 200 Mbit/s, 2, 2 and 0 failed, against 4, 1 and 1 without, which shows no gain.

**Cost.** Turns are shorter, so there are more handshakes, and more bytes that were in a socket are composed again. The protocol is told when any dial connects, and not only a rival.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**Test.** `FewDescriptors.ATargetMayEndATurnAsSoonAsOnePieceHasLanded`, `ButNotWhileTheRepliesToItsGetsAreStillOnTheirWay` and `AnEndpointWaitsForACrowdedTargetWithOneConnection` in tests/protocol/few_descriptors_test.cpp, which fail without the fix.
How many turns end at once has no test of its own.

**In 0.4.** No endpoint fails while its peer [answers another](../one-search-for-a-peer.md) of the same node, and tests/scenes/few-descriptors-share-a-full-link requires that. With 250 senders that were each a process, at a quarter of the rate and of the descriptors, two runs had 174 and 85 failures. But one with 16,384 descriptors had 158, so turns are not what fails them. [The old scenes](../requiring-the-old-scenes.md) has the method.
