# Revoking NULL gave `STILE_OK`

**Status:** fixed.

**Found by** an independent model that tested the C interface.

**How it showed.** By reading: `stile_grant_revoke(NULL)` and `stile_region_revoke(NULL)` said that memory was free,
although stile.h promises `STILE_INVALID_ARGUMENT`.

**Cause.** They checked for NULL by themselves, as functions with no status do.

**Fix.** They use the common guard.

**Test.** tests/c/grant_test.c and tests/c/misuse_test.c.
