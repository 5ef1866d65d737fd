# Every stage of a vLLM pipeline would read the first stage's layers

**Status:** fixed, by refusing pipelines.

**Found by** an independent model that read the guards.

**How it showed.** From reading 0.10.2's NIXL connector. It was not run, as the stages must be on different hosts: on one they ask for the same port.

**Cause.** A rank finds its peer by the scheduler's host and its tensor-parallel rank, and numbers its layers from 0. The sizes of blocks agree, so nothing notices. Equal pipeline sizes would not help.

**Fix.** A guarded connector refuses `pipeline_parallel_size` above 1.

**Test.** `test_a_pipeline_is_refused` in tests/vllm/scheduler_test.py.
