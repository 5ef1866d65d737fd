# A slots file of the wrong length was deleted with its blocks

**Status:** fixed.

**Found by** an independent model that tested the agent and its inbox.

**How it showed.** Ten blocks waited, and the file lost its last page. The next agent started with none, and said nothing.

**Cause.** Any file that could not be opened as a region counted as a leftover.

**Fix.** A slots file has a label of its own. One with that label that cannot be read is kept, and the agent does not start. The file has no checksums, so damage to a block or to its state goes unseen.

**Test.** `Restarts.KeepAFileWhoseLengthOrHeaderIsDamaged` in tests/inbox/restart_test.cpp.
