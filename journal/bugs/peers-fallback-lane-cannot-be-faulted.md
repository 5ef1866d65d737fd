# A node with no fallback showed its peer's as lane 4, which `stile fault` refused

**Status:** fixed. The count of series was a gap in the manual, and is unchanged.

**Found by** independent testing of the operator's tools.

**How it showed.** `stile status` showed lane 4, and `stile fault stall --lane 4` said that there was no such lane. A scrape had
more than the 175 series that the manual gave for four lanes.

**Cause.** `Node::inject` checked against the node's own ports, and the command and the control socket against 16 lanes. The
manual's bound forgot that this lane has series like any other.

**Fix.** A node with no fallback accepts one lane more, up to lane 16. The series are as they were, since `StileOnFallback` needs
them: 165 for four lanes, and 190 with this fifth. The manual now says so.

**Test.** `Operator.CanAimAtAPeersFallbackFromANodeThatHasNone` in tests/tools/operator_test.cpp, which fails without the fix. The
check that lane 16 is malformed is now made of lane 17, and lane 16 must be refused by a node of four.
