# After one peer restarted, a slow page failed another

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** A put to a page that took 5 s gave `peer_failed`, if the sender had earlier reset an endpoint to another peer with a write in doubt.

**Cause.** A hello leaves before the handshake has shown who answers, so it named that debt to every peer. Each then closed the sender's connections, and welcomed none until its copies had ended.

**Fix.** A hello names the debts to the process that its endpoint is bound to. With none, it names only those that are owed to everybody, and a process that turns out to be owed more gets a second hello before any work. Half of the simulator's seeds now send hellos unproved.

**Test.** `Debts.AFirstHelloNamesNoneThatIsOwedToAnother` and `.IfTheProcessThatAnswersItIsOwedOneItGetsAnotherHelloFirst` in tests/protocol.
