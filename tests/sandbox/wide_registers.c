/* Some processors take an AVX part that is all zeros for unused, but only until the host next switches threads. */
#include "check.h"

#include <time.h>

#define EACH(instruction) ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15\n" instruction "\n.endr\n"

TEST(survive_patched_calls) {
    static long given[16][8], found[16][8];
    if (!__builtin_cpu_supports("avx512f")) return;
    for (long round = 1, end = time(NULL) + 3; round % 64 || time(NULL) < end; round++) {
        for (int vector = 0; vector < 16; vector++)
            for (int word = 0; word < 8; word++) given[vector][word] = round % 2 && (word == 2 || word == 3) ? 0 : round;
        __asm__ volatile(EACH("vmovdqu64 \\n * 64(%0), %%zmm\\n")
                         "mov $4, %%edx; 2: mov $100000, %%ecx; 1: dec %%ecx; jnz 1b\n"
                         "mov %2, %%eax; syscall; .byte 0x90, 0x90, 0x40, 0x90; dec %%edx; jnz 2b\n"
                         EACH("vmovdqu64 %%zmm\\n, \\n * 64(%1)") "vzeroupper"
                         : : "r"(given), "r"(found), "i"(SYS_getpid) : "rax", "rcx", "rdx", "r11", "memory");
        CHECK(!memcmp(given, found, sizeof given));
    }
}
