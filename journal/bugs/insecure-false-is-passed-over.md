# `stile agent --insecure=false` listened with no key, if its file said `insecure = true`

**Status:** fixed.

**Found by** independent testing of the commands against their documents, which say that flags override the file.

**How it showed.** The flag was accepted, and the agent listened beyond loopback with no key.

**Cause.** The flag was a plain `bool`, so false could not be told from absent. The other flags that override a setting are optional, or lists that cannot be given empty.

**Fix.** So is this one.

**Test.** `Agent.ThatIsInsecureByItsFileIsNotIfItsFlagSaysSo` in tests/tools fails without the fix.
