# Two releases that differ on the wire both called themselves 0.2.0

**Status:** fixed.

**Found by** a review of the releases.

**How it showed.** a585486 speaks wire versions 4 and 5, and 97f3f62 also 6. Both packages were `stile_0.2.0`, so `apt-get upgrade` would not replace one with the other,
and `stile --version` did not tell them apart. The second also had new calls, yet its `shlibs` let a program that used them be installed beside the first.

**Cause.** The only rule for raising the version was a change that breaks the ABI.

**Fix.** This release is 0.2.1. The library is still `libstile.so.0.2`, since programs built against either 0.2.0 work with it. [install.md](../../docs/install.md#releases) lists the releases.

**Test.** tests/install/package.sh fails unless the last row of that list has this version and wire version, and every earlier row a lower version. It cannot tell that a release has been made: each must add its row.
