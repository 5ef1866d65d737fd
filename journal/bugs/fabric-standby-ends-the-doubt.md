# A failed libfabric write landed on a confirmed one, once a standby had answered for its node

**Status:** fixed.

**Found by** independent testing of the libfabric provider. 97f3f62 has it too.

**How it showed.** A write of 2 by a relay failed while the relay had it. The relay was turned to a standby. The program removed the address, or opened another endpoint, or called
`fi_enable` and used the standby. A write of 3 by the first node's own name was confirmed, and then the 2 landed.

**Cause.** Behind a relay Stile cannot tell a standby from a successor, and lets it answer a reset. The provider asked who had answered only after a redirect of its own. After `fi_enable` it
simply went on with the standby, and forgot where the write was in doubt.

**Fix.** Another process's answer ends the doubt only if the endpoint had every lane that the node told of, so that Stile has judged by those (`Peer::can_tell_a_successor`). That leaves out selections as well as relays.
A peer that meets a newcomer otherwise gives its endpoint to the `Leftovers`, and asks again by a new one. If the first node is ever reached, by any address, it must answer the old endpoint's reset before it gets work.

**Cost.** A node that restarts behind a relay or a selection, after an operation has failed, leaves an idle endpoint until the domain is closed. Its successor's first operation takes another handshake.

**Test.** `StandbyBehindARelay.*` in tests/libfabric/recovery_test.cpp, which fail without the fix. `Recovery.AStandbyThatTakesARelayJustAfter…` there fails if the provider does not ask who has answered after a redirect of its own.
