# The ABI changed, and the library's name did not

**Status:** fixed.

**Found by** independent testing of upgrades.

**How it showed.** A program built against 4a431a7 ran on the newer `libstile.so.0.1`, where its `zero_copy = never` was read as
another field. One built against 2fcfc60 crashed.

**Cause.** `Config` and other public types changed their layout, the version stayed 0.1.0, and nothing compared them.

**Fix.** The version is 0.2.0, so an old program gets the loader's error. packaging/abi.txt has the library's name and a digest of
each public header without its comments, which covers layouts, values, signatures and inline code alike. It cannot tell an
addition from a break, so any change stops the gate, and `tests/install/abi.sh --record` writes it anew only under a new name, or
when told `--same-name`.

**Cost.** Programs must be built again, and ask `find_package` for 0.2.

**Test.** `install.ThePublicHeadersAreThoseRecordedForTheLibrarysName`, which fails when a field is added to `Config`.
