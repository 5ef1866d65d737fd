# Certificates that were named by relative paths were lost after `chdir`

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** Nothing showed until etcd restarted. Then every renewal failed, and the name was gone for
good.

**Cause.** libcurl reads the files for each new connection, by the paths as they were given.

**Fix.** `Registry::open` makes them absolute, and leaves links as they are.

**Test.** `RegistryOverTls.RelativePathsOutlastAChangeOfDirectory` in tests/registry, which fails without the
fix.
