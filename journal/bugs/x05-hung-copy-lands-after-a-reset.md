# A hung copy lands after a reset

**Status:** open.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** A reset succeeded while the GPU was stalled, and the put landed afterwards.

**Cause.** The welcome waits for landings, and a landing ends when its copier gives up.

**Fix.** None was tried, for lack of time. The session must remember a failed landing until its device is
quiet, and fail the reset meanwhile. Only to withhold the welcome would also bar the peer's sound devices,
which `BrokenDevice` tests forbid.

**Test.** None in the repository yet.
