# A node that listened on the socket that a living node advertised through NAT took its name at once

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** An agent listened on port 7000 and advertised 8000, which a NAT rule led there. A second agent on that machine
listened on 8000, and got the name, though the first still answered and renewed its lease.

**Cause.** Having a holder's socket is taken as proof of its death. But an entry has what its node advertises, which it need not listen on.

**Fix.** A node that advertises lanes on which it does not listen lists them under a second key, with the same lease, before it writes
its entry. They prove nothing, so the claimant needs both witnesses.

**Cost.** One more key for such a node, which earlier releases pass over; their entries are still taken at once. One more request for a claimant that has the holder's port.

**Test.** `Names.ListeningOnTheSocketThatALivingNodeAdvertisesDoesNotTakeItsName` in tests/registry, which fails without the fix.
