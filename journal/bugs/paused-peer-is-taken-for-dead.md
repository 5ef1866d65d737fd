# A paused peer whose card has moved is taken for dead

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer was stopped with a swap under way, and its first card went to a machine of the same name. A reset gave `ok` there, and the swap then landed at the peer. It took any one of: the only other lane was an unused fallback; the first lane was relayed; the others were; they were cut off; 256 other endpoints were retrying.

**Cause.** The peer counted as dead unless it [showed a sign of life](port-id-moves-with-the-card.md): a lane that connects and says nothing. A full backlog connects nothing, and a relay's connection is no sign. A `redirect()` also forgot which lanes were direct.

**Fix.** The first fix looked for the sign on more lanes. But silence is no evidence, so with a write in doubt the port id no longer suffices. A verdict tells three host ids, and the newcomer must also be

- in the peer's network namespace, in the same boot, where two processes cannot listen at one socket; or
- on the peer's machine, by `/etc/machine-id` and the firmware's UUID, in another boot.

A node that lives gives up a socket when its address leaves the card, and a clone has the machine's id. So the sign of life is still heeded, unless the newcomer has two of the peer's sockets in its namespace.

**Cost.** Availability, where a write is in doubt and the newcomer lacks some of the peer's addresses. A container that is made anew, a machine with no id that reboots, and a peer that was or is of wire version 6 are [kept out](rebooted-peer-locked-out-on-the-fallback.md) until those are back. The last release took them.
The ids take 12 bytes of the verdict's spare room, so a node of 16 lanes told none [before wire version 8](sixteen-lane-restart-locked-out.md).

**What is left, and why.** A second machine with the peer's name, machine id and card, while the peer is silent on every other lane. It sends the bytes that the peer's own machine would after a reboot with that card alone, which promise 9 says must be taken.
Only the firmware's UUID differs, which the id includes if the node may read it. That takes root, and then keeps the clone out (`FirmwareTimed.ACloneWithAnotherUuid…`). A copy of a running machine's memory has even its boot id.

**Test.** `MovedCardTimed.NorIf*`, `…NorThen…` and `…NorAfterARedirect…` in tests/ports/identity_test.cpp fail without the fixes. A peer with full backlogs looks as one that is cut off. `…KnownIssueOneDoesAtACloneIfThePeerIsCutOff` is expected to fail.
The tests of reboots now give the machine another boot id. They had used a second network namespace in the same boot, which is what a moved card looks like.
