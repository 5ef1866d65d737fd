# A dead node's name led to another node that had its ports

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** `decode-1` was killed, and `decode-2` started on its first port within the lease. Python's
`Registry.connect` and `stile show --etcd` reached `decode-2` and reported success. With every port reused, C
and C++ did too, and `decode-1` could not take its name back elsewhere.

**Cause.** Nothing tied a node to its name. C++ compared all the ports, and Python and the command had checks
of their own that compared fewer.

**Fix.** A node keeps the names that it has claimed. An endpoint that is connected by name sends a hash of it
in every handshake, and a node that lacks it hangs up. A claimant asks a holder in the same way. Python and
`stile show` now call `Registry::connect`. `stile-bench` looks a node's lanes up under that node's own name.
`find`, `wait_for` and `list` still give bare addresses, as does a key that was written by hand with no lease.

**Cost.** Wire version 5, in bytes that were unused. Version 4 is still spoken, and such a node is checked by
its ports alone. A name whose ports another node has now fails after two seconds with `peer_failed`, not at
once with `peer_restarted`. So does a peer that has restarted and not yet called `claim`. A key with a lease that
was written by hand, or by another program, no longer connects, since its node has not claimed the name: leave
out the lease, or connect to what `find` gives.

**Test.** `PortsThatChangeHands.*` and `RegisteredAgent.ShowDoesNotTakeAnotherNodeOnItsPortsForIt` in
tests/registry, and Python's `test_a_name_does_not_lead_to_another_node_on_its_ports`, fail without the fix.
`InMemory.ANameIsSoughtOnlyIfBothEndsSpeakVersionFive` has the older version.
