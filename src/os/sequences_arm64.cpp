#include "os/sequences.hpp"

#if defined(STILE_HAS_SEQUENCES) && defined(__aarch64__)

#include <sys/auxv.h>
#include <ucontext.h>

#include <array>

// A copy counts what is left in x3. An atomic has its operand in register 3, and what it expects
// and then finds in 4. A loop of exclusives can starve beside threads that add, so it is only for
// processors without LSE.
asm(R"(
  .arch_extension lse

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
  .type \name\()_code, %function
\name\()_code:
  .cfi_startproc
  hint 34 // bti c
  adrp x9, \name
  add x9, x9, :lo12:\name
  .endm

  .macro stile_start name
.L\name\()_start:
  ldr x10, [x2]
  cmp x10, x9
  b.ne .L\name\()_abort
  .endm

  .macro stile_abort name, result
  .inst 0xd428bc00
.L\name\()_abort:
  mov x0, \result
  ret
  .cfi_endproc
  .size \name\()_code, . - \name\()_code
  .popsection
  .endm

  .macro stile_move size, load, store, registers:vararg
  b 2f
1:
  \load \registers, [x1]
  \store \registers, [x0]
  sub x3, x3, \size
  add x1, x1, \size
  add x0, x0, \size
2:
  cmp x3, \size
  b.hs 1b
  .endm

  stile_begin stile_copy
  stile_start stile_copy
  stile_move 32, ldp, stp, q0, q1
  stile_move 8, ldr, str, x4
  stile_move 4, ldr, str, w4
  stile_move 1, ldrb, strb, w4
.Lstile_copy_end:
  mov x0, x3
  ret
  stile_abort stile_copy, x3

  stile_begin stile_stream
  stile_start stile_stream
  stile_move 32, ldp, stnp, q0, q1
.Lstile_stream_end:
  mov x0, x3
  ret
  stile_abort stile_stream, x3

  .macro stile_finish name
  str x4, [x1]
  mov x0, 1
  ret
  stile_abort \name, 0
  .endm

  .macro stile_lse name, instruction, first, second
  stile_begin \name
  ldr x4, [x1]
  mvn x5, x3
  stile_start \name
  \instruction \first, \second, [x0]
.L\name\()_end:
  stile_finish \name
  .endm

  .macro stile_exclusive name, r, instruction, operands:vararg
  stile_begin \name
  ldr x7, [x1]
  stile_start \name
  ldaxr \r\()4, [x0]
  .ifc \instruction, compare
  cmp \r\()4, \r\()7
  b.ne 1f
  mov \r\()5, \r\()3
  .else
  \instruction \r\()5, \operands
  .endif
  stlxr w6, \r\()5, [x0]
.L\name\()_end:
  cbnz w6, .L\name\()_start
1:
  stile_finish \name
  .endm

  .macro stile_atomics size, r
  stile_lse stile_add\size, ldaddal, \r\()3, \r\()4
  stile_lse stile_swap\size, swpal, \r\()3, \r\()4
  stile_lse stile_compare\size, casal, \r\()4, \r\()3
  stile_lse stile_and\size, ldclral, \r\()5, \r\()4
  stile_lse stile_or\size, ldsetal, \r\()3, \r\()4
  stile_lse stile_xor\size, ldeoral, \r\()3, \r\()4
  stile_exclusive stile_exclusive_add\size, \r, add, \r\()4, \r\()3
  stile_exclusive stile_exclusive_swap\size, \r, mov, \r\()3
  stile_exclusive stile_exclusive_compare\size, \r, compare
  stile_exclusive stile_exclusive_and\size, \r, and, \r\()4, \r\()3
  stile_exclusive stile_exclusive_or\size, \r, orr, \r\()4, \r\()3
  stile_exclusive stile_exclusive_xor\size, \r, eor, \r\()4, \r\()3
  .endm

  stile_atomics 4, w
  stile_atomics 8, x
)");

namespace stile::os {

extern "C" const Sequence<AtomicCode> stile_add4, stile_add8, stile_swap4, stile_swap8,
    stile_compare4, stile_compare8, stile_and4, stile_and8, stile_or4, stile_or8, stile_xor4,
    stile_xor8;
extern "C" const Sequence<AtomicCode> stile_exclusive_add4, stile_exclusive_add8,
    stile_exclusive_swap4, stile_exclusive_swap8, stile_exclusive_compare4,
    stile_exclusive_compare8, stile_exclusive_and4, stile_exclusive_and8, stile_exclusive_or4,
    stile_exclusive_or8, stile_exclusive_xor4, stile_exclusive_xor8;

const Sequence<AtomicCode>& atomic_sequence(AtomicOp op, bool is_wide) noexcept {
  static constexpr std::array kLse{&stile_add4,     &stile_add8,     &stile_swap4, &stile_swap8,
                                   &stile_compare4, &stile_compare8, &stile_and4,  &stile_and8,
                                   &stile_or4,      &stile_or8,      &stile_xor4,  &stile_xor8};
  static constexpr std::array kExclusive{
      &stile_exclusive_add4,  &stile_exclusive_add8,     &stile_exclusive_swap4,
      &stile_exclusive_swap8, &stile_exclusive_compare4, &stile_exclusive_compare8,
      &stile_exclusive_and4,  &stile_exclusive_and8,     &stile_exclusive_or4,
      &stile_exclusive_or8,   &stile_exclusive_xor4,     &stile_exclusive_xor8};
  const auto& by_operation = (::getauxval(AT_HWCAP) & HWCAP_ATOMICS) != 0 ? kLse : kExclusive;
  return *by_operation[2 * static_cast<std::size_t>(op) + (is_wide ? 1 : 0)];
}

std::uint64_t instruction_pointer(const void* context) noexcept {
  return static_cast<const ucontext_t*>(context)->uc_mcontext.pc;
}

void set_instruction_pointer(void* context, std::uint64_t address) noexcept {
  static_cast<ucontext_t*>(context)->uc_mcontext.pc = address;
}

}  // namespace stile::os

#endif
