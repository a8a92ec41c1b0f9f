/* Says when it has 200 children, and wakes them all at a SIGUSR1. The hundredth to run says so.
 * With an argument, each child first uses so many milliseconds of CPU. */
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { CHILDREN = 200 };

int main(int count, char **arguments) {
    _Atomic int *counts = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    sigset_t set;
    int signal;
    sigemptyset(&set);
    sigaddset(&set, SIGUSR1);
    sigprocmask(SIG_BLOCK, &set, NULL);
    for (int child = 0; child < CHILDREN; child++) {
        if (fork() != 0) continue;
        while (count > 1 && clock() < atoi(arguments[1]) * (CLOCKS_PER_SEC / 1000)) continue;
        counts[0]++;
        sigwait(&set, &signal);
        if (++counts[1] == CHILDREN / 2) write(1, "half\n", 5);
        pause();
    }
    while (counts[0] < CHILDREN) usleep(10000);
    write(1, "ready\n", 6);
    sigwait(&set, &signal);
    kill(-1, SIGUSR1);
    pause();
}
