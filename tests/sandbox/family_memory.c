/* A tree of processes with threads, each of which changes its memory in every way, and checks it against a model.
 *
 *     family_memory SEED STEPS
 *
 * Each thread has a plot of several granules. The model says what two words of each page hold; the rest are zeros. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "progress.h"

enum { PAGE = 4096, WORDS = PAGE / 8, GRANULE = 512, PAGES = 4 * GRANULE, THREADS = 3, GENERATIONS = 3 };
enum { ANY_ACCESS = PROT_READ | PROT_WRITE, OWN = MAP_PRIVATE | MAP_ANONYMOUS };

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), _exit(1)))

struct plot {
    volatile uint64_t (*pages)[WORDS];
    uint64_t model[PAGES];
    unsigned random;
    int generation, pipe[2];
    long steps;
};

struct span {
    size_t start, length;
};

static size_t below(struct plot *plot, size_t limit) { return rand_r(&plot->random) % limit; }
static void *at(struct plot *plot, size_t page) { return (void *)plot->pages[page]; }

static struct span some_pages(struct plot *plot) {
    if (below(plot, 4) == 0) return (struct span){below(plot, PAGES / GRANULE) * GRANULE, GRANULE};
    size_t start = below(plot, PAGES), longest = below(plot, 2) ? 8 : 700;
    return (struct span){start, 1 + below(plot, PAGES - start) % longest};
}

static void check(struct plot *plot, struct span span) {
    for (size_t page = span.start; page < span.start + span.length; page++) {
        uint64_t first = plot->pages[page][0], last = plot->pages[page][WORDS - 1], wanted = plot->model[page];
        if (first == wanted && last == wanted && plot->pages[page][page % (WORDS - 2) + 1] == 0) continue;
        dprintf(2, "generation %d, page %zu: %lx and %lx, not %lx\n", plot->generation, page, first, last, wanted);
        _exit(1);
    }
}

static void store(struct plot *plot, size_t page, int through_pipe) {
    uint64_t value = below(plot, 8) ? (uint64_t)getpid() << 32 | rand_r(&plot->random) : plot->model[page];
    plot->pages[page][WORDS - 1] = plot->model[page] = value;
    if (through_pipe) MUST(write(plot->pipe[1], &value, 8) == 8 && read(plot->pipe[0], at(plot, page), 8) == 8);
    else plot->pages[page][0] = value;
}

static void map_afresh(struct plot *plot, struct span span) {
    MUST(mmap(at(plot, span.start), span.length * PAGE, ANY_ACCESS, OWN | MAP_FIXED, -1, 0) != MAP_FAILED);
    memset(&plot->model[span.start], 0, span.length * 8);
}

static void discard(struct plot *plot, struct span span) {
    MUST(madvise(at(plot, span.start), span.length * PAGE, MADV_DONTNEED) == 0);
    memset(&plot->model[span.start], 0, span.length * 8);
}

static void move(struct plot *plot, struct span from) {
    size_t to = below(plot, PAGES), bytes = from.length * PAGE;
    if (below(plot, 4)) to = to - to % GRANULE + from.start % GRANULE;
    if (to + from.length > PAGES || (to < from.start + from.length && from.start < to + from.length)) return;
    MUST(mprotect(at(plot, from.start), bytes, ANY_ACCESS) == 0);
    void *moved = mremap(at(plot, from.start), bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, at(plot, to));
    MUST(moved != MAP_FAILED);
    memcpy(&plot->model[to], &plot->model[from.start], from.length * 8);
    map_afresh(plot, from);
}

static void look_read_only(struct plot *plot, struct span span) {
    MUST(mprotect(at(plot, span.start), span.length * PAGE, PROT_READ) == 0);
    check(plot, span);
    MUST(mprotect(at(plot, span.start), span.length * PAGE, ANY_ACCESS) == 0);
}

static void reap(pid_t child) {
    int status;
    MUST(waitpid(child, &status, 0) == child && status == 0);
}

static void store_in_vfork(struct plot *plot, size_t page) {
    pid_t child = vfork();
    if (child == 0) store(plot, page, 0), _exit(0);
    reap(child);
}

static void *work(void *argument) {
    struct plot *plot = argument;
    pid_t children[2] = {0};
    MUST(pipe(plot->pipe) == 0);
    for (long step = 0; step < plot->steps; step++) {
        if (!plot->generation) report_progress(step, plot->steps);
        struct span span = some_pages(plot);
        size_t choice = below(plot, 100), stride = 1 + below(plot, 3);
        if (choice < 25) store(plot, span.start, choice < 8);
        else if (choice < 45)
            for (size_t page = 0; page < span.length; page += stride) store(plot, span.start + page, 0);
        else if (choice < 68) check(plot, span);
        else if (choice < 76) discard(plot, span);
        else if (choice < 80) map_afresh(plot, span);
        else if (choice < 87) move(plot, span);
        else if (choice < 94) look_read_only(plot, span);
        else if (choice < 95) store_in_vfork(plot, span.start);
        else if (choice < 97) check(plot, (struct span){0, PAGES});
        else if (plot->generation < GENERATIONS) {
            pid_t *child = &children[below(plot, 2)];
            if (*child) reap(*child);
            unsigned seed = rand_r(&plot->random);
            MUST((*child = fork()) >= 0);
            if (*child == 0) {
                plot->generation++, plot->random = seed * 7, plot->steps = 30;
                work(plot), _exit(0);
            }
        }
    }
    for (int index = 0; index < 2; index++)
        if (children[index]) reap(children[index]);
    check(plot, (struct span){0, PAGES});
    return NULL;
}

int main(int count, char **arguments) {
    MUST(count == 3);
    static struct plot plots[THREADS];
    pthread_t threads[THREADS];
    for (int index = 0; index < THREADS; index++) {
        // Far from where anything else is put, since a move leaves a gap for a moment.
        plots[index].pages = (void *)((1L << 36) + (long)index * PAGES * PAGE);
        plots[index].random = atoi(arguments[1]) * THREADS + index, plots[index].steps = atol(arguments[2]);
        map_afresh(&plots[index], (struct span){0, PAGES});
        MUST(pthread_create(&threads[index], NULL, work, &plots[index]) == 0);
    }
    for (int index = 0; index < THREADS; index++) MUST(pthread_join(threads[index], NULL) == 0);
}
