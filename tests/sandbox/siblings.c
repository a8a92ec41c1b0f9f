/* One child after another, each of which may get the host process of the last. The parent changes its memory map
 * between them, and each must see that and nothing of its elders' doing.
 *
 *     siblings SEED STEPS */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "progress.h"

enum { PAGE = 4096, WORDS = PAGE / 8, PLOTS = 12, PAGES = 8, ANY_ACCESS = PROT_READ | PROT_WRITE };

#define MUST(condition) ((condition) ? (void)0 : (dprintf(2, "line %d: %s\n", __LINE__, #condition), _exit(1)))

static struct plot {
    volatile uint64_t (*pages)[WORDS];
    uint64_t model[PAGES];
    int access;
} plots[PLOTS];
static int file, probe[2];

static void scribble(struct plot *plot) {
    for (int page = 0; page < PAGES; page++)
        if (plot->access == ANY_ACCESS && rand() % 3 == 0) plot->pages[page][0] = plot->model[page] = rand();
}

static void change(struct plot *plot) {
    void *start = (void *)plot->pages;
    int access = (int[]){PROT_NONE, PROT_READ, ANY_ACCESS, ANY_ACCESS}[rand() % 4], offset = rand() % 4 * PAGE;
    switch (rand() % 4) {
    case 0:
        MUST(mmap(start, PAGES * PAGE, access, MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS, -1, 0) == start);
        for (int page = 0; page < PAGES; page++) plot->model[page] = 0;
        break;
    case 1:
        MUST(mmap(start, PAGES * PAGE, access, MAP_PRIVATE | MAP_FIXED, file, offset) == start);
        for (int page = 0; page < PAGES; page++) MUST(pread(file, &plot->model[page], 8, offset + page * PAGE) == 8);
        break;
    default:
        MUST(!mprotect(start, PAGES * PAGE, access));
    }
    plot->access = access;
    scribble(plot);
}

static void check(void) {
    for (struct plot *plot = plots; plot < plots + PLOTS; plot++) {
        uint64_t word = 0;
        if (plot->access == PROT_NONE) MUST(write(probe[1], (void *)plot->pages, 8) == -1);
        else for (int page = 0; page < PAGES; page++) MUST(plot->pages[page][0] == plot->model[page]);
        if (plot->access != ANY_ACCESS) MUST(pread(file, (void *)plot->pages, sizeof word, 0) == -1);
    }
}

static void in_child(void (*work)(void)) {
    int status;
    pid_t child = fork();
    if (child == 0) work(), _exit(0);
    MUST(waitpid(child, &status, 0) == child && status == 0);
}

/* A child of its own sees only those of its writes that were noticed. */
static void live(void) {
    check();
    for (int plot = 0; plot < PLOTS; plot++) scribble(&plots[plot]);
    if (rand() % 4 == 0) change(&plots[rand() % PLOTS]);
    if (rand() % 2 == 0) in_child(check);
    check();
}

int main(int count, char **arguments) {
    char *all = mmap(NULL, PLOTS * PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MUST(count == 3 && all != MAP_FAILED && !pipe(probe) && (file = open("/bin/sh", O_RDONLY)) >= 0);
    srand(atoi(arguments[1]));
    for (int plot = 0; plot < PLOTS; plot++) plots[plot].pages = (void *)(all + plot * PAGES * PAGE);
    for (int step = atoi(arguments[2]); step > 0; step--) {
        change(&plots[rand() % PLOTS]);
        scribble(&plots[rand() % PLOTS]);
        in_child(live);
        report_progress(step, atoi(arguments[2]));
    }
    check();
}
