# On a ration, `peer_failed` can come a few milliseconds late

**Status:** open.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate. The last release has it too.

**How it shows.** In 2 seeds of 350,000 the error was up to 4 ms overdue by the deadline checker. It has not been seen on real sockets.

**Cause.** Not traced. The origin and the checker each add up the origin's own delays, and it is not known which of them is out.

**What was tried.** Nothing.

**Test.** tests/known/rationed-origin-fails-a-moment-late runs one of those seeds, and is expected to fail.
