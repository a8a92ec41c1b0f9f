// Bits of registers that few programs set, and that last as all others do.
#include "sleepers.h"

#include <cpuid.h>
#include <sched.h>

static unsigned mxcsr(void) {
    unsigned value;
    __asm__ volatile("stmxcsr %0" : "=m"(value));
    return value;
}

static long give_mxcsr(void) { return mxcsr(); }

TEST(mxcsr_keeps_every_mode_that_cpuid_offers) {
    enum { MISALIGNED_SSE = 1 << 7, MISALIGNED_MODE = 1 << 17, FLUSH_TO_ZERO = 1 << 15 };
    unsigned unused, features;
    __cpuid(0x80000001, unused, unused, features, unused);
    unsigned wanted = mxcsr() | FLUSH_TO_ZERO | (features & MISALIGNED_SSE ? MISALIGNED_MODE : 0);
    __asm__ volatile("ldmxcsr %0" : : "m"(wanted));
    sched_yield();
    CHECK_EQ(mxcsr(), wanted);
    catch_signal(SIGUSR1, 0), raise(SIGUSR1);
    CHECK_EQ(mxcsr(), wanted);
    CHECK_EQ(result_of(start_call(give_mxcsr)), wanted);
    reap(IN_CHILD(CHECK_EQ(mxcsr(), wanted)));
}

#define READ_FLAGS BY_WORD_SIZE(__builtin_ia32_readeflags_u64, __builtin_ia32_readeflags_u32)
#define WRITE_FLAGS BY_WORD_SIZE(__builtin_ia32_writeeflags_u64, __builtin_ia32_writeeflags_u32)

TEST(the_id_flag_lasts_through_page_faults) {
    enum { ID = 1 << 21, SIZE = 32 << 20 };
    volatile char *pages = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    WRITE_FLAGS(READ_FLAGS() | ID);
    for (long at = 0; at < SIZE; at += 4096) {
        pages[at] = 1;
        CHECK(READ_FLAGS() & ID);
    }
}
