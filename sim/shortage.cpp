#include "sim/shortage.hpp"

namespace stile::sim {
namespace {

thread_local constinit Shortage* current = nullptr;

}  // namespace

Shortage::Scope::Scope(Shortage* shortage) : outer_(std::exchange(current, shortage)) {}

Shortage::Scope::~Scope() {
  current = outer_;
}

void Shortage::on_allocation() {
  if (current == nullptr) return;
  ++current->allocations_;
  if (current->strikes()) throw std::bad_alloc();
}

}  // namespace stile::sim

// The linker sends operator new through here.
void* real_new(std::size_t bytes) asm("__real__Znwm");
void* real_new_array(std::size_t bytes) asm("__real__Znam");
void* simulated_new(std::size_t bytes) asm("__wrap__Znwm");
void* simulated_new_array(std::size_t bytes) asm("__wrap__Znam");

void* simulated_new(std::size_t bytes) {
  stile::sim::Shortage::on_allocation();
  return real_new(bytes);
}

void* simulated_new_array(std::size_t bytes) {
  stile::sim::Shortage::on_allocation();
  return real_new_array(bytes);
}
