# An outbox added up separate outages, and failed a live peer

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** With a deadline of 5 s, a 64 MiB block met two pauses of 3.2 s. It failed, though 47 MiB had landed between them.

**Cause.** Only a whole block cleared the silence. The code was a copy of that for transfers, and had the same mistake.

**Fix.** Both use `Recovery`, which counts acknowledged payload as progress.

**Test.** `AddsUpOutagesOnlyWhileNoPieceLands` in tests/inbox/recovery_test.cpp.
