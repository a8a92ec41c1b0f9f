/* A thread that only computes must be stopped for others, also just as the host counts its page faults. */
#include "check.h"

#include <pthread.h>
#include <sys/mman.h>
#include <time.h>

enum { PAGE = 4096, PAGES = 48, ROUNDS = 400, PATIENCE = 10 };
static volatile char *pages;
static volatile long asked, begun, interrupted, ended;

static void *fault_and_compute(void *unused) {
    for (long round = 1; round <= ROUNDS; ended = round++) {
        while (asked < round) {}
        for (int page = 0; page < PAGES; page++) pages[page * PAGE] = 1, begun = page > 1 ? round : begun;
        for (time_t end = time(NULL) + PATIENCE; interrupted < round;) CHECK(time(NULL) < end);
    }
    return unused;
}

static void keep_interrupting(void (*interrupt)(pthread_t)) {
    pthread_t thread;
    pages = aligned_alloc(2 << 20, 2 << 20);
    CHECK_EQ(pthread_create(&thread, NULL, fault_and_compute, NULL), 0);
    while (asked < ROUNDS) {
        CHECK_EQ(madvise((void *)pages, PAGES * PAGE, MADV_DONTNEED), 0);
        for (asked++; begun < asked;) {}
        interrupt(thread);
        while (ended < asked) {}
    }
}

static void note_interruption(int unused) { (void)unused, interrupted = asked; }
static void by_signal(pthread_t thread) { pthread_kill(thread, SIGUSR1); }
static void by_fork(pthread_t unused) { (void)unused, note_interruption(outcome_of(IN_CHILD())); }

TEST(a_signal_reaches_it) {
    signal(SIGUSR1, note_interruption);
    keep_interrupting(by_signal);
}

TEST(a_fork_gets_past_it) { keep_interrupting(by_fork); }
