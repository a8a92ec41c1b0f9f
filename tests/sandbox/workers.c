/* Workers read a table that is "shared", or "inherited" from a parent that has since rewritten its own.
   Then they write to it, and then check it. With a second argument it stays after the reading. Else each step awaits a letter. */
#include <assert.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, WORKERS = 24 };

static volatile char (*table)[PAGE];
static long pages, stride;
static int is_shared;

static void work(int worker, int step) {
    for (long page = 0; page < pages; page += stride) {
        assert(table[page][0] == (char)(page | 1));
        if (step == 1 && page / stride % WORKERS == worker) table[page][1] = 1 + worker;
        int writer = page / stride % WORKERS;
        if (step == 2) assert(table[page][1] == (is_shared || writer == worker ? 1 + writer : 0));
    }
}

int main(int count, char **words) {
    is_shared = !strcmp(words[1], "shared");
    pages = (is_shared ? 256 : 16) << 8, stride = is_shared ? 4096 : 1;
    table = mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (is_shared ? MAP_SHARED : MAP_PRIVATE), -1, 0);
    for (long page = 0; page < pages; page += is_shared ? 512 : 1) table[page][0] = page | 1;
    int orders[WORKERS][2], done[WORKERS][2];
    char step, letter;
    for (int worker = 0; worker < WORKERS; worker++) {
        assert(!pipe(orders[worker]) && !pipe(done[worker]));
        if (!fork()) {
            while (read(orders[worker][0], &step, 1) == 1) work(worker, step), assert(write(done[worker][1], "", 1) == 1);
            _exit(0);
        }
        close(done[worker][1]);
    }
    for (long page = 0; page < pages && !is_shared; page += 2) table[page][0] = 0;
    /* This has the image take those writes in. */
    if (!fork()) _exit(0);
    for (step = 0; step < 3; step++) {
        for (int worker = 0; worker < WORKERS; worker++)
            assert(write(orders[worker][1], &step, 1) == 1 && read(done[worker][0], &letter, 1) == 1);
        assert(write(1, ".", 1) == 1);
        while (count > 2) pause();
        assert(read(0, &letter, 1) == 1);
    }
}
