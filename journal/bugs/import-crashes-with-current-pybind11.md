# Built with pybind11 3, the package crashed at import

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** SIGSEGV at `import stile`.

**Cause.** The wrapper round pybind11's dispatcher had three arguments, and the dispatcher now has four.

**Fix.** There is a wrapper for each calling convention, chosen by `ml_flags`.

**Test.** Any test of a build with pybind11 3. CI builds with Debian's 2.10, so it does not show this.
