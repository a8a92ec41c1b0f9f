/* Counts the bytes of its input in a page that has no busy neighbours, and says each count. For an `s` it first has
 * `sidt` store to that page, and for a `u` it then maps the page anew. It is shared if there is an argument. */
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **arguments) {
    volatile struct { char table[10]; long counter; } *page = (void *)0x200000000;
    int access = PROT_READ | PROT_WRITE, sharing = count > 1 && arguments[1] ? MAP_SHARED : MAP_PRIVATE;
    if (mmap((void *)page, 4096, access, sharing | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page) return 1;
    for (char order; read(0, &order, 1) == 1;) {
        if (order == 's' || order == 'u') __asm__ volatile("sidt %0" : "=m"(page->table));
        long counter = ++page->counter;
        if (order == 'u' && (mprotect((void *)page, 4096, PROT_READ) || mprotect((void *)page, 4096, access))) return 1;
        dprintf(1, "%ld", counter);
    }
}
