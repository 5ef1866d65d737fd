// Has the loader put thread-local storage, ours and the C++ runtime's, beside each thread's stack.
//
// Otherwise a thread allocates it at first use, such as its first exception, and the C library ends
// the process if that fails. The loader tries this for any library that a TLS descriptor refers
// to. It cannot once the storage has been used, and then nothing changes.
#include <mutex>

namespace stile::python {

[[gnu::used]] thread_local const void* own_storage asm("stile_own_storage") = nullptr;

/// Never called.
[[gnu::used]] void refer_to_thread_storage() {
#if defined(__GLIBCXX__) && defined(__x86_64__)
  // Descriptors are not the default here, and not every compiler has the option for them.
  asm("leaq stile_own_storage@tlsdesc(%%rip), %%rax\n"
      "leaq _ZSt15__once_callable@tlsdesc(%%rip), %%rax"
      :
      :
      : "rax");
#elif defined(__GLIBCXX__)
  own_storage = &std::__once_callable;
#endif
}

}  // namespace stile::python
