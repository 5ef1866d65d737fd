// The linker sends operator new through here. Replacing it would clash with the sanitizers'.
#include "failing_new.h"

#include <new>
#include <utility>

namespace {

thread_local int successes_left = -1;
thread_local bool failed = false;

void count_allocation() {
  if (successes_left < 0 || successes_left-- > 0) return;
  failed = true;
  throw std::bad_alloc();
}

}  // namespace

void fail_allocation_after(int count) {
  successes_left = count;
}

bool allocation_failed() {
  successes_left = -1;
  return std::exchange(failed, false);
}

void* real_new(size_t bytes) asm("__real__Znwm");
void* real_new_array(size_t bytes) asm("__real__Znam");
void* wrapped_new(size_t bytes) asm("__wrap__Znwm");
void* wrapped_new_array(size_t bytes) asm("__wrap__Znam");

void* wrapped_new(size_t bytes) {
  count_allocation();
  return real_new(bytes);
}

void* wrapped_new_array(size_t bytes) {
  count_allocation();
  return real_new_array(bytes);
}
