/* Threads that write the same pages at once, themselves and through system calls, and check that no write is lost.
 *
 *     racing_memory SEED STEPS
 *
 * Each thread owns one counter in every page, and knows what its counters must add up to. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "progress.h"

enum { PAGE = 4096, PAGES = 12000, HOT_PAGES = 24, THREADS = 4, ANY_ACCESS = PROT_READ | PROT_WRITE };

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), _exit(1)))

static volatile struct page {
    uint64_t counters[THREADS];
    struct timespec times[THREADS];
} __attribute__((aligned(PAGE))) *pages;
static unsigned seed;
static long steps;

struct racer {
    long index;
    unsigned random;
    uint64_t total;
    int pipe[2];
    volatile uint64_t *scratch;
};

static size_t below(struct racer *racer, size_t limit) { return rand_r(&racer->random) % limit; }

static void check_total(const struct racer *racer) {
    uint64_t sum = 0;
    for (size_t page = 0; page < PAGES; page++) sum += pages[page].counters[racer->index];
    MUST(sum == racer->total);
}

static void add_by_hand(struct racer *racer, size_t page) {
    pages[page].counters[racer->index]++;
    racer->total++;
}

static void add_through_pipe(struct racer *racer, size_t page) {
    uint64_t *counter = (uint64_t *)&pages[page].counters[racer->index], copy;
    MUST(write(racer->pipe[1], counter, 8) == 8 && read(racer->pipe[0], &copy, 8) == 8 && copy == *counter);
    copy++;
    MUST(write(racer->pipe[1], &copy, 8) == 8 && read(racer->pipe[0], counter, 8) == 8);
    racer->total++;
}

/* More pages without a call than a fault log holds. */
static void sweep(struct racer *racer) {
    for (size_t page = below(racer, 3); page < PAGES; page += 3) add_by_hand(racer, page);
}

static void change_protection(struct racer *racer, size_t page) {
    int access = below(racer, 2) ? ANY_ACCESS : ANY_ACCESS | PROT_EXEC;
    MUST(mprotect((void *)&pages[page], PAGE * (1 + below(racer, PAGES - page) % 900), access) == 0);
}

static void reuse_scratch(struct racer *racer) {
    MUST(*racer->scratch == 0 || *racer->scratch == 7);
    if (below(racer, 2)) MUST(madvise((void *)racer->scratch, PAGE, MADV_DONTNEED) == 0 && *racer->scratch == 0);
    *racer->scratch = 7;
}

static void check_in_child(struct racer *racer) {
    int status;
    pid_t child = fork();
    if (child == 0) check_total(racer), _exit(0);
    sweep(racer);
    MUST(waitpid(child, &status, 0) == child && status == 0);
}

static void *race(void *index) {
    struct racer racer = {.index = (long)index, .random = seed * THREADS + (long)index};
    racer.scratch = mmap(NULL, PAGE, ANY_ACCESS, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MUST(pipe(racer.pipe) == 0);
    for (long step = 1; step <= steps; step++) {
        size_t page = below(&racer, below(&racer, 2) ? HOT_PAGES : PAGES), choice = below(&racer, 10000);
        if (step == steps / 2) check_in_child(&racer);
        else if (choice < 2) sweep(&racer);
        else if (choice < 6) check_total(&racer);
        else if (choice < 30) change_protection(&racer, page);
        else if (choice < 100) reuse_scratch(&racer);
        else if (choice < 400) clock_gettime(CLOCK_MONOTONIC, (struct timespec *)&pages[page].times[racer.index]);
        else if (choice < 1000) add_through_pipe(&racer, page);
        else add_by_hand(&racer, page);
        report_progress(step, steps);
    }
    check_total(&racer);
    return NULL;
}

int main(int count, char **arguments) {
    MUST(count == 3);
    seed = atoi(arguments[1]), steps = atol(arguments[2]);
    pages = mmap(NULL, PAGES * PAGE, ANY_ACCESS, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pthread_t threads[THREADS];
    for (long index = 0; index < THREADS; index++) MUST(pthread_create(&threads[index], NULL, race, (void *)index) == 0);
    for (long index = 0; index < THREADS; index++) MUST(pthread_join(threads[index], NULL) == 0);
}
