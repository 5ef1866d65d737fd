# `stile status` and `stile fault` believed another user's socket at the default path

**Status:** fixed.

**Found by** independent testing of the commands, by reading; then shown with two users.

**How it showed.** User 65534 ran an agent with `--control-socket /dev/shm/stile-0.control`. Root's `stile status` printed that node as its own, and `stile fault kill` exited 0.

**Cause.** The server asked the kernel who was calling, but the client never asked who was listening. It is the mistake of [the planted region](planted-region-is-believed.md).

**Fix.** At a socket that has the caller's own default name, the listener must be that user or root; otherwise the call gives `access_denied`, and sends nothing. Any other path is the caller's own
choice, since root may ask any user's node.

**Test.** `ControlSocket.OfAnotherUserIsNotBelievedUnderOurOwnDefaultName` in tests/tools fails without the fix.
