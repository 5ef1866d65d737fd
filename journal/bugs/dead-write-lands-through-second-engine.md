# A dead sender's write lands through a second engine

**Status:** open.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** With one pool in two engines, a confirmed write was overwritten.

**Cause.** Each engine has a ledger of its own.

**Fix.** None was tried, for lack of time. One ledger for the process should do, renewed after a fork.

**Test.** None in the repository yet.
