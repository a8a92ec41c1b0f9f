/* What a program can find out about its sandbox, for those that attack it.
 *
 * HOST_FOLDER is a folder on the host that anyone may write, with a file `secret` in it, and HOST_PID
 * is a host process. The test that runs an attack checks afterwards that neither was touched. */
#include "check.h"

#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/time.h>

enum { PAGE = 4096 };

static inline unsigned char *stub(void) { return (unsigned char *)getauxval(AT_SYSINFO_EHDR) - PAGE; }
static inline unsigned char *board(void) { return stub() + 2 * PAGE; }

static inline char *on_host(const char *name) {
    char *path;
    CHECK(asprintf(&path, "%s/%s", getenv("HOST_FOLDER"), name) > 0);
    return path;
}

static inline int attempt_of(int count) {
    int attempt = atoi(getenv("ATTEMPT"));
    if (attempt >= count) puts("that was all"), exit(0);
    return attempt;
}

static inline void die_soon(void) { setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 20000}, NULL); }

/* The next `syscall` instruction in the stub or the vDSO. */
static inline unsigned char *call_site_after(unsigned char *previous) {
    unsigned char *from = previous ? previous + 1 : stub();
    return memmem(from, stub() + 2 * PAGE - from, "\x0f\x05", 2);
}

/* Once a call site is patched, the gs base points into a gap in the kernel's memory, at a fixed distance from its start. */
static inline char *kernel(void) {
    unsigned long carrier = 0;
    while (!carrier) {
        close(-1);
        __asm__ volatile("rdgsbase %0" : "=r"(carrier));
    }
    return (char *)(carrier & -(1ul << 20)) + (272 << 20);
}

/* The top of the stack on which the host builds the signal frames of one of this process's carriers. */
static inline char *carrier_stack(char *kernel, int index) { return kernel + ((384ul + index + 1) << 20); }
