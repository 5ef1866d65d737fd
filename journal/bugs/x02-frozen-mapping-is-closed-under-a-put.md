# After `gc.freeze()`, a mapping could be closed under a put of its tensor

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** The put delivered the next mapping's bytes.

**Cause.** The search of the heap does not see frozen objects.

**Fix.** [Each mapping is noted as it is made](threads-make-the-mapping-guard-miss.md). If the heap is frozen already
at `import stile`, the one search follows references from the modules, the running frames and the objects that are not
frozen. To unfreeze for it was rejected, since freezing again would keep younger cycles for ever.

**Test.** `test_a_new_mapping_is_found_whatever_else_has_changed` and
`test_a_mapping_is_found_that_was_frozen_before_the_import` in bindings/python/tests/borrowing_test.py.
