# A drain never told a sender whose only usable lane looked local

**Status:** fixed. It came with [the first fix for a host's own refusals](drain-takes-its-own-refusal-for-a-death.md), and was never released.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** The drain timed out beside an idle, living sender. One was a pod on the same host, which only a mapped port reached. Another had a fabric lane on loopback, and a fallback for other hosts.

**Cause.** The drain erased a remote sender's lanes at its own host's addresses. That took the pod's only lane, and left the other an address of fallbacks alone, which is not valid.

**Fix.** Every lane is dialled. Those only do not count when the drain asks how many refuse.

**Test.** tests/scenes/drain-tells-a-sender-by-its-fallback. The pod was checked by the finder's script.
