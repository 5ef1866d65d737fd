# An error printed the cluster key, if its text had a comment or quotes

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With the key file's contents in `STILE_KEY_FILE`, "cannot open" showed all 64 digits.

**Cause.** The name was hidden only if its last component parsed as a key file.

**Fix.** Errors have stars for any 48 or more hexadecimal digits in a row: in a key file's name, in all quoted text, and in all that the command complains of.
A first fix covered only the name, and only all 64. An independent model then had the key printed by `--key KEY`, by `KEY = 1` in the settings, and with a digit missing. It also hid why a file under a directory with such a name could not be read.

**Test.** `KeyFile.AKeyInPlaceOfItsNameIsNotPrinted` in tests/values, and `Errors.DoNotPrintAClusterKeyNorMostOfOne` in tests/tools.
