# `stile.compat` hides Mooncake's own vLLM connector

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors, on 8b727486.

**How it showed.** vLLM before 0.13 gets its connector from Mooncake's package, by `"kv_connector_module_path": "mooncake.mooncake_connector_v1"`. Stile's folder is on `PYTHONPATH`. `ModuleNotFoundError`, every time. So does `mooncake.reshard`, whose own tests pass on Stile once it can be found. The script has a stand-in of the package's shape; Mooncake 4764cb8e showed the same.

**Cause.** The fault is Stile's. bindings/python/stile/compat/site-packages/mooncake/\_\_init\_\_.py replaces the whole package.

**Fix.** The package extends its path.

**Test.** compat_test.py.
