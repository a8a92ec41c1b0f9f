// Says whether a worker takes signals while the first thread waits in vfork.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile int has_forked, is_done, handled;

static void handle(int number) { (void)number, handled = 1; }

static void *work(void *unused) {
    while (!has_forked) usleep(1000);
    for (int tries = 0; tries < 100 && !handled; tries++) {
        kill(getpid(), SIGRTMIN);
        usleep(10000);
    }
    puts(handled ? "handled" : "pending");
    is_done = 1;
    return unused;
}

int main(void) {
    pthread_t worker;
    signal(SIGRTMIN, handle);
    pthread_create(&worker, NULL, work, NULL);
    if (!vfork()) {
        for (has_forked = 1; !is_done;) usleep(1000);
        _exit(0);
    }
    return pthread_join(worker, NULL);
}
