/* `wide_heap shared|inherited`: one of a crowd of children writes pages of a large heap that it has not touched yet.
 * It answers each byte of input when it has carried that out:
 *   f, m  write a few pages, or more than a fault log holds
 *   p     make the heap read-only, and writable again
 *   x     exit, and have another child go on
 *   c     answer with the number of pages that have been written */
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 20480, FEW = 50, MANY = 6000, CROWD = 10 };

static volatile char (*const heap)[PAGE] = (void *)0x200000000;

static void serve(volatile int *next) {
    for (char order; read(0, &order, 1) == 1;) {
        int written = 0;
        for (int left = order == 'f' ? FEW : order == 'm' ? MANY : 0; left; left--) heap[++*next][0] = 1;
        if (order == 'p' && (mprotect((void *)heap, PAGES * PAGE, PROT_READ) ||
                             mprotect((void *)heap, PAGES * PAGE, PROT_READ | PROT_WRITE)))
            _exit(1);
        if (order == 'x') _exit(0);
        for (int page = 0; order == 'c' && page < PAGES; page++) written += heap[page][0];
        dprintf(1, "%d", written);
    }
    _exit(1);
}

int main(int count, char **arguments) {
    int is_shared = count > 1 && arguments[1][0] == 's', access = PROT_READ | PROT_WRITE, status;
    int flags = (is_shared ? MAP_SHARED : MAP_PRIVATE) | MAP_ANONYMOUS | MAP_FIXED;
    if (mmap((void *)heap, PAGES * PAGE, access, flags, -1, 0) != heap) return 1;
    volatile int *next = mmap(NULL, PAGE, access, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int page = 0; page < (is_shared ? 1 : PAGES); page++) heap[page][1] = 1;

    int started[2];
    char byte;
    if (pipe(started)) return 1;
    for (int child = 0; child < CROWD; child++) {
        if (fork() == 0) return write(started[1], ".", 1), pause();
        if (read(started[0], &byte, 1) != 1) return 1;
    }
    for (;;) {
        pid_t child = fork();
        if (child == 0) serve(next);
        if (waitpid(child, &status, 0) != child || status != 0) return 1;
        dprintf(1, "0");
    }
}
