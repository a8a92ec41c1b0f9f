// Crashes with a key and a note in its memory, after guarding the key in the way that its argument names.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096 };

static char *map(void *at, size_t length, int flags) {
    return mmap(at, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

// Letter by letter, so that no other memory and no register has it.
static void spell_backwards(volatile char *into, char last) {
    for (volatile int i = 0; i < 26; i++) into[i] = last - i;
}

int main(int count, char **words) {
    const char *way = words[count - 1];
    char *pages = map(0, 3 * PAGE, 0);
    if (strcmp(way, "setuid")) madvise(pages, 3 * PAGE, MADV_DONTDUMP);
    madvise(pages + PAGE, PAGE, MADV_DODUMP);
    char *key = pages + 2 * PAGE;
    if (!strcmp(way, "mremap"))
        key = (char *)mremap(key, PAGE, 2 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map(0, 2 * PAGE, 0)) + PAGE;
    if (!strcmp(way, "mapped-anew")) map(key, PAGE, MAP_FIXED);
    spell_backwards(key, 'z');
    spell_backwards(pages + PAGE, 'Z');
    if (!strcmp(way, "setuid") && setuid(65534)) return 1;
    if (!strcmp(way, "fork") && fork()) return wait(0) < 0;
    abort();
}
