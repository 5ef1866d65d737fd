// A write barrier, as a collector or an incremental checkpointer has.
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

static void open_page(int number, siginfo_t* info, void* context) {
  (void)number;
  (void)context;
  char* const at = info->si_addr;
  mprotect(at - (uintptr_t)at % (uintptr_t)getpagesize(), 1, PROT_READ | PROT_WRITE);
}

int install(void) {
  const struct sigaction action = {.sa_sigaction = open_page, .sa_flags = SA_SIGINFO};
  return sigaction(SIGSEGV, &action, NULL);
}

int protect(void* memory, int size_bytes) {
  return mprotect(memory, (size_t)size_bytes, PROT_READ);
}
