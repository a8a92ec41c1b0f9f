// Preloaded into a node, this adds to its wall clock the nanoseconds in the file $UNDERSTUDY_CLOCK_ERROR.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const int64_t BILLION = 1000000000;

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *clock_error;

__attribute__((constructor)) static void map_clock_error(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("UNDERSTUDY_CLOCK_ERROR"), O_RDONLY);
    clock_error = mmap(NULL, sizeof *clock_error, PROT_READ, MAP_SHARED, file, 0);
    if (clock_error == MAP_FAILED) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = true_clock(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t nanos = time->tv_sec * BILLION + time->tv_nsec + *clock_error;
        *time = (struct timespec){nanos / BILLION, nanos % BILLION};
    }
    return result;
}
