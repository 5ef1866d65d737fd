# The installed documents linked to files that were not installed

**Status:** fixed.

**Found by** a review of the package.

**How it showed.** In `/usr/share/doc/stile`, some 200 links led nowhere, among them every explanation of a known issue.

**Cause.** They point into `journal/`, `tests/` and the code, and only `docs/` and the examples were installed.

**Fix.** The journal is installed too. In the installed copies, a link to code is replaced by its path (packaging/documents.cmake).

**Test.** tests/install/package.sh follows every link in the package's documents, and fails without the fix.
