# Errors printed the key of a region's handle that was given as an address

**Status:** fixed.

**Found by** an independent model that reviewed the tools for secrets in errors.

**How it showed.** `stile ping HANDLE` and `stile show HANDLE` repeated the whole handle, and so did the library's `bad address`.

**Cause.** Only the parser of handles knew not to quote its text.

**Fix.** `values::quote` hides the key of any handle, and so does the command in all its errors, those of its flags included. It has a copy of that function, since it uses only public headers.

**Test.** `Errors.DoNotPrintTheKeyOfAHandleThatWasGivenAsSomethingElse` in tests/tools.
