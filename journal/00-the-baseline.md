# The baseline

Commit **82e26e1**, tagged `baseline`, is the first on which the tests and the demo were seen to pass with
everything in place: epochs, the selective flush, the endpoint's queue, lane generations, the agent and the
benchmarks. It does not send ahead, and takes 100 ms to give up on a silent lane.

`stile-bench pair` on a quiet 32-core AMD EPYC VM; the median of five runs, and the worst:

| | per second | p50, µs | p99, µs | CPU, ms |
|---|---|---|---|---|
| handoff, depth 8 | 1,669 (1,605) | 4,833 | 5,898 | 2.20 |
| ...with one I/O thread | 1,056 (864) | 7,471 | 10,387 | 1.54 |
| ...depth 64, at a 2 ms round trip | 294 (278) | 214,434 | 230,162 | 2.04 |
| handoff, depth 1 | 1,308 (1,168) | 748 | 1,065 | 2.23 |
| small, depth 256 | 1.34 M (1.15 M) | 157 | 282 | 0.0056 |
| fetch-add | 29,772 (25,418) | 30.2 | 92.2 | 0.222 |

[docs/performance.md](older-figures/performance.md) has what became of them.
