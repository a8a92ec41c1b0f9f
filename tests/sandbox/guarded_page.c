/* Answers each byte of input with the letter in a shared page. Before that, a `t` starts a thread that spins for good,
 * and a `p` makes the page read-only. */
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

static void *spin(void *nothing) {
    for (;;) __builtin_ia32_pause();
    return nothing;
}

int main(void) {
    char *page = (void *)0x200000000, order;
    if (mmap(page, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page) return 1;
    *page = 'a';
    for (pthread_t thread; read(0, &order, 1) == 1;) {
        if (order == 't' && pthread_create(&thread, NULL, spin, NULL)) return 1;
        if (order == 'p' && mprotect(page, 4096, PROT_READ)) return 1;
        if (write(1, page, 1) != 1) return 1;
    }
}
