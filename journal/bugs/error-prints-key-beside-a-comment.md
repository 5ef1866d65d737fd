# An error printed the cluster key, if its text had a comment or quotes

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With the key file's contents in `STILE_KEY_FILE`, "cannot open" showed all 64 digits.

**Cause.** The name was hidden only if its last component parsed as a key file.

**Fix.** `load_keys` hides any name that it cannot read and that has 64 hexadecimal digits in a row.

**Test.** `KeyFile.AKeyInPlaceOfItsNameIsNotPrinted` in tests/values.
