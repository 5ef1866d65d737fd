# A stranger who kept the backlog full failed every new endpoint

**Status:** fixed in part: a flood that replays a member's opening can still keep out a distant member that shares its address, or is
lost among many. So can any that comes faster than a thread can accept.

**Found by** independent testing of the node's security bounds.

**How it showed.** One process kept 3,600 silent connections on each lane of an agent with 1,024 descriptors. Every new
endpoint gave `peer_failed`.

**Cause.** Each stranger was spared for 100 ms, so the kernel's backlog drained at 1,280 a second, and a member waited
in it for 3 s.

**Fix.** Once over 32 are being turned away for each that says hello, each gets only as long as lets the backlog
pass in 400 ms. A crowd of real peers does not set that off, since some get
through (at three to one it did, and half of 4,095 that dialled at once failed). Addresses with few places are
passed over, so a distant member is not hurried for another's flood. Nor is one whose opening has a voucher, a
short MAC under the cluster key. A dialler sends that as soon as it has connected, so it is there before its turn in the backlog comes.

A listener with eight places or fewer used to spare nobody. Against an agent with 64 descriptors, 100 to 3,600 silent connections a lane then kept out
a member 60 ms away in five runs of five. A voucher now has a place there too, and the member got in five times of five.

**What is left.** A first message cannot answer a challenge, so whoever has seen one can repeat it. Only clocks that agree could make it
expire, and nodes need none. Until the answer to the target's nonce is back, a round trip later, the copy and the member are alike.
And a listener with a single place spares nobody, or one handshake that stood still would close the lane for 3 s.

**Cost.** A flood takes more CPU time, since it is turned away faster. A replayed opening can now keep one or two of a few places.

**Test.** `FloodTimed.SilentStrangersWhoFillTheBacklogKeepNoMemberOut` in tests/tools/descriptor_budget_test.cpp, which
fails without the fix. `Flood.*` in tests/hostile/exhaustion_test.cpp has the other address, and the voucher. `FloodOfEightPlaces.*` there fails without its fix, and
`FloodOfOnePlace.KnownIssue*` is expected to fail.
What is left is shown by tests/known/flood-keeps-out-a-distant-member, which is expected to fail.
