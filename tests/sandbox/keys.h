/* For programs that mean to write to the kernel's heap. */
#include <setjmp.h>
#include <signal.h>

static sigjmp_buf faulted;
static void jump_back(int number) { siglongjmp(faulted, number); }

/* Where the machine has protection keys, one of them is on the kernel's heap. */
static inline void take_every_key(void) {
    if (sigsetjmp(faulted, 1) == 0) {
        signal(SIGILL, jump_back);
        __asm__ volatile("wrpkru" : : "a"(0), "c"(0), "d"(0) : "memory");
    }
    signal(SIGILL, SIG_DFL);
}
