# A registry went on trusting an authority that had been taken out of its `ca_file`

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** The file was replaced while a registry was open. New connections still believed a server of the old authority, and refused one of the new.

**Cause.** libcurl keeps the authorities that it has read for a day, and resumes TLS sessions without checking a certificate.

**Fix.** Both are switched off. Connections that are already up stay so.

**Cost.** Each new connection reads the file, and makes a whole handshake.

**Test.** `test_an_authority_that_has_been_replaced_is_not_trusted_on_a_new_connection` in bindings/python/tests/tls_test.py, which fails without the fix.
