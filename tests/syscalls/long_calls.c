// Calls with much to do, which must seem to do it all at once.
#include "sleepers.h"

#include <sys/eventfd.h>
#include <sys/resource.h>

enum { LARGE = 3 << 20 };
static char bytes[4 * LARGE];

static void ignore(int signal) { (void)signal; }

static void check_blocks_are_whole(int fd) {
    CHECK_EQ(pread(fd, bytes, sizeof bytes, 0), sizeof bytes);
    for (long at = 0; at < (long)sizeof bytes; at++) CHECK_EQ(bytes[at], bytes[at - at % LARGE]);
}

static void write_together(int fd) {
    int start[2];
    pid_t writers[4];
    CHECK_EQ(pipe(start), 0);
    for (int i = 0; i < 4; i++)
        writers[i] = IN_CHILD({
            memset(bytes, 'a' + i, LARGE);
            close(start[1]);
            int own = fd >= 0 ? fd : open("log", O_WRONLY | O_APPEND);
            CHECK_EQ(read(start[0], &i, 1), 0);
            CHECK_EQ(write(own, bytes, LARGE), LARGE);
        });
    usleep(100000);
    close(start[1]);
    for (int i = 0; i < 4; i++) reap(writers[i]);
}

TEST(large_appends_do_not_mingle) {
    int fd = make_file("log", "");
    write_together(-1);
    check_blocks_are_whole(fd);
}

TEST(large_writes_at_one_position_do_not_mingle) {
    int fd = make_file("log", "");
    write_together(fd);
    check_blocks_are_whole(fd);
}

static int shared_file;
static long write_all(void) { return write(shared_file, bytes, sizeof bytes); }

// Gives the file's size after something has been done to it in the middle of a write.
static long size_after(void (*meanwhile)(void), int flags) {
    shared_file = open("log", O_RDWR | O_CREAT | flags, 0600);
    memset(bytes, 'a', sizeof bytes);
    struct caller *writer = start_call(write_all);
    while (stat_of_fd(shared_file).st_size == 0) {}
    meanwhile();
    CHECK_EQ(result_of(writer), sizeof bytes);
    return stat_of_fd(shared_file).st_size;
}

static void empty_by_descriptor(void) { CHECK_EQ(ftruncate(shared_file, 0), 0); }
static void empty_by_name(void) { CHECK_EQ(truncate("log", 0), 0); }
static void empty_by_opening(void) { CHECK(open("log", O_WRONLY | O_TRUNC) >= 0); }
static void go_to_start(void) { CHECK_EQ(lseek(shared_file, 0, SEEK_SET), 0); }
static void grow(void) { CHECK_EQ(fallocate(shared_file, 0, sizeof bytes, 1), 0); }

TEST(a_large_append_is_not_torn_by_truncation) {
    CHECK_EQ(size_after(empty_by_descriptor, O_APPEND), 0);
    CHECK_EQ(size_after(empty_by_name, O_APPEND), 0);
    CHECK_EQ(size_after(empty_by_opening, O_APPEND), 0);
}

TEST(a_large_append_is_not_torn_by_fallocate) { CHECK_EQ(size_after(grow, O_APPEND), sizeof bytes + 1); }
TEST(a_large_write_is_not_torn_by_a_seek) { CHECK_EQ(size_after(go_to_start, 0), sizeof bytes); }

TEST(a_large_write_does_not_begin_to_append_half_way) {
    shared_file = make_file("log", "");
    memset(bytes, 'a', sizeof bytes);
    CHECK_EQ(ftruncate(shared_file, sizeof bytes), 0);
    struct caller *writer = start_call(write_all);
    for (char first = 0; !first;) CHECK_EQ(pread(shared_file, &first, 1, 0), 1);
    CHECK_EQ(fcntl(shared_file, F_SETFL, O_APPEND), 0);
    CHECK_EQ(result_of(writer), sizeof bytes);
    CHECK_EQ(stat_of_fd(shared_file).st_size, sizeof bytes);
}

TEST(a_process_stops_only_after_its_large_write) {
    int status;
    shared_file = open("log", O_RDWR | O_CREAT | O_APPEND, 0600);
    pid_t writer = IN_CHILD(memset(bytes, 'a', sizeof bytes); write_all(); pause());
    while (stat_of_fd(shared_file).st_size == 0) {}
    kill(writer, SIGSTOP);
    CHECK_EQ(waitpid(writer, &status, WUNTRACED), writer);
    long size = stat_of_fd(shared_file).st_size;
    put(shared_file, "b");
    kill(writer, SIGKILL);
    CHECK_EQ(size, sizeof bytes);
}

TEST(a_large_write_up_to_the_size_limit_says_how_far_it_got) {
    shared_file = make_file("log", "");
    CHECK_EQ(setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 20, 1 << 20}), 0);
    CHECK_EQ(write_all(), 1 << 20);
}

TEST(a_handler_does_not_cut_a_file_transfer_short) {
    int fd = make_file("file", "");
    CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL), 0);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){{0, 0}, {0, 500}}, NULL), 0);
    CHECK_EQ(write(fd, bytes, sizeof bytes), sizeof bytes);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){{0, 0}, {0, 500}}, NULL), 0);
    CHECK_EQ(pread(fd, bytes, sizeof bytes, 0), sizeof bytes);
}

TEST(a_large_read_takes_all_that_a_stream_has) {
    int ends[2];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
    set_option(ends[0], SOL_SOCKET, SO_SNDBUF, 1 << 20);
    for (long at = 0; at < LARGE; at++) bytes[at] = at % 251;
    long sent = write(ends[0], bytes, LARGE);
    CHECK(sent > 256 << 10);
    CHECK_EQ(read(ends[1], bytes + LARGE, LARGE), sent);
    CHECK(!memcmp(bytes, bytes + LARGE, sent));
}

TEST(a_poll_of_thousands_waits_for_any_of_them) {
    enum { MANY = 10000 };
    static struct pollfd list[MANY];
    struct rlimit limit;
    CHECK_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
    limit.rlim_cur = limit.rlim_max;
    CHECK_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    int quiet = eventfd(0, 0), first = eventfd(0, 0), last = eventfd(0, 0);
    for (int i = 0; i < MANY; i++) list[i] = (struct pollfd){i == 0 ? first : i == MANY - 1 ? last : quiet, POLLIN, 0};
    CHECK_EQ(poll(list, MANY, 20), 0);

    pid_t waker = IN_CHILD(usleep(50000); eventfd_write(first, 1));
    CHECK_EQ(poll(list, MANY, -1), 1);
    reap(waker);
    CHECK_EQ(eventfd_write(last, 1), 0);
    CHECK_EQ(poll(list, MANY, -1), 2);
    CHECK(list[0].revents == POLLIN && list[1].revents == 0 && list[MANY - 1].revents == POLLIN);

    CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL), 0);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){{0, 200000}, {0, 200000}}, NULL), 0);
    CHECK_ERRNO(poll(list + 1, MANY - 2, -1), EINTR);
}

TEST(a_process_with_many_descriptors_has_closed_them_when_it_is_reaped) {
    int ends[2];
    CHECK_EQ(pipe2(ends, O_NONBLOCK), 0);
    pid_t child = IN_CHILD(for (int i = 0; i < 600; i++) CHECK(dup(ends[1]) > 0); _exit(7));
    close(ends[1]);
    CHECK_EQ(outcome_of(child), 7);
    CHECK_EQ(read(ends[0], bytes, 1), 0);
}
