/* Has a counter in each of 512 pages, which are shared if there is an argument. Each byte of input raises the next
 * counter, whose new value is the answer. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGES = 512, PAGE = 4096 };

int main(int count, char **arguments) {
    volatile long(*pages)[PAGE / sizeof(long)] = (void *)0x200000000;
    int flags = (count > 1 && arguments[1] ? MAP_SHARED : MAP_PRIVATE) | MAP_ANONYMOUS | MAP_FIXED;
    if (mmap((void *)pages, PAGES * PAGE, PROT_READ | PROT_WRITE, flags, -1, 0) != pages) return 1;
    char byte;
    for (int next = 0; read(0, &byte, 1) == 1; next = (next + 1) % PAGES) dprintf(1, "%ld", ++pages[next][0]);
}
