# A node started from settings read before a rotation admitted the expelled node

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** It ran for good with the withdrawn key, and members got `peer_failed`.

**Cause.** Loading copies the file's first key into `Config::key`. Once the file had lost that key, it passed for the program's own override. A file that was unreadable at the start was dropped too.

**Fix.** A key overrides a file only if the process has never read it from that file. `load_keys` keeps digests of what it has read, which covers every binding, the agent's flag and forked children. Python's `Config` also notes where its key came from, since it can be pickled. An unreadable file is followed until it is back.

Leaving `key` empty would be simpler, but programs read it. A new field in `Config` would change the ABI.

**Test.** `Keys.SettingsFromBeforeARotationDoNotBringTheOldKeyBack` and `Keys.AFileThatIsMissingAsTheNodeStartsIsFollowedOnceItIsBack` in tests/node, and a pickled `Config` in bindings/python/tests/keys_test.py.
