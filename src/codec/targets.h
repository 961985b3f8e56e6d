// The instruction sets that Highway compiles the kernels for. It comes before Highway's own headers.
//
// Only those headers are used, and kernels.cc chooses the instruction set. Loading Highway's library would cost every
// process a timing loop of 3 ms.
#pragma once

#if !defined(__x86_64__) && !defined(__i386__)
#define HWY_COMPILE_ONLY_STATIC  // elsewhere the compiler's own target is used, which on Arm has NEON
#endif
// The kernels need vectors whose size is known at compile time, so Arm processors with SVE use NEON. SSE has neither a
// shift for each lane nor a fused multiply-add, so it would gain little on emulated vectors.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV | HWY_SSSE3 | HWY_SSE4)
// Under GCC before 12.3 Highway would emulate a single lane, which is less than a group. The tests compare the wider
// emulation with every other set.
#define HWY_BROKEN_EMU128 0
// The kernels use none of these extensions, so the choice need not look for them.
#define HWY_DISABLE_PCLMUL_AES
#define HWY_DISABLE_F16C
#define HWY_IS_DEBUG_BUILD 0  // its assertions call the library
