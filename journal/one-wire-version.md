# One wire version, and terms for the rest

**Problem.** Five releases spoke five versions, and each kept the older ones. Versions 4 and 5 proved no identity, so every rule about who may answer needed an exception for them,
and a member could plead an old version to get it. Encryption and RDMA links would each have needed another.

| Option | Why not, or why |
|---|---|
| Add version 9 beside 4 to 8 | An older target never lets a write expire, so the guesses that guarded such writes would have to stay |
| A list of typed extensions, as in TLS | Its length comes off the wire. Today a flipped bit cannot make an end wait for bytes that never come, and a test flips every bit to show it |
| **Fixed bit sets in the share** | Chosen. Both ends work out the terms from the two offers, so there is no choice to send or to check, and no further round trip |

The shares were already part of the connection's secret, so the offers are authenticated for nothing. A node that must have a cipher offers no other; for features, where several hold at once, there is a second set of those required.
A link's parameters are 64 bytes in the response and the verdict, since a target should set nothing up for a stranger.

**Cost.** The origin sends 848 bytes, not 472, mostly for its own whole address, which a notification's receiver needs. The target sends 512, not 416. Each flight is still one packet. Clusters must restart together once.

Only one cipher and one kind of link exist, so negotiation has run only against made-up offers (`InMemory.*Terms*`, `WhatOneEndInsistsOn…`).

**Tests that went with the versions.** `ManyLanes.*` (the annex), `OlderOriginsThatNeverRest…`, `ATargetOfAnOlderVersion…`, `KnownIssueFailsAnOriginOfVersion6…`, `UpgradeTimed.*`, and those in tests/ports that repeated a scene with version 5 or 6.
In their place, `APeerOfTheLastReleaseIsRefusedAndBothVersionsAreNamed` and `WithNoVersionInCommonBothEndsNameBothRanges`. Scenes that existed only with an older peer now run with a present one.

**Reproducers that speak the wire.** Eleven of the reproducers from earlier testing have their own client for version 4, so a node now refuses them and they give no verdict.
With that client ported to version 9, eight held. The other three (`k12`, `k14` and `strangers-close-established-connections`) gave no verdict on a busy machine. tests/hostile speaks the present wire.
