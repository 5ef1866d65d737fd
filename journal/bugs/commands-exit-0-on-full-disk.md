# `stile show`, `status` and `ping` exited 0 when their output could not be written

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** Into a file on a full disk they wrote nothing, said nothing and exited 0. An agent whose ready lines were lost
said nothing either. Malformed arguments gave 1, not 2; `--key-file` did not override a `key_file` that could not be read; and
`--for 010ms` meant 8 ms.

**Cause.** Printing only fills a buffer, and nobody looked at the last flush. Values that the parser could not judge were checked
only as part of the work. The file's key was read before the flags were looked at. The parser reads a leading zero as octal.

**Fix.** `main` flushes and checks standard output. The agent logs a warning and goes on, since its reader may leave first. A pass
over the command line comes before the work, and gives 2. An overridden `key_file` is not needed. Numbers are decimal.

**Test.** `AFullDisk.*` in tests/tools/output_test.cpp, `Operator.WritesNumbersInDecimalEvenWithLeadingZeros` and
`Agent.TakesTheKeyThatItIsGivenThoughItsFileNamesOneThatIsNotThere`, which fail without the fix. Eleven checks in the tests of
`agent`, `fault`, `ping` and `show` pinned 1 for a malformed argument, against the manual; they now require 2, with the same
messages.
