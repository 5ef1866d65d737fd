# Asked through a tunnel, `resolve`, `stile show` and `stile ping` answered for a local node

**Status:** fixed.

**Found by** independent testing of discovery.

**How it showed.** Two machines had agents on the same loopback lanes. `resolve` of a tunnel to the far one
gave its loopback address, so what followed went to the near one, and succeeded.

**Cause.** `resolve` returned whatever the peer had in its directory. Only endpoints knew not to learn lanes
through a relay, nor loopback lanes from another machine.

**Fix.** `resolve` gives back the ports that it was given if it reached the peer only through relays, and
leaves out loopback lanes unless it was given one (`PeerLanes::within_reach`).

**Cost.** `stile show` and `stile ping` no longer list those lanes.

**Test.** `Identity.ResolveKeepsToARelayBehindWhichThePeersLanesMayMeanAnotherNode` in tests/node and
`Addresses.ResolveLeavesOutTheLoopbackLanesOfAnotherMachine` in tests/ports, which fail without the fix.
