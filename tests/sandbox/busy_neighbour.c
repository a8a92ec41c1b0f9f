/* Answers each byte of input with the letter in a private page that it never writes, or with `-` while that is empty.
 * Before that, a `w` writes many pages near it. */
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 64 };

int main(void) {
    volatile char *pages = (void *)0x200000000;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    if (mmap((void *)pages, PAGES * PAGE, PROT_READ | PROT_WRITE, flags, -1, 0) != pages) return 1;
    for (char order; read(0, &order, 1) == 1;) {
        for (int page = 2; order == 'w' && page < PAGES; page++) pages[page * PAGE]++;
        char letter = *pages ? *pages : '-';
        if (write(1, &letter, 1) != 1) return 1;
    }
}
