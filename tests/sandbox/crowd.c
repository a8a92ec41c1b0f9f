/* More children than get host processes at once, which run in no order. Each must find its own memory as it left it,
 * and the heap that they share must have every write. The parent changes its memory between forks.
 *
 *     crowd SEED STEPS     with no steps, it says when all have started, and waits for its input to end */
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "progress.h"

enum { WORDS = 512, PAGES = 24, CHILDREN = 400, PLOTS = 3 };

#define MUST(condition) ((condition) ? (void)0 : (dprintf(2, "line %d: %s\n", __LINE__, #condition), _exit(1)))

typedef volatile uint64_t (*Pages)[WORDS];
static uint64_t in_data[PAGES][WORDS];
static Pages plots[PLOTS], shared;
static int orders[CHILDREN], answers[2];

static uint64_t sum(void) {
    uint64_t all = 0;
    for (int page = 0; page < PLOTS * PAGES; page++) all = all * 31 + plots[page / PAGES][page % PAGES][0];
    return all;
}

static void scribble(void) {
    for (int count = rand() % 4; count > 0; count--) plots[rand() % PLOTS][rand() % PAGES][0] = rand();
}

/* The parent keeps the sums, so that a lost write can't take its witness along. */
static void live(int number, int from) {
    char order;
    for (srand(number); read(from, &order, 1) == 1 && order; ) {
        uint64_t seen[3] = {sum(), ++shared[number][0]};
        scribble();
        seen[2] = sum();
        MUST(write(answers[1], seen, sizeof seen) == sizeof seen);
    }
    _exit(0);
}

static uint64_t sums[CHILDREN], visits[CHILDREN];

static void visit(int child) {
    uint64_t seen[3];
    MUST(write(orders[child], "!", 1) == 1 && read(answers[0], seen, sizeof seen) == sizeof seen);
    MUST(seen[0] == sums[child] && seen[1] == ++visits[child]);
    sums[child] = seen[2];
}

int main(int count, char **arguments) {
    uint64_t on_stack[PAGES][WORDS] = {0};
    int access = PROT_READ | PROT_WRITE, ends[2], status;
    plots[0] = in_data, plots[1] = on_stack, plots[2] = mmap(NULL, sizeof in_data, access, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    shared = mmap(NULL, CHILDREN * sizeof *shared, access, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(count == 3 && plots[2] != MAP_FAILED && shared != MAP_FAILED && !pipe(answers));
    int steps = atoi(arguments[2]), children = steps ? CHILDREN / 2 : CHILDREN;
    srand(atoi(arguments[1]));
    for (int child = 0; child < children; child++) {
        scribble();
        sums[child] = sum();
        MUST(!pipe(ends));
        pid_t pid = fork();
        MUST(pid >= 0);
        if (pid == 0) live(child, ends[0]);
        close(ends[0]), orders[child] = ends[1];
        visit(child);
    }
    for (int step = 0; step < steps; step++) scribble(), visit(rand() % children), report_progress(step, steps);
    if (!steps) MUST(write(1, "started\n", 8) == 8 && read(0, ends, 1) == 0);
    for (int child = 0; child < children; child++) MUST(write(orders[child], "", 1) == 1);
    for (int child = 0; child < children; child++) MUST(wait(&status) > 0 && status == 0);
}
