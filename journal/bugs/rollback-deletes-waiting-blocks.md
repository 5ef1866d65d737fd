# Going back to 0.3.0 deleted the blocks that waited

**Status:** fixed.

**Found by** an independent model that tested the agent and its inbox.

**How it showed.** An agent of 0.3.0 replaced the slots file that a newer one had left.

**Cause.** The file had a plain region's label.

**Fix.** It begins with `STILESR2`, which 0.3.0 refuses to replace. Another name for the file was rejected: its blocks would have come after later ones.

**Test.** `Restarts.KeepAFileWhoseLengthOrHeaderIsDamaged` checks the label.
