# With 511 endpoints and 1,024 descriptors, an outage of 1.4 s fails most of them if one lane comes back first

**Status:** open.

**Found by** independent testing of the fixes to deadlines and descriptors.

**How it showed.** An origin had 511 busy endpoints on a short network. All links went dark, and one was back after 1.4 s.
In four such outages, 1,160 to 1,685 of 2,044 chances ended in `peer_failed`, in four runs of four. With 16,000 descriptors none did.
It begins at about 1.2 s. With all lanes back none failed at 1.53 s, and 200 endpoints held at 1.75 s.
The code before [descriptors were rationed](stuck-endpoints-take-all-descriptors.md) failed as many.

**Cause.** From reading: each of those endpoints has one connection while it hears nothing, and `Rationer::take_turns` gives each
dial 250 ms, however short the lane is known to be. Every third turn is the fallback's. So a given fabric lane is tried every 1.1 s.
With eight fabric lanes it would be every 3 s, which is beyond the deadline with no outage at all. That has not been run.
And a lane that has never been used, to a peer that has been met, [must connect within its 250 ms](rationed-dials-never-reach-far-peer.md), however long it is.

**Fix.** None has been tried yet. A turn in which TCP has not connected could end after a few of that lane's round trips, or endpoints to one
port could share what they hear. Until then, raise the limit on descriptors.
[Busy peers each way](busy-peers-lock-out-the-rest.md) also fail in such an outage, but even when all lanes come back.

**Test.** tests/known/rationed-lanes-miss-a-short-outage, which is expected to fail.
