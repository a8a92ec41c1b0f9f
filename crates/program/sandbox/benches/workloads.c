/* Programs for the sandbox's benchmark.
 *
 *     workloads time                            prints what calls, faults and forks cost
 *     workloads idle THREADS CONNECTIONS MIB    makes that many of each, says so, and sleeps */
#define _GNU_SOURCE
#include <linux/futex.h>
#include <netinet/in.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), _exit(1)))

static double microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

#define TIME(what, count, ...)                                     \
    do {                                                           \
        double start = microseconds();                             \
        for (long i = 0; i < (count); i++) { __VA_ARGS__; }        \
        printf("%s\t%f\n", what, (microseconds() - start) / (count)); \
    } while (0)

enum { HANDOVERS = 100000 };

/* Waits until the word says that it is this side's turn, and gives it to the other. */
static void hand_over(int *turn, int side) {
    while (__atomic_load_n(turn, __ATOMIC_ACQUIRE) != side) syscall(SYS_futex, turn, FUTEX_WAIT_PRIVATE, !side, NULL);
    __atomic_store_n(turn, !side, __ATOMIC_RELEASE);
    syscall(SYS_futex, turn, FUTEX_WAKE_PRIVATE, 1);
}

static void *answer_handovers(void *turn) {
    for (int i = 0; i < HANDOVERS; i++) hand_over(turn, 1);
    return NULL;
}

static void measure_handovers(void) {
    int turn = 0, there[2], back[2];
    char byte = 0;
    pthread_t other;
    MUST(!pthread_create(&other, NULL, answer_handovers, &turn));
    TIME("a futex to a thread and back", HANDOVERS, hand_over(&turn, 0));
    MUST(!pthread_join(other, NULL) && !pipe(there) && !pipe(back));
    if (!fork()) {
        for (int i = 0; i < HANDOVERS; i++) MUST(read(there[0], &byte, 1) == 1 && write(back[1], &byte, 1) == 1);
        _exit(0);
    }
    TIME("a pipe to a process and back", HANDOVERS, MUST(write(there[1], &byte, 1) == 1 && read(back[0], &byte, 1) == 1));
    wait(NULL);
}

static void *spin(void *is_over) {
    while (!__atomic_load_n((int *)is_over, __ATOMIC_RELAXED)) {}
    return NULL;
}

static void measure_waking(void) {
    enum { SPINNERS = 16 };
    pthread_t spinners[SPINNERS];
    int is_over = 0;
    TIME("usleep(100)", 1000, usleep(100));
    for (int i = 0; i < SPINNERS; i++) MUST(!pthread_create(&spinners[i], NULL, spin, &is_over));
    usleep(100000);
    TIME("usleep(100) beside 16 spinners", 300, usleep(100));
    TIME("usleep(5000) beside them", 200, usleep(5000));
    __atomic_store_n(&is_over, 1, __ATOMIC_RELAXED);
    for (int i = 0; i < SPINNERS; i++) MUST(!pthread_join(spinners[i], NULL));
}

static void measure(void) {
    enum { PAGES = 1 << 15 };
    volatile char *memory = mmap(NULL, PAGES * 4096L * 3, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *arguments[] = {"/bin/true", NULL};
    pid_t child;
    TIME("a null system call", 200000, getppid());
    TIME("reading the clock", 1000000, microseconds());
    measure_handovers();
    measure_waking();
    TIME("mapping a page, using it, unmapping", 20000, {
        char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        *page = 1;
        munmap(page, 4096);
    });
    TIME("fork, exit and wait", 500, fork() ? (void)wait(NULL) : _exit(0));
    TIME("running /bin/true", 300, MUST(!posix_spawn(&child, *arguments, NULL, NULL, arguments, NULL)); wait(NULL));
    TIME("first write to a page, in order", PAGES, memory[i * 4096] = 1);
    TIME("first write to a page, scattered", PAGES, memory[(PAGES + i * 7919 % PAGES * 2) * 4096] = 1);
    TIME("later writes, in order", 8 * PAGES, memory[i % PAGES * 4096]++);
    TIME("later writes, scattered", 8 * PAGES, memory[(PAGES + i * 7919 % PAGES * 2) * 4096]++);
}

static void *sleep_for_ever(void *unused) {
    for (;;) pause();
    return unused;
}

static void idle(int threads, int connections, size_t mebibytes) {
    struct rlimit files = {2 * connections + 16, 2 * connections + 16};
    struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    MUST(!setrlimit(RLIMIT_NOFILE, &files) && !bind(listener, &address, sizeof address) && !listen(listener, 16));
    for (int i = 0; i < connections; i++) {
        MUST(!connect(socket(AF_INET, SOCK_STREAM, 0), &address, sizeof address));
        MUST(accept(listener, NULL, NULL) >= 0);
    }
    for (int i = 0; i < threads; i++) MUST(!pthread_create(&(pthread_t){0}, NULL, sleep_for_ever, NULL));
    char *volatile heap = malloc(mebibytes << 20);
    memset(heap, 1, mebibytes << 20);
    MUST(write(1, "idle\n", 5) == 5);
    sleep_for_ever(NULL);
}

int main(int count, char **arguments) {
    if (count == 5 && !strcmp(arguments[1], "idle")) idle(atoi(arguments[2]), atoi(arguments[3]), atoi(arguments[4]));
    MUST(count == 2 && !strcmp(arguments[1], "time"));
    measure();
}
