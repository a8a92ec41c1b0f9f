// CPU time counts all that a process's threads have computed, and nothing else.
#include "check.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>

static long milliseconds_of(clockid_t clock) {
    struct timespec now;
    CHECK_EQ(clock_gettime(clock, &now), 0);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void *compute(void *unused) {
    for (;;) __asm__ volatile("");
    return unused;
}

static clockid_t start_computing(void) {
    pthread_t thread;
    clockid_t clock;
    CHECK(pthread_create(&thread, NULL, compute, NULL) == 0 && pthread_getcpuclockid(thread, &clock) == 0);
    return clock;
}

TEST(a_thread_that_makes_no_calls_counts_while_it_runs_and_after_its_end) {
    struct rusage usage;
    pid_t child = IN_CHILD({
        for (clockid_t clock = start_computing(); milliseconds_of(clock) < 50;) usleep(20000);
        while (milliseconds_of(CLOCK_PROCESS_CPUTIME_ID) < 100) usleep(20000);
    });
    CHECK(outcome_of(child) == 0 && getrusage(RUSAGE_CHILDREN, &usage) == 0);
    timeradd(&usage.ru_utime, &usage.ru_stime, &usage.ru_utime);
    CHECK(usage.ru_utime.tv_sec > 0 || usage.ru_utime.tv_usec >= 99000);
}

TEST(such_a_thread_shows_in_proc) {
    start_computing();
    for (long ticks = 0; ticks < 5; usleep(20000)) {
        FILE *stat = fopen("/proc/self/stat", "r");
        CHECK_EQ(fscanf(stat, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld", &ticks), 1);
        fclose(stat);
    }
}
