# With CUDA IPC, a pause was taken for a hung GPU

**Status:** fixed, on the stand-in.

**Found by** an independent model that tested payload by reference and weights, on ea3e00eb.

**How it showed.** A sender was stopped for 2.5 s while its mover was closing. Sound puts gave `device_failed`.

**Cause.** That mover counted its two seconds by the clock. The verbs mover had its own count, which left pauses out.

**Fix.** Both use one `CloseWatch`, in which no gap between two looks counts for over 0.1 s. It costs nothing.

**Test.** `APauseIsNotTakenForAHungDevice` in tests/cuda_ipc.
