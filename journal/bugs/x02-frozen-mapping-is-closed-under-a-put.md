# After `gc.freeze()`, a mapping could be closed under a put of its tensor

**Status:** fixed in part. A mapping that is both made and frozen before `import stile` is still not found.

**Found by** an independent model that tested the Python package.

**How it showed.** The put delivered the next mapping's bytes.

**Cause.** The search of the heap does not see frozen objects.

**Fix.** [Each mapping is noted as it is made](threads-make-the-mapping-guard-miss.md).

**Test.** `test_a_new_mapping_is_found_whatever_else_has_changed` in bindings/python/tests/borrowing_test.py.
