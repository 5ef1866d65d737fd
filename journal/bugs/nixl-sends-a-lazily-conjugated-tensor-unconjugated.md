# `stile.nixl` sent a lazily conjugated tensor's bytes as its values

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A peer read `x.conj()`, and got `x`. A `quint4x2` tensor was registered at twice the size of its storage.

**Cause.** NIXL's descriptors made none of the checks that the rest of the package makes of a tensor.

**Fix.** Both call one function.

**Test.** bindings/python/tests/tensors/descriptors_test.py, which `./dev torch` runs.
