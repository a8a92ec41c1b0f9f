/* What the sandbox says of its processors and of their use. */
#include "check.h"

#include <pthread.h>
#include <sys/resource.h>
#include <time.h>

static double seconds_of(clockid_t clock) {
    struct timespec now;
    CHECK_EQ(clock_gettime(clock, &now), 0);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void *compute(void *unused) {
    for (;;) __asm__ volatile("");
    return unused;
}

/* Gives the process's CPU time when the signal has come. */
static double compute_in_two_threads_until(int signal) {
    sigset_t awaited;
    sigemptyset(&awaited), sigaddset(&awaited, signal), sigprocmask(SIG_BLOCK, &awaited, NULL);
    for (int i = 0; i < 2; i++) CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, compute, NULL), 0);
    dprintf(1, "computing\n");
    CHECK_EQ(sigwait(&awaited, &signal), 0);
    return seconds_of(CLOCK_PROCESS_CPUTIME_ID);
}

TEST(report_when_told) {
    dprintf(1, "%f\n", compute_in_two_threads_until(SIGTERM));
    pause();
}

TEST(a_limit_strikes_in_time) {
    CHECK_EQ(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 100}), 0);
    double used = compute_in_two_threads_until(SIGXCPU);
    if (used < 1 || used > 1.7) FAIL("it struck after %f s", used);
}

TEST(the_counter_has_the_stated_rate) {
    char line[4096];
    double megahertz = 0;
    for (FILE *file = fopen("/proc/cpuinfo", "r"); fgets(line, sizeof line, file);) sscanf(line, "cpu MHz : %lf", &megahertz);
    double outer = -seconds_of(CLOCK_MONOTONIC);
    unsigned long long start = __builtin_ia32_rdtsc();
    usleep(200000);
    double counted = (__builtin_ia32_rdtsc() - start) / megahertz / 1e6;
    outer += seconds_of(CLOCK_MONOTONIC);
    if (counted < 0.2 || counted > outer) FAIL("it counted %f s in %f", counted, outer);
}

enum { IN_LINE = 20 };
static int requests[IN_LINE][2], answers[2];

static void *answer_briefly(void *number) {
    for (char request; read(requests[(long)number][0], &request, 1) == 1;) {
        for (double end = seconds_of(CLOCK_THREAD_CPUTIME_ID) + 200e-6; seconds_of(CLOCK_THREAD_CPUTIME_ID) < end;) {}
        CHECK_EQ(write(answers[1], &(char){(long)number}, 1), 1);
    }
    return NULL;
}

/* Prints when it is told in how many rounds the answers came in another order than the requests. */
TEST(count_disorder) {
    int bad_rounds = 0;
    sigset_t told;
    sigemptyset(&told), sigaddset(&told, SIGTERM), sigprocmask(SIG_BLOCK, &told, NULL);
    CHECK_EQ(pipe(answers), 0);
    for (long i = 0; i < IN_LINE; i++) CHECK(!pipe(requests[i]) && !pthread_create(&(pthread_t){0}, NULL, answer_briefly, (void *)i));
    dprintf(1, "serving\n");
    while (sigtimedwait(&told, NULL, &(struct timespec){0, 100000}) < 0) {
        int is_bad = 0;
        for (int i = 0; i < IN_LINE; i++) CHECK_EQ(write(requests[i][1], "", 1), 1);
        for (char i = 0, answer; i < IN_LINE; is_bad |= answer != i++) CHECK_EQ(read(answers[0], &answer, 1), 1);
        bad_rounds += is_bad;
    }
    dprintf(1, "%d\n", bad_rounds);
    pause();
}
