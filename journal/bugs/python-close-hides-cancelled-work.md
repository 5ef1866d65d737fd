# Work that Node.close() had cancelled was never reported if its endpoint was closed afterwards

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A program that held its last `Operation` closed the node and then the endpoint. The put never landed, and
nothing was raised or logged.

**Cause.** `Endpoint.close()` kept quiet about every cancellation, as if it had caused it.

**Fix.** It keeps quiet only if nothing had been lost before it.

**Test.** `test_closing_an_endpoint_reports_what_its_node_has_cancelled` in bindings/python/tests/unfinished_work_test.py, which
fails without the fix.
