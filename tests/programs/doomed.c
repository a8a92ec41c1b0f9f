/* For core dumps. It has a thread that sleeps, one that computes, and marks in each kind of memory.
 * It fills some megabytes, and then dies of a stray write: at once, or when it gets SIGUSR1.
 *
 *     doomed MEGABYTES [later] */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile int started, in_data = 1, *in_heap, *in_shared, *never_written, *nowhere = (int *)24;

static void *sleep_for_ever(void *unused) {
    for (__sync_fetch_and_add(&started, 1);;) pause();
}

static void compute_for_ever(void) {
    for (__sync_fetch_and_add(&started, 1);;) {}
}

static void *begin_computing(void *unused) { return compute_for_ever(), unused; }

static void write_astray(int signal) { *nowhere = signal; }

static int *last_word_of(size_t size, int sharing) {
    return (int *)mmap(NULL, size, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0) + size / sizeof(int) - 1;
}

int main(int count, char **arguments) {
    size_t size = (size_t)atoi(arguments[1]) << 20;
    in_heap = last_word_of(size, MAP_PRIVATE), in_shared = last_word_of(1 << 28, MAP_SHARED);
    never_written = last_word_of(1 << 30, MAP_PRIVATE);
    for (size_t at = 1; at < size / sizeof(int); at++) in_heap[-at] = at * 2654435761u;
    in_data = 11, *in_heap = 22, *in_shared = 33;
    pthread_create(&(pthread_t){0}, NULL, sleep_for_ever, NULL);
    pthread_create(&(pthread_t){0}, NULL, begin_computing, NULL);
    while (started < 2) usleep(1000);
    signal(SIGUSR1, write_astray);
    dprintf(1, "ready\n");
    if (count == 2) write_astray(0);
    for (;;) pause();
}
