# A later probe let a Mooncake write for a dead process land in its successor

**Status:** fixed.

**Found by** an independent model that tested the NIXL and Mooncake connectors.

**How it showed.** A sender wrote by a dead process's tagged name while the successor was slow, gave the write up, and probed. The probe ended first, and the write landed.

**Cause.** Whether a process awaited a probe was a flag. A call copied it only if it knew a process already, and otherwise read it as it bound, after the probe had cleared it.

**Fix.** A process keeps the moment at which a probe first found it, and takes only calls that began since. That one comparison replaces the flag, the call's copy and the comparison of processes. A second probe does not move the moment, or it would refuse sound calls.

**Test.** `MooncakeProbe.AdmitsToASuccessorJustTheCallsThatBeginAfterIt`.
