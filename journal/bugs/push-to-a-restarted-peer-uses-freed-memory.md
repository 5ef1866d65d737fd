# Pushes to a peer that has restarted crash the sender

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A peer restarts on the same ports. A sender has its old address and handle, and no endpoint to it (none yet, or none after an idle minute). It starts a transfer that only notifies, then pushes, and frees those without waiting. The sender dies of SIGSEGV, in 6 runs of 6. AddressSanitizer shows a use after free in `Feeder::handle_completion`. It writes there, so it can also corrupt the program's heap silently.

**Cause.** A fresh feeder pings for the notification, and lets pages go behind that ping. The successor answers the ping. `handle_greeted` assumes that "nothing else is issued", and finishes every job, though `issued_` still points to them. Their completions then use freed jobs.

**Fix.** A pinned endpoint's `Origin` keeps its process across resets, and fails all work for any other unsent, calls and pings too. So no successor answers the ping.

**Test.** `AReplacedPeer.FailsPushesThatWereDroppedBehindANotification` in tests/transfers/process_test.cpp.
