# A libfabric signal passed a failed block by a relay that had been turned to its node

**Status:** fixed.

**Found by** reading what was left of [the bug with two spellings](fabric-two-spellings-skip-fence.md), and by a lead from independent testing of the provider.

**How it showed.** A relay had led to one node, and was turned to another. A block by the relay, for the second node, failed. The fenced add by that node's name, in another region, was applied.
It took either a write by the relay that had succeeded since the second node first answered, or text with a lane of the first node beside the relay.

**Cause.** Two nodes that had run at once were taken to stay apart, but a relay can be turned at any time. And an address was taken for no relay's if its node listed any one of its lanes.

**Fix.** Text has a relay in it unless some node that it led to has listed all of its lanes. Work by such text is for another node only if its key had worked there.
A rejection for anything but the key shows that too, as [it must](fabric-rejection-at-relayed-peer-cancels-others.md).

**Cost.** The first work in a region by a relay holds up the endpoint's other fences until it has ended, and [cancels them](fabric-rejection-at-relayed-peer-cancels-others.md) if it fails. So does text with a lane that is out of date.
Each operation is compared with every relay that is busy: with 512, posting one took 18 µs in the model, against 2.5 µs with nodes' own lanes.

**Test.** The first two of `TurnedRelay.*` in tests/libfabric/recovery_test.cpp fail without the fix, and the third bounds its cost. `Model.AndOfRelaysThatAreTurnedOrGivenBesideOtherLanes` in tests/fabric_model failed in 13 of its 3,000 histories with faults.
