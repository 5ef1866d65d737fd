# A child's exit handler lost its work

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** A notification never came.

**Cause.** Python 3.13 clears inherited handlers.

**Fix.** A process's first node registers them again.

**Test.** In confirmed_work_test.py. It imitates 3.13.
