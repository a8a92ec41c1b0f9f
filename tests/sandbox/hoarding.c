// A program that fills the kernel's buffers without end is refused, and can go on afterwards.
// Linux has other limits, so these run only in the sandbox, with little memory.
#include "../syscalls/streams.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/xattr.h>

static char block[1 << 16];

static void fill_until(int (*make)(int ends[2]), int refusal) {
    int ends[2], first = dup(0);
    for (int count = 0; errno != refusal; count++) {
        CHECK(count < 2000);
        CHECK_EQ(make(ends), 0);
        while (write(ends[1], block, sizeof block) > 0) {}
    }
    CHECK_EQ(close_range(first, ~0u, 0), 0);
    CHECK_EQ(make(ends), 0);
    CHECK_EQ(write(ends[1], block, sizeof block), sizeof block);
}

static int make_pipe(int ends[2]) { return pipe2(ends, O_NONBLOCK); }
static int make_sockets(int ends[2]) { return socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends); }

TEST(pipes) { fill_until(make_pipe, ENOMEM); }

TEST(unix_sockets) { fill_until(make_sockets, ENOBUFS); }

TEST(pipes_by_a_writer_that_may_wait) {
    enum { FULL = 320, ALL = 600 };
    static int ends[ALL][2];
    CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096}), 0);
    for (int i = 0; i < ALL; i++) CHECK_EQ(pipe(ends[i]), 0);
    // While there is memory, a pipe holds what it should. After that, its writer waits for its reader.
    for (int i = 0; i < FULL; i++) CHECK_EQ(write(ends[i][1], block, sizeof block), sizeof block);
    pid_t reader = IN_CHILD({
        close(ends[ALL - 1][1]);
        for (long got = 0; got < (long)sizeof block;) got += read(ends[ALL - 1][0], block, sizeof block);
    });
    for (int i = FULL; i < ALL - 1; i++) make_nonblocking(ends[i][1]), write(ends[i][1], block, sizeof block);
    CHECK_EQ(errno, ENOMEM);
    CHECK_EQ(write(ends[ALL - 1][1], block, sizeof block), sizeof block);
    reap(reader);
}

static long free_megabytes(void) {
    struct sysinfo system;
    CHECK_EQ(sysinfo(&system), 0);
    return system.freeram >> 20;
}

// Each object takes at least `size` bytes, so only so many fit in the 64 MB.
static long hoard(int (*make)(long number), long size, int refusal) {
    CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){1 << 20, 1 << 20}), 0);
    long count = 0;
    while (make(count) >= 0) CHECK(++count * size < 64 << 20);
    CHECK_EQ(errno, refusal);
    CHECK(count > 2000 && free_megabytes() < 4);
    return count;
}

static void hoard_descriptors(int (*make)(long number), long size) {
    int first = dup(0);
    hoard(make, size, ENOMEM);
    CHECK_EQ(close_range(first, ~0u, 0), 0);
    CHECK(free_megabytes() > 56 && make(0) >= 0);
}

static char *long_name(long number) {
    static char name[256];
    sprintf(name, "%0240ld", number);
    return name;
}

static void hoard_names(int (*make)(long number), long size) {
    for (long count = hoard(make, size, ENOSPC); count >= 0; count--) unlink(long_name(count));
    CHECK(free_megabytes() > 56 && make(0) >= 0);
}

static int make_socket(long number) { return socket(AF_INET, SOCK_STREAM, 0); }

static int make_interest(long number) {
    static int epoll;
    if (number == 0) epoll = epoll_create1(0);
    int counter = eventfd(0, 0);
    return counter < 0 ? -1 : epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &(struct epoll_event){.events = EPOLLIN});
}

static int make_link(long number) { return link("original", long_name(number)); }

static int make_symlink_with_attribute(long number) {
    memset(block, 'x', 4000);
    return symlink(block, long_name(number)) ?: lsetxattr(long_name(number), "trusted.a", block, 4000, 0);
}

TEST(record_locks) {
    struct flock lock = {.l_type = F_WRLCK, .l_len = 1};
    int file = creat("locked", 0600);
    while (fcntl(file, F_SETLK, &lock) == 0) lock.l_start += 2;
    CHECK(errno == ENOLCK && lock.l_start > 2 * 10000);
}

enum { MEMBERS = 32000, AT_ONCE = 500 };

static int make_semaphores(long number) { return semget(IPC_PRIVATE, MEMBERS, 0600); }

TEST(semaphores) {
    for (int count = 0; make_semaphores(0) >= 0;) CHECK(++count < 20);
    CHECK_EQ(errno, ENOMEM);
    CHECK(eventfd(0, 0) >= 0);
}

TEST(changes_of_semaphores_to_undo) {
    int set = make_semaphores(0), turns[2], reports[2], error = 0;
    CHECK(!pipe(turns) && !pipe(reports));
    for (int count = 0; count < 80; count++) {
        IN_CHILD({
            struct sembuf changes[AT_ONCE];
            expect(turns[0], "t");
            for (int first = 0; first < MEMBERS && !error; first += AT_ONCE) {
                for (int i = 0; i < AT_ONCE; i++) changes[i] = (struct sembuf){first + i, 1, SEM_UNDO};
                error = semop(set, changes, AT_ONCE) ? errno : 0;
            }
            write(reports[1], &error, sizeof error), pause();
        });
    }
    for (int count = 0; count < 80 && !error; count++) {
        put(turns[1], "t");
        CHECK_EQ(read(reports[0], &error, sizeof error), sizeof error);
    }
    CHECK_EQ(error, ENOMEM);
    kill(-1, SIGKILL);
}

static int send_nothing(long number) {
    static int ends[2];
    if (number % 400 == 0 && make_sockets(ends) < 0) return -1;
    return send(ends[1], "", 0, 0);
}

TEST(empty_datagrams) { hoard(send_nothing, 200, ENOBUFS); }

static void leave_megabytes(long left) {
    while (free_megabytes() > left) CHECK(semget(IPC_PRIVATE, 2000, 0600) >= 0);
}

static int queue_signal(long number) { return sigqueue(getpid(), SIGRTMIN, (union sigval){0}); }

TEST(queued_signals) {
    sigset_t all;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    CHECK_EQ(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){1 << 20, 1 << 20}), 0);
    leave_megabytes(5);
    CHECK(hoard(queue_signal, 200, EAGAIN) < 30000);
}

TEST(inotify_events) {
    int file = creat(long_name(0), 0600);
    for (int i = 0; i < 32; i++) CHECK(inotify_add_watch(inotify_init(), ".", IN_ALL_EVENTS) > 0);
    leave_megabytes(5);
    for (int i = 0; i < 1000; i++) CHECK(!fchmod(file, 0600) && !ftruncate(file, 0));
    CHECK(int_ioctl(file + 1, FIONREAD) < 200000);
}

TEST(sockets) { hoard_descriptors(make_socket, 1000); }

TEST(epoll_interests) { hoard_descriptors(make_interest, 500); }

TEST(links) {
    close(creat("original", 0600));
    hoard_names(make_link, 500);
}

TEST(symlinks_with_attributes) { hoard_names(make_symlink_with_attribute, 16000); }

// Each socket is in flight in the one before, so one close ends them all.
TEST(descriptors_in_flight) {
    int first[2], next[2];
    CHECK_EQ(make_sockets(first), 0);
    struct {
        struct cmsghdr header;
        int fd;
    } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 0};
    struct msghdr message = {.msg_control = &control, .msg_controllen = sizeof control};
    int to_last = first[0];
    while (make_sockets(next) == 0 && (control.fd = next[1], sendmsg(to_last, &message, 0)) == 0) {
        close(next[1]);
        close(to_last);
        to_last = next[0];
    }
    CHECK_EQ(errno, ETOOMANYREFS);
    put(to_last, "still there");
    close(first[1]);
    CHECK_ERRNO(write(to_last, "x", 1), ECONNREFUSED);
}

// Each hole splits a mapping of the host's too, and the host has a limit of its own.
static void make_holes(long pages) {
    const long page = 4096;
    char *memory = mmap(NULL, pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    for (long at = 0; at < pages; at += 256) memory[at * page] = 1;
    long hole = 1;
    while (hole < pages && munmap(memory + hole * page, page) == 0) hole += 2;
    CHECK_EQ(errno, ENOMEM);
    for (long at = 0; at < pages; at += 256) CHECK_EQ(memory[at * page], 1);
}

TEST(holes_in_memory) {
    CHECK_EQ(write(open("/proc/sys/vm/max_map_count", O_WRONLY), "65530", 5), 5);
    make_holes(140000);
}

TEST(holes_that_only_the_memory_limit_bounds) {
    make_holes(800000);
    CHECK(free_megabytes() < 4);
}

// A write to a page that has been read doesn't trap, so it is charged only later, when its writer may be asleep.
TEST(pages_that_were_only_read_before) {
    const long page = 4096, kept = 48 << 20, more = 24 << 20;
    volatile char *memory = mmap(NULL, kept + more, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    for (long at = 0; at < kept; at += page) memory[at] = 1;
    dprintf(1, "output ends an epoch\n");
    usleep(50000);
    pid_t hoarder = IN_CHILD({
        for (long at = kept; at < kept + more; at += page) (void)memory[at];
        for (long at = kept; at < kept + more; at += page) memory[at] = 1;
        dprintf(1, "and so does this\n");
        sleep(60);
    });
    time_t began = time(NULL);
    CHECK_EQ(outcome_of(hoarder), -SIGKILL);
    CHECK(time(NULL) - began < 60);
}
