/* Children write all over a large shared heap, of which each has closed or protected a part for itself. Each page
 * holds a count, and a private copy in the parent says what that must be.
 *
 *     shared_heap SEED STEPS */
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "progress.h"

enum { PAGE = 4096, PAGES = 18000, STRIDE = 16, TOUCHES = 300 };

#define MUST(condition) ((condition) ? (void)0 : (dprintf(2, "line %d: %s\n", __LINE__, #condition), _exit(1)))

static volatile uint64_t (*heap)[PAGE / 8];
static uint64_t counts[PAGES];

static int any_page(unsigned *seed) {
    return rand_r(seed) % (PAGES / STRIDE) * STRIDE;
}

/* The parent takes the same steps, in its copy alone. */
static void wander(unsigned seed, int is_child) {
    int first = rand_r(&seed) % PAGES, end = first + 1 + rand_r(&seed) % 1500, closes = rand_r(&seed) % 2;
    int moment = rand_r(&seed) % TOUCHES;
    end = end < PAGES ? end : PAGES;
    for (int touch = 0; touch < TOUCHES; touch++) {
        int page = any_page(&seed), is_out = touch >= moment && first <= page && page < end;
        if (is_child && touch == moment) {
            size_t length = (size_t)(end - first) * PAGE;
            MUST(!(closes ? munmap((void *)heap[first], length) : mprotect((void *)heap[first], length, PROT_READ)));
        }
        if (is_child && !(is_out && closes)) MUST(heap[page][0] == counts[page]);
        if (is_out) continue;
        counts[page]++;
        if (is_child) heap[page][0]++;
    }
}

int main(int count, char **arguments) {
    heap = mmap(NULL, (size_t)PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(count == 3 && heap != MAP_FAILED);
    srand(atoi(arguments[1]));
    for (int page = 0; page < PAGES; page += STRIDE) heap[page][0] = counts[page] = 1000000ul * (page + 1);
    for (int step = atoi(arguments[2]), status; step > 0; step--) {
        unsigned seed = rand();
        pid_t child = fork();
        if (child == 0) wander(seed, 1), _exit(0);
        MUST(waitpid(child, &status, 0) == child && status == 0);
        wander(seed, 0);
        report_progress(step, atoi(arguments[2]));
    }
    for (int page = 0; page < PAGES; page += STRIDE) MUST(heap[page][0] == counts[page]);
}
