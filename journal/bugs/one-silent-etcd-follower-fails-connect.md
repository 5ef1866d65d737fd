# One silent follower of etcd made names unusable for two seconds

**Status:** fixed.

**Found by** an independent model that tested names against a cluster of three.

**How it showed.** The follower that a holder was using was paused. `Registry::connect` with no timeout then gave `try_again` at every caller, though etcd had its leader and its quorum.

**Cause.** A renewal asked the next member after 1 s, which was chosen so that the holder would not look dead to a claimant. But a holder is unsure sooner: once an answer is a whole renewal late, which is also 1 s.

**Fix.** The time comes from the stricter rule. All members share a renewal and a half, so any minority is passed within three quarters of one. With three members the next is asked after 0.5 s.

**Cost.** When an answer of etcd takes from 0.5 to 1 s, and the last was quick, the request goes to a second member too. A holder moves to the next member after an answer of 0.25 s, where it was 0.5.

**Test.** `SilenceTimed.AHolderStaysSureThoughOneMemberOfThreeFallsSilent` in tests/registry.
