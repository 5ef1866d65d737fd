# A crowded inbox revoked every slot

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** 400 senders delivered nothing in 60 s.

**Cause.** Paced senders looked silent.

**Fix.** While others' blocks trickle in, a sender may be silent for 16 s.

**Test.** None in the repository yet.
