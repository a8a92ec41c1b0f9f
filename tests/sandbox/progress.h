#include <unistd.h>

/* Writes a dot at about every twentieth part of a loop, so that a test can tell slow work from a hang. */
static inline void report_progress(long step, long steps) {
    if (step % (steps / 20 + 1) == 0 && write(1, ".", 1) != 1) _exit(1);
}
