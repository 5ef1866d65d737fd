# A key for etcd that had a passphrase hung the caller, and took its standard input

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** With an encrypted `key_file`, and a terminal or an open pipe as standard input, `find` never returned and the agent ignored SIGTERM. If the pipe had data, each connection took some.

**Cause.** libcurl was given no passphrase, so OpenSSL asked for one.

**Fix.** It is given an empty one. Such a key is now an error at once.

**Test.** `RegistryOverTls.AKeyThatHasAPassphraseIsAnErrorAndNoneIsAskedFor` in tests/registry/names_test.cpp, which fails without the fix.
