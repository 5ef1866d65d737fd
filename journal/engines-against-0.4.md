# The engines against 0.4

**Problem.** The manual claimed vLLM at up to eight ranks, and eleven releases of LMCache. Those runs predated page lists and movers, and the plugin for NIXL had not been compiled since.

**Method.** Each client ran unedited over commit ea3e00eb, with a key, in network namespaces with no route out, on four busy cores. LMCache and checkpoint-engine used the wheel, installed by pip for Python 3.12. Each case ran once. None failed because of Stile, so no code changed. `./dev vllm`'s scenes passed again at all four sizes on 3669efd3 and on b97c810d.

| Client | Run | Result |
|---|---|---|
| vLLM 0.10.2 | `./dev vllm`: 42 tests of the plugin, and ten scenes at each of 1, 2, 8 and 2:8 | All pass |
| The same | Eight clients for 60 s on a small cache, with lane faults, outages and pauses | 112 answers, none wrong; 47 more were aborted on purpose |
| The same, with Mooncake's connector | Two ranks for 60 s under those faults; an abort under a write | 125 answers, none wrong; right tokens |
| LMCache 0.5.9, 0.6.0 and 70319cd, by both APIs | Three servers for 45 s, with lane faults, outages, pauses and a kill, in seven runs | No wrong chunk in 4,378. Given forged caches, the checker reported 163 |
| The same | A read, or a write, of 100 chunks outlasts its 30 s | No wrong chunk in the 12 cases |
| LMCache 0.4.7 and 0.5.0 to 0.5.6, both PD backends | Two prefills hand 24 prompts with shared prefixes to one decode, while lanes fail. An outage fails one more | No wrong chunk. In 15 of the 16 cases every prompt was whole, and all 64 slots came back |
| The same, P2P backend | 72 chunks are got and 72 moved, while lanes fail. An outage fails one more get | All right, at each release |
| LMCache 70319cd, by both APIs | Its transfer benchmark with `--verify` | Reads and writes verify |
| Ray 2.54 | `./dev ray` | Passes |
| checkpoint-engine 0ac6072 | `P2PStore` registers 256 tensors, a peer reads them, and it unregisters them, ten times | 10 GiB right |
| NIXL 4d7fb52, over `stile.nixl` | Its three test files on memory, and three examples | 94 pass, 17 skip and [39 fail](../docs/internals/nixl-api.md#nixls-own-tests), as before. The examples pass |
| NIXL 4d7fb52 itself, with the plugin | tests/nixl/run.py; those three files with `--backend STILE` | Six scenes pass. 120 tests pass and 29 skip. One fails, since it expects a cancelled transfer to finish |

The sixteenth case is the asynchronous backend of 0.4.7. It gives a shared chunk only to its first reader, so 12 prompts were short, and 12 slots stayed taken. In a shorter scene with no faults, it lost as many with the guards as without.

Ray, checkpoint-engine and NIXL's tests keep all their processes in one namespace, where [the same-host mover](../docs/same-host.md) may carry the payload past the faults. So over `stile.nixl` and `stile.mooncake` each ran again with `STILE_MOVERS=0`, with the same result.

**Two of NIXL's tests were left failing on purpose.** They want `get_reg_descs` and `get_xfer_descs` to give `None` for a list of the other kind. Release 0.3.0 converts such a list, so a program may rely on that.

**Left out.** Anything on a GPU. Later vLLMs, SGLang and Dynamo, which could not be had. LMCache inside an engine, and LMCache's own P2P controller. Any engine over the plugin.
