# Strided rows given as tuples are silently cut to three columns, so a READ brings the wrong page

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** `prep_xfer_dlist` gets (address, size, device, stride, count) rows as a list of tuples. NIXL refuses that. The control gives them as an array. No error. Each row becomes one descriptor, so a READ of index 1 is DONE with page 100's bytes. 4 of 4 runs.

**Cause.** bindings/python/stile/nixl/_agent.py:175 sees strides only by `.shape`. bindings/python/core/integers.cpp:67 refuses short rows, but not long ones.

**Fix.** Rows of more than four values are refused.

**Test.** `test_strided_rows_as_tuples_are_refused` in bindings/python/tests/nixl_answers_test.py.
