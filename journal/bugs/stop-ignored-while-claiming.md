# An agent that was waiting for a dead node's name ignored SIGTERM

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** With a lease of 300 s it went on for a minute. Python's `Registry.claim` ignored Ctrl-C for
as long, and `Node.close()` waited for it.

**Cause.** `Registry::claim` could not be stopped, and the agent looked for signals only after it.

**Fix.** `Registry::stopped_by(token)` gives a registry whose requests, questions and pauses end on a stop.
The agent and every Python call of the registry use it. Releasing a claim stops its renewal likewise, and
waits for the revocation as long as for one request.

**Cost.** `Registry` has one more member, which changes the ABI. Each Python call of it starts a thread.

**Test.** `RegisteredAgent.ItStopsOnASignalWhileItWaitsForADeadNodesName` in tests/registry, and Python's
`test_a_claim_that_waits_is_ended_by_a_signal_and_by_closing_its_node`, fail without the fix.
