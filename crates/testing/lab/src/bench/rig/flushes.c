// Preloaded into a cluster, this counts its flushes in the first word of the file $UNDERSTUDY_FLUSHES,
// and makes each last at least as many nanoseconds as the second word says.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t BILLION = 1000000000;

static struct {
    _Atomic int64_t count, least_nanos;
} *flushes;

__attribute__((constructor)) static void map_flushes(void) {
    const char *path = getenv("UNDERSTUDY_FLUSHES");
    int file = path ? open(path, O_RDWR) : -1;
    flushes = mmap(NULL, sizeof *flushes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

static int flush(long call, int file) {
    if (flushes == MAP_FAILED) return syscall(call, file);
    struct timespec start;
    clock_gettime(CLOCK_MONOTONIC, &start);
    int result = syscall(call, file);
    flushes->count++;
    int64_t nanos = start.tv_nsec + flushes->least_nanos;
    struct timespec end = {start.tv_sec + nanos / BILLION, nanos % BILLION};
    while (flushes->least_nanos && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {}
    return result;
}

int fsync(int file) { return flush(SYS_fsync, file); }
int fdatasync(int file) { return flush(SYS_fdatasync, file); }
