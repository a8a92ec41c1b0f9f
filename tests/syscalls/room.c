// Who is told when there is room to write again, and who gets it.
#include "sleepers.h"

#include <sys/un.h>
#include <termios.h>

enum { LONG_WRITE = 150000 };
static int ends[2];
static char bytes[1 << 15];
static sigset_t news;

static void fill(int fd) {
    while (write(fd, bytes, sizeof bytes) > 0) {}
    CHECK_EQ(errno, EAGAIN);
}

static void drain(int fd) {
    make_nonblocking(fd);
    while (read(fd, bytes, sizeof bytes) > 0) {}
}

static void ask_for_signals(int fd) {
    sigaddset(&news, SIGRTMIN), sigprocmask(SIG_BLOCK, &news, NULL);
    CHECK(!fcntl(fd, F_SETOWN, getpid()) && !fcntl(fd, F_SETSIG, SIGRTMIN) && !fcntl(fd, F_SETFL, O_NONBLOCK | O_ASYNC));
}

// Zero if none waits.
static int next_code(void) {
    siginfo_t info;
    return sigtimedwait(&news, &info, &(struct timespec){0}) > 0 ? info.si_code : 0;
}

TEST(a_full_unix_stream_signals_room_once) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    ask_for_signals(ends[1]);
    fill(ends[1]), drain(ends[0]);
    CHECK_EQ(next_code(), POLL_OUT);
    put(ends[1], "x"), drain(ends[0]);
    CHECK_EQ(next_code(), 0);
}

static int poller;
static int has_room_by_poll(void) { return events_now(ends[1]) & POLLOUT; }
static int has_room_by_epoll(void) { return epoll_wait(poller, &(struct epoll_event){0}, 1, 0); }

static void check_that_room_is_signalled_after(int (*has_room)(void)) {
    static char datagram[30000];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends), 0);
    CHECK_EQ(epoll_ctl(poller = epoll_create(1), EPOLL_CTL_ADD, ends[1], &(struct epoll_event){.events = EPOLLOUT}), 0);
    ask_for_signals(ends[1]);
    while (has_room()) CHECK_EQ(write(ends[1], datagram, sizeof datagram), sizeof datagram);
    while (read(ends[0], datagram, sizeof datagram) > 0) continue;
    CHECK_EQ(next_code(), POLL_OUT);
}

TEST(a_datagram_socket_that_poll_found_full_signals_room) { check_that_room_is_signalled_after(has_room_by_poll); }
TEST(a_datagram_socket_that_epoll_found_full_signals_room) { check_that_room_is_signalled_after(has_room_by_epoll); }

TEST(a_unix_stream_signals_a_hang_up_only_once_both_ways_are_shut) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    ask_for_signals(ends[1]);
    CHECK_EQ(shutdown(ends[0], SHUT_WR), 0);
    CHECK_EQ(next_code(), POLL_IN);
    close(ends[0]);
    CHECK_EQ(next_code(), POLL_HUP);
}

TEST(a_pipe_signals_each_read_and_the_end_of_its_reader) {
    CHECK_EQ(pipe(ends), 0);
    ask_for_signals(ends[1]);
    put(ends[1], "x"), expect(ends[0], "x");
    CHECK_EQ(next_code(), POLL_OUT);
    close(ends[0]);
    CHECK_EQ(next_code(), POLL_OUT);
}

// The master, and then the slave.
static void open_raw_terminal(int least, int tenths) {
    struct termios settings;
    ends[0] = posix_openpt(O_RDWR | O_NOCTTY);
    CHECK(!unlockpt(ends[0]) && !tcgetattr(ends[1] = open(ptsname(ends[0]), O_RDWR | O_NOCTTY), &settings));
    cfmakeraw(&settings);
    settings.c_cc[VMIN] = least, settings.c_cc[VTIME] = tenths;
    CHECK_EQ(tcsetattr(ends[1], TCSANOW, &settings), 0);
}

TEST(a_full_terminal_signals_room) {
    siginfo_t info;
    open_raw_terminal(1, 0);
    ask_for_signals(ends[1]);
    fill(ends[1]);
    do drain(ends[0]);
    while (sigtimedwait(&news, &info, &(struct timespec){.tv_nsec = 10000000}) < 0);
    CHECK_EQ(info.si_code, POLL_OUT);
}

static void check_that_long_writes_stay_whole(int from, int to) {
    static char text[LONG_WRITE];
    pid_t writers[2];
    for (int i = 0; i < 2; i++) {
        memset(text, 'a' + i, sizeof text);
        await_sleep(writers[i] = IN_CHILD(CHECK_EQ(write(from, text, sizeof text), sizeof text)));
    }
    for (int i = 0; i < 2; i++) {
        for (long got = 0, more; got < LONG_WRITE; got += more) CHECK((more = read(to, text + got, LONG_WRITE - got)) > 0);
        CHECK_EQ(memcmp(text, text + 1, LONG_WRITE - 1), 0);
    }
    reap(writers[0]), reap(writers[1]);
}

TEST(long_writes_to_a_slave_are_not_mixed) { open_raw_terminal(1, 0), check_that_long_writes_stay_whole(ends[1], ends[0]); }
TEST(long_writes_to_a_master_are_not_mixed) { open_raw_terminal(1, 0), check_that_long_writes_stay_whole(ends[0], ends[1]); }

static long write_mark(void) { return write(ends[1], "!", 1); }

static void check_that_a_writer_gives_way(int signal) {
    static char zeros[4 << 20];
    open_raw_terminal(1, 0);
    pid_t first = IN_CHILD(write(ends[1], zeros, sizeof zeros));
    await_events(ends[0], POLLIN), await_sleep(first);
    struct caller *second = start_sleeper(write_mark);
    kill(first, signal);
    for (long count = 0; !memchr(bytes, '!', count);) CHECK((count = read(ends[0], bytes, sizeof bytes)) > 0);
    CHECK_EQ(result_of(second), 1);
    kill(first, SIGKILL);
    CHECK_EQ(outcome_of(first), -SIGKILL);
}

TEST(a_stopped_writer_leaves_a_terminal_to_others) { check_that_a_writer_gives_way(SIGSTOP); }
TEST(a_killed_writer_leaves_a_terminal_to_others) { check_that_a_writer_gives_way(SIGKILL); }

TEST(a_terminal_is_ready_only_with_as_many_bytes_as_a_read_waits_for) {
    open_raw_terminal(2, 0);
    put(ends[0], "a");
    CHECK_EQ(events_now(ends[1]), POLLOUT);
    put(ends[0], "b"), await_events(ends[1], POLLIN);
}

static long read_keys(void) { return read(ends[1], bytes, 8); }

// On a slow machine the second byte comes too late, here and in the batch below.
TEST(a_terminals_timer_counts_from_the_last_byte) {
    open_raw_terminal(8, 5);
    struct caller *reader = start_sleeper(read_keys);
    put(ends[0], "a"), usleep(250000);
    long before = milliseconds();
    put(ends[0], "b");
    long count = result_of(reader);
    CHECK(count == 1 || (count == 2 && milliseconds() - before > 450));
}

static struct timespec patience = {.tv_sec = 600};
static long receive_batch(void) { return recvmmsg(ends[0], (struct mmsghdr[2]){0}, 2, 0, &patience); }

TEST(a_sockets_timeout_counts_for_each_message_of_a_batch) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
    CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_usec = 500000}, sizeof(struct timeval)), 0);
    struct caller *reader = start_call(receive_batch);
    usleep(250000);
    long before = milliseconds();
    put(ends[1], "x");
    long count = result_of(reader);
    CHECK(count == -1 || (count == 1 && milliseconds() - before > 450 && patience.tv_sec > 400));
}

TEST(a_larger_send_buffer_wakes_a_writer) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
    set_option(ends[1], SOL_SOCKET, SO_SNDBUF, 4096);
    fill(ends[1]), fcntl(ends[1], F_SETFL, 0);
    struct caller *writer = start_sleeper(write_mark);
    set_option(ends[1], SOL_SOCKET, SO_SNDBUF, 100000);
    CHECK_EQ(result_of(writer), 1);
}

static void check_that_an_unconnected_sender_gets_an_edge(void (*make_room)(int)) {
    struct sockaddr_un name = {AF_UNIX, "sink"};
    struct epoll_event event = {.events = EPOLLOUT | EPOLLET};
    int sink = socket(AF_UNIX, SOCK_DGRAM, 0), sender = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0), epoll = epoll_create1(0);
    CHECK(!bind(sink, ADDRESS(name)) && !epoll_ctl(epoll, EPOLL_CTL_ADD, sender, &event));
    CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 1);
    while (sendto(sender, bytes, sizeof bytes, 0, ADDRESS(name)) > 0) {}
    CHECK_EQ(errno, EAGAIN);
    epoll_wait(epoll, &event, 1, 0);
    make_room(sink);
    CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 1);
}

static void shut(int fd) { close(fd); }

TEST(an_unconnected_sender_gets_an_edge_when_its_receiver_has_read) { check_that_an_unconnected_sender_gets_an_edge(drain); }
TEST(an_unconnected_sender_gets_an_edge_when_its_receiver_closes) { check_that_an_unconnected_sender_gets_an_edge(shut); }

TEST(only_a_shutdown_that_ends_its_input_is_signalled_to_a_peer) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    ask_for_signals(ends[1]);
    CHECK(!shutdown(ends[0], SHUT_RD) && !shutdown(ends[1], SHUT_RDWR) && next_code() == 0);
    CHECK(!shutdown(ends[0], SHUT_WR) && next_code() == POLL_IN);
    CHECK(!shutdown(ends[0], SHUT_RDWR) && next_code() == POLL_HUP && next_code() == 0);
}

TEST(a_signal_has_the_whole_band_of_its_code) {
    siginfo_t info;
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    ask_for_signals(ends[1]);
    fill(ends[1]), close(ends[0]);
    CHECK(sigwaitinfo(&news, &info) > 0 && info.si_band == (POLLHUP | POLLERR));
    CHECK(sigwaitinfo(&news, &info) > 0 && info.si_band == (POLLOUT | POLLWRNORM | POLLWRBAND));
}
