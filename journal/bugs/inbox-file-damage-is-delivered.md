# The next agent gave out blocks that were damaged in the inbox's file

**Status:** fixed, but for files of the last release, whose blocks have no checksums, and for long blocks that arrived just before a kill.

**Found by** an independent model that tested the agent's files.

**How it showed.** A page of the file was zeroed between two agents. Programs got wrong bytes, or four confirmed blocks vanished, with no error.

**Cause.** Nothing had a checksum, and the header's counts were not compared with the records.

**Fix.** [Checksums and a count](../checksums-in-the-inbox-file.md).

**Test.** `Damage` and `ReleasedFile` in tests/inbox.
