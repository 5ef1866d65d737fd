# A target that announced fewer lanes made the origin read past its list of them

**Status:** fixed.

**Found by** independent testing with a hostile target.

**How it showed.** Valgrind reported a read beyond a heap block in `OutboundConnection::has_moved`.

**Cause.** When a lane went, its own connection was hung up, but not its extra streams. They then looked their
lane up in the shorter address.

**Fix.** `Origin::handle_lanes` closes them too, under the same lock as the address changes. A closed channel
never looks its lane up.

**Test.** `StreamsOfALaneThatIsGone.AreClosedWithIt` in tests/protocol, which fails without the fix.
