# A dead pod that only a mapped port reaches holds a drain for 48 s

**Status:** open. It is the price of [not counting the host's own refusals](drain-takes-its-own-refusal-for-a-death.md). 0.4.0 ends in 2 s.

**Found by** an independent model that tried to break the fixes of drains.

**How it shows.** A pod on the draining host has a fabric lane that the host cannot reach, and a fallback that the host maps. Once it has been killed, the drain waits until its sessions end.

**Cause.** The mapped port refuses, but so would this host for a sender elsewhere that has the same address. The drain cannot tell the two apart.

**Test.** tests/known/dead-pod-holds-a-drain, which is expected to fail.
