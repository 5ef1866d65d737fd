# `--etcd-cert-file` without `--etcd-key-file` gave exit status 1

**Status:** fixed.

**Found by** independent testing of the documents.

**How it showed.** `stile agent` and `stile show` gave 1 for either flag without the other, where agent.md promises 2 for a flag that is missing.

**Cause.** Only the registry checked the pair, when it was opened.

**Fix.** It is checked with the rest of the usage, unless a configuration file may have the other half.

**Test.** Two cases among those of bad usage in tests/tools/agent_test.cpp, which fail without the fix.
