# A standby behind a relay ended the doubt over a libfabric write, if the node's own lanes were given too

**Status:** fixed.

**Found by** the model test, once it turned relays and gave them beside other lanes. It was then shown with real nodes.

**How it showed.** A node was inserted as its one private lane and a relay. A write of 2 failed on its way, the relay was turned to a standby, and the program opened another endpoint.
A write of 3 by another address of the first node was confirmed, and then the 2 landed.

**Cause.** [Another process's answer ended the doubt](fabric-standby-ends-the-doubt.md) if the endpoint had every lane of the node. This one had, but that lane refused connections, and so showed nothing.

**Fix.** The endpoint must also have no lane that the node did not tell of (`Peer::can_tell_a_successor`).

**Cost.** A node that restarts after an operation has failed leaves an idle endpoint until the domain is closed, if its address had a relay or an outdated lane in it.

**Test.** `PrivateLaneAndRelay.AStandbysAnswerDoesNotEndTheDoubtOverAWrite` in tests/libfabric/recovery_test.cpp, which fails without the fix.
The model's stand-in for Stile takes any newcomer after a redirect, and so still lets a write land late in seed 47421 of the histories with turned relays. With real nodes Stile refused that newcomer.
