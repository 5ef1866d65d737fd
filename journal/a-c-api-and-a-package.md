# A C API and a package

**Problem.** Programs outside this tree need a library that they can install, and other languages need C.

## What the library exports

| Option | Why not, or why |
|---|---|
| Hidden visibility, and a macro on each public class | A macro in every header. The standard library's templates stay visible all the same |
| A version script with C++ names, `stile::[A-Z]*` | It also matches any template whose *return type* is one of ours |
| **A version script with mangled names** | Chosen. The public API is what lies in `stile` itself, and inner layers have namespaces, so four patterns cover every class |

Free functions are listed by name. A test compares the exports with what the layers define and the C headers
declare, so one that is forgotten is found. The command, the Python module and the provider link the layers
statically, so they work from wherever they are put.

## The shape of the C API

- **Messages** are in a thread's own array, not in an error object. Nothing has to be freed after `try_again`,
  and there is room to say that memory has run out.
- **Enumerations are `int`s.** A C caller can pass 256, which in a C++ enumeration is undefined, and which
  narrowed to our one byte is 0. Each is checked before it is converted.
- **No tag is `UINT64_MAX`, not 0.** Callers number their operations from 0, and would wait for ever for the first.
- **Addresses are text**, which is how they travel anyway. Only `connect` parses one, never an operation.
- **A batch is copied** into `Put`s, for one allocation. The layouts happen to match, but `std::span`'s is not promised.

**Wrong guess:** that catching `bad_alloc` was enough. The layers beneath had never been asked to go on after
one, and [did not](bugs-found.md). Closing an endpoint still allocates, and still ends the process if it cannot:
to return would let the caller free buffers that are in use.

## The package

It is one `.deb`, since CPack makes no more than that well. `lintian` would have the library, its headers and
the command in three, and wants a manual page, a changelog and a copyright file, for which there is no licence yet.

The unit runs the agent as a fixed user. `DynamicUser=` would confine it in one line, but local programs have to be
the region's owner to map it. The agent prints its handle, a secret, on standard output, so the unit discards that.
`systemd-analyze security` rates the unit 1.6, on a scale where 10 is no protection.
