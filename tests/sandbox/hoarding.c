// A program that fills the kernel's buffers without end is refused, and can go on afterwards.
// Linux has other limits, so these run only in the sandbox, with little memory.
#include "../syscalls/streams.h"
#include <sys/mman.h>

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
TEST(holes_in_memory) {
    const long page = 4096, pages = 140000;
    char *memory = mmap(NULL, pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    for (long at = 0; at < pages; at += 256) memory[at * page] = 1;
    long hole = 1;
    while (hole < pages && munmap(memory + hole * page, page) == 0) hole += 2;
    CHECK_EQ(errno, ENOMEM);
    for (long at = 0; at < pages; at += 256) CHECK_EQ(memory[at * page], 1);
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
