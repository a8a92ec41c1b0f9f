/* `multiplying THING COUNT` answers each byte of input with a dot. Before that, an `m` makes so many of the thing, and
 * an `f` frees them. An `o` opens all files of /proc that could tell of them and reads a byte, and an `r` reads the rest.
 * A `c` makes a child that ends at once, and an `e` one that runs another program. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <glob.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition)                                      \
    do {                                                      \
        if (!(condition)) {                                   \
            dprintf(1, "line %d: %m\n", __LINE__), _exit(1);  \
        }                                                     \
    } while (0)
#define EACH(i) for (long i = 0; i < count; i++)

enum { PAGE = 4096, BLOCK = 256 << 10, GRANULE = 2 << 20, STACK = 4 * PAGE };
static long count, *made, rounds;
static char *pool, name[4096];
static int shared_fd;

static char *map(long address, long size) {
    char *start = mmap((void *)address, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

/* As V8 does, at addresses that it never uses again. */
static void make_blocks(void) {
    EACH(i) *(char *)(made[i] = (long)map((random() % (1 << 27) + 1) * BLOCK, BLOCK)) = 1;
}
static void free_blocks(void) { EACH(i) CHECK(munmap((void *)made[i], BLOCK) == 0); }

/* The new memory of one who has written much is live pages. */
static void make_live_blocks(void) {
    if (!pool) memset(pool = map(0, 12 << 20), 1, 12 << 20), usleep(50000);
    make_blocks();
}

static void make_sparse_pages(void) {
    pool = map((1L << 40) + rounds * count * GRANULE, count * GRANULE);
    EACH(i) pool[i * GRANULE + GRANULE - 1] = 1;
}
static void free_sparse_pages(void) { EACH(i) CHECK(madvise(pool + (i + 1) * GRANULE - PAGE, PAGE, MADV_DONTNEED) == 0); }

static void make_pages_of_a_memfd(void) {
    shared_fd = shared_fd ?: memfd_create("log", 0);
    CHECK(ftruncate(shared_fd, (rounds + 1) * count * GRANULE) == 0);
    pool = mmap(0, count * GRANULE, PROT_READ | PROT_WRITE, MAP_SHARED, shared_fd, rounds * count * GRANULE);
    EACH(i) pool[i * GRANULE] = 1;
}
static void free_pages_of_a_memfd(void) {
    int punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    EACH(i) CHECK(fallocate(shared_fd, punch, (rounds * count + i) * GRANULE, PAGE) == 0);
}

/* A page between two guards is written only now and then, which keeps the test small. */
static void make_guarded_stacks(void) {
    pool = map(0, count * STACK);
    EACH(i) CHECK(mprotect(pool + i * STACK, PAGE, PROT_NONE) == 0);
    EACH(i) if (i % 16 == 0) pool[i * STACK + PAGE] = 1;
}
static void free_guarded_stacks(void) { CHECK(munmap(pool, count * STACK) == 0); }
static void replace_guarded_stacks(void) {
    CHECK(mmap(pool, count * STACK, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == pool);
    free_guarded_stacks();
}
static void open_guarded_stacks(void) {
    CHECK(madvise(pool, count * STACK, MADV_DONTNEED) == 0 && mprotect(pool, count * STACK, PROT_READ) == 0);
    free_guarded_stacks();
}

/* Each writes one page in every granule of their parent's heap. */
static void make_workers(void) {
    enum { HEAP = 8 * GRANULE };
    int written[2];
    if (!pool) memset(pool = map(0, HEAP), 1, HEAP);
    CHECK(pipe(written) == 0);
    EACH(i) {
        CHECK((made[i] = fork()) >= 0);
        for (long at = 0; !made[i] && at < HEAP; at += GRANULE) pool[at + i % 512 * PAGE] = 2;
        if (!made[i]) close(written[1]), pause();
    }
    CHECK(close(written[1]) == 0 && read(written[0], name, 1) == 0 && close(written[0]) == 0);
}
static void free_workers(void) { EACH(i) CHECK(kill(made[i], SIGKILL) == 0 && wait(0) == made[i]); }

static void make_idle_children_of_a_sparse_heap(void) {
    make_sparse_pages();
    EACH(i) {
        CHECK((made[i] = fork()) >= 0);
        if (!made[i]) pause();
    }
}

/* Each reads one page in every granule of a heap that all share. */
static void make_readers(void) {
    enum { GRANULES = 2000 };
    int has_read[2];
    pool = mmap(0, (long)GRANULES * GRANULE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(pipe(has_read) == 0);
    EACH(i) {
        CHECK((made[i] = fork()) >= 0);
        for (long granule = 0; !made[i] && granule < GRANULES; granule++) CHECK(pool[granule * GRANULE] == 0);
        if (!made[i]) CHECK(write(has_read[1], "", 1) == 1 && pause());
        CHECK(read(has_read[0], name, 1) == 1);
    }
}

static pthread_barrier_t end;
static void *await_end(void *nothing) { return pthread_barrier_wait(&end), nothing; }
static void make_threads(void) {
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_barrier_init(&end, 0, count + 1);
    pool = map(0, count * BLOCK);
    EACH(i) {
        pthread_attr_setstack(&small, pool + i * BLOCK, BLOCK);
        CHECK(pthread_create((pthread_t *)&made[i], &small, await_end, 0) == 0);
    }
}
static void free_threads(void) {
    await_end(0);
    EACH(i) CHECK(pthread_join(made[i], 0) == 0);
    CHECK(munmap(pool, count * BLOCK) == 0);
}

static void make_descriptors(void) { EACH(i) CHECK((made[i] = open("/dev/null", O_RDONLY)) >= 0); }
static void free_descriptors(void) { EACH(i) CHECK(close(made[i]) == 0); }

/* Unix sockets, and both ends of connections that are gone as soon as they are closed. */
static void make_sockets(void) {
    struct sockaddr_in address = {AF_INET, htons(7000), {INADDR_ANY}, {0}};
    struct linger reset = {1, 0};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
    EACH(i) {
        CHECK((made[i] = i % 3 == 2 ? accept(listener, 0, 0) : socket(i % 3 ? AF_INET : AF_UNIX, SOCK_STREAM, 0)) >= 0);
        address.sin_addr.s_addr = htonl(INADDR_LOOPBACK + i / 30000);
        CHECK(i % 3 != 1 || connect(made[i], (void *)&address, sizeof address) == 0);
        CHECK(setsockopt(made[i], SOL_SOCKET, SO_LINGER, &reset, sizeof reset) == 0);
    }
    CHECK(close(listener) == 0);
}

static char *path(long i) { return sprintf(name, "/tmp/%ld-%0200ld", rounds, i), name; }
static void make_watched_and_locked_files(void) {
    struct flock all = {.l_type = F_WRLCK};
    CHECK((shared_fd = inotify_init()) >= 0);
    EACH(i) {
        CHECK((made[i] = creat(path(i), 0600)) >= 0 && fcntl(made[i], F_SETLK, &all) == 0);
        CHECK(inotify_add_watch(shared_fd, name, IN_ALL_EVENTS) >= 0);
    }
}
static void free_watched_and_locked_files(void) {
    EACH(i) CHECK(close(made[i]) == 0 && unlink(path(i)) == 0);
    CHECK(close(shared_fd) == 0);
}

static void make_timers(void) {
    struct itimerspec late = {.it_value.tv_sec = 9999};
    EACH(i) CHECK(!timer_create(CLOCK_MONOTONIC, 0, (timer_t *)&made[i]) && !timer_settime((timer_t)made[i], 0, &late, 0));
}
static void free_timers(void) { EACH(i) CHECK(timer_delete((timer_t)made[i]) == 0); }

static sigset_t queued;
static void make_queued_signals(void) {
    sigaddset(&queued, SIGRTMIN), sigprocmask(SIG_BLOCK, &queued, 0);
    EACH(i) CHECK(sigqueue(getpid(), SIGRTMIN, (union sigval){0}) == 0);
}
static void free_queued_signals(void) { EACH(i) CHECK(sigwaitinfo(&queued, 0) == SIGRTMIN); }

static void make_message_queues(void) { EACH(i) CHECK((made[i] = msgget(IPC_PRIVATE, 0600)) >= 0); }
static void free_message_queues(void) { EACH(i) CHECK(msgctl(made[i], IPC_RMID, 0) == 0); }

static const struct {
    const char *name;
    void (*make)(void), (*free)(void);
} things[] = {
    {"blocks", make_blocks, free_blocks},
    {"live_blocks", make_live_blocks, free_blocks},
    {"sparse_pages", make_sparse_pages, free_sparse_pages},
    {"pages_of_a_memfd", make_pages_of_a_memfd, free_pages_of_a_memfd},
    {"guarded_stacks", make_guarded_stacks, free_guarded_stacks},
    {"replaced_stacks", make_guarded_stacks, replace_guarded_stacks},
    {"opened_stacks", make_guarded_stacks, open_guarded_stacks},
    {"workers", make_workers, free_workers},
    {"idle_children", make_idle_children_of_a_sparse_heap, free_workers},
    {"readers", make_readers, free_workers},
    {"threads", make_threads, free_threads},
    {"descriptors", make_descriptors, free_descriptors},
    {"sockets", make_sockets, free_descriptors},
    {"watched_and_locked_files", make_watched_and_locked_files, free_watched_and_locked_files},
    {"timers", make_timers, free_timers},
    {"queued_signals", make_queued_signals, free_queued_signals},
    {"message_queues", make_message_queues, free_message_queues},
};

static int tables[256], table_count;
static void open_tables(void) {
    glob_t found;
    CHECK(glob("/{proc/{self/,net/,sysvipc/,},sys/fs/cgroup/}[a-z]*", GLOB_BRACE, 0, &found) == 0);
    /* Only the last few keep their text. */
    CHECK(glob("/proc/{self/*maps,net/tcp,net/unix,locks,sysvipc/msg}", GLOB_BRACE | GLOB_APPEND, 0, &found) == 0);
    for (char **each = found.gl_pathv; *each; each++) {
        int table = open(*each, O_RDONLY);
        if (table >= 0 && read(table, name, 1) == 1 && !strstr(*each, "/exe")) tables[table_count++] = table;
        else close(table);
    }
    globfree(&found);
}
static void read_tables(void) {
    for (long got; table_count > 0; close(tables[--table_count]))
        while ((got = read(tables[table_count - 1], name, sizeof name))) CHECK(got > 0);
}

static void run_child(int runs_another) {
    int status, child = fork();
    if (child == 0) _exit(runs_another && execl("/bin/true", "true", NULL));
    CHECK(waitpid(child, &status, 0) == child && status == 0);
}

int main(int, char **arguments) {
    int thing = 0;
    while (strcmp(things[thing].name, arguments[1])) thing++;
    made = calloc(count = atol(arguments[2]), sizeof *made);
    struct rlimit many = {1 << 20, 1 << 20};
    CHECK(setrlimit(RLIMIT_NOFILE, &many) == 0 && setrlimit(RLIMIT_SIGPENDING, &many) == 0);
    for (char order; read(0, &order, 1) == 1;) {
        if (order == 'm') things[thing].make();
        if (order == 'f') things[thing].free(), rounds++;
        if (order == 'o') open_tables();
        if (order == 'r') read_tables();
        if (order == 'c' || order == 'e') run_child(order == 'e');
        CHECK(write(1, ".", 1) == 1);
    }
}
