#include "os/sequences.hpp"

#if defined(STILE_HAS_SEQUENCES) && defined(__x86_64__)

#include <ucontext.h>

#include <array>

// A copy counts what is left in rcx. A loop of compare-and-swap can starve beside threads that add,
// so only bitwise operations have one: x86-64 has no other way to fetch with them.
asm(R"(
  .macro stile_begin name
  .pushsection .data.rel.ro, "aw"
  .balign 32
  .globl \name
  .hidden \name
\name:
  .long 0, 0
  .quad .L\name\()_start, .L\name\()_end - .L\name\()_start, .L\name\()_abort
  .quad \name\()_code
  .balign 32
  .popsection
  .pushsection .text
  .balign 32
  .type \name\()_code, @function
\name\()_code:
  .cfi_startproc
  endbr64
  lea \name(%rip), %r9
  .endm

  .macro stile_start name
.L\name\()_start:
  cmp %r9, (%rdx)
  jne .L\name\()_abort
  .endm

  .macro stile_abort name, result
  .byte 0x0f, 0xb9, 0x3d
  .long 0x53053053
.L\name\()_abort:
  mov \result, %rax
  ret
  .cfi_endproc
  .size \name\()_code, . - \name\()_code
  .popsection
  .endm

  .macro stile_move size, load, store, register
  jmp 2f
1:
  \load (%rsi), \register
  \store \register, (%rdi)
  sub $\size, %rcx
  add $\size, %rsi
  add $\size, %rdi
2:
  cmp $\size, %rcx
  jae 1b
  .endm

  stile_begin stile_copy
  stile_start stile_copy
  cmp $1024, %rcx
  jb 3f
  rep movsb
3:
  stile_move 16, movdqu, movdqu, %xmm0
  stile_move 8, mov, mov, %rax
  stile_move 4, mov, mov, %eax
  stile_move 1, mov, mov, %al
.Lstile_copy_end:
  mov %rcx, %rax
  ret
  stile_abort stile_copy, %rcx

  stile_begin stile_stream
  stile_start stile_stream
  stile_move 16, movdqu, movntdq, %xmm0
.Lstile_stream_end:
  mov %rcx, %rax
  ret
  stile_abort stile_stream, %rcx

  .macro stile_atomic name, instruction, register, result
  stile_begin \name
  mov (%rsi), %rax
  stile_start \name
  lock \instruction \register, (%rdi)
.L\name\()_end:
  mov \result, (%rsi)
  mov $1, %eax
  ret
  stile_abort \name, $0
  .endm

  .macro stile_bitwise name, instruction, register
  stile_begin \name
  mov (%rsi), %rax
  stile_start \name
  mov %rcx, %r8
  \instruction %rax, %r8
  lock cmpxchg \register, (%rdi)
.L\name\()_end:
  jne .L\name\()_start
  mov %rax, (%rsi)
  mov $1, %eax
  ret
  stile_abort \name, $0
  .endm

  stile_atomic stile_add4, xadd, %ecx, %rcx
  stile_atomic stile_add8, xadd, %rcx, %rcx
  stile_atomic stile_swap4, xchg, %ecx, %rcx
  stile_atomic stile_swap8, xchg, %rcx, %rcx
  stile_atomic stile_compare4, cmpxchg, %ecx, %rax
  stile_atomic stile_compare8, cmpxchg, %rcx, %rax
  stile_bitwise stile_and4, and, %r8d
  stile_bitwise stile_and8, and, %r8
  stile_bitwise stile_or4, or, %r8d
  stile_bitwise stile_or8, or, %r8
  stile_bitwise stile_xor4, xor, %r8d
  stile_bitwise stile_xor8, xor, %r8
)");

namespace stile::os {

extern "C" const Sequence<AtomicCode> stile_add4, stile_add8, stile_swap4, stile_swap8,
    stile_compare4, stile_compare8, stile_and4, stile_and8, stile_or4, stile_or8, stile_xor4,
    stile_xor8;

const Sequence<AtomicCode>& atomic_sequence(AtomicOp op, bool is_wide) noexcept {
  static constexpr std::array kByOperation{
      &stile_add4, &stile_add8, &stile_swap4, &stile_swap8, &stile_compare4, &stile_compare8,
      &stile_and4, &stile_and8, &stile_or4,   &stile_or8,   &stile_xor4,     &stile_xor8};
  return *kByOperation[2 * static_cast<std::size_t>(op) + (is_wide ? 1 : 0)];
}

std::uint64_t instruction_pointer(const void* context) noexcept {
  return static_cast<std::uint64_t>(
      static_cast<const ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP]);
}

void set_instruction_pointer(void* context, std::uint64_t address) noexcept {
  static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP] = static_cast<greg_t>(address);
}

}  // namespace stile::os

#endif
