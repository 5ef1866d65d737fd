# After a peer's restart, sound first contacts waited for most of a minute on an idle link

**Status:** fixed. No release had it.

**Found by** an independent model that tried to break the search's fixes.

**How it showed.** A peer restarted, and 120 endpoints used its old address for 3 s. Work for its new address then waited up to 51 s, on a link of 10 Mbit/s and 50 ms that carried almost nothing. That was so in 16 of 16 runs, and in none with 0.4.0.

**Cause.** The burst of handshakes cut admission's window to one place. A window grows by prompt answers, or by timeouts. A contact that met the successor failed with neither, so the line moved at three contacts a second.

**Fix.** A contact that fails in its place, with no answer to report, counts as one that timed out. That grows the window only while no answer is late. The longest wait in 32 runs was then 1.04 s.

**Test.** `AnEndpointOfAnOverloadedNode.LetsMoreStartIfItMeetsASuccessorAndNoAnswerIsLate`.
