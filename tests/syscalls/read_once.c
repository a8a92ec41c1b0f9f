// A call that sleeps goes on with the arguments, flags and files that it began with.
#include "sleepers.h"

#include <mqueue.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/select.h>

// More than a sleeper's record lists, so that a restore makes the call again.
enum { PAIRS = 6, SIZE = 1 << 20 };
static int pairs[PAIRS][2];
static struct pollfd list[PAIRS];
static fd_set set;
static char bytes[SIZE];
static const struct timespec *timeout;

static void make_pairs(void) {
    for (int i = 0; i < PAIRS; i++) {
        CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pairs[i]), 0);
        list[i] = (struct pollfd){.fd = pairs[i][0], .events = POLLIN};
        FD_SET(pairs[i][0], &set);
    }
}

static long select_all(void) { return select(64, &set, NULL, NULL, NULL); }
static long poll_all(void) { return poll(list, PAIRS, -1); }

TEST(select_sleeps_on_when_a_descriptor_is_closed) {
    int ends[2];
    make_pairs();
    CHECK_EQ(pipe(ends), 0);
    FD_SET(ends[0], &set);
    struct caller *sleeper = start_sleeper(select_all);
    close(pairs[1][0]), close(ends[0]);
    usleep(20000);
    CHECK(!sleeper->has_ended);
    put(pairs[0][1], "x");
    CHECK(result_of(sleeper) > 0 && FD_ISSET(pairs[0][0], &set));
}

TEST(poll_keeps_a_closed_file_and_is_woken_by_it) {
    make_pairs();
    struct caller *sleeper = start_sleeper(poll_all);
    close(pairs[1][0]);
    CHECK(!(events_now(pairs[1][1]) & POLLHUP) && !sleeper->has_ended);
    close(pairs[1][1]);
    CHECK_EQ(result_of(sleeper), 1);
    CHECK_EQ(list[1].revents, POLLNVAL);
}

TEST(poll_is_not_woken_by_a_new_file_with_an_old_number) {
    int newcomer[2];
    make_pairs();
    CHECK_EQ(pipe(newcomer), 0);
    put(newcomer[1], "x");
    struct caller *sleeper = start_sleeper(poll_all);
    dup2(newcomer[0], pairs[1][0]);
    usleep(20000);
    CHECK(!sleeper->has_ended);
    put(pairs[0][1], "x");
    CHECK_EQ(result_of(sleeper), 2);
    await_events(pairs[1][1], POLLHUP);
}

TEST(poll_does_not_keep_the_other_end_of_its_pipe) {
    int ends[2];
    make_pairs();
    CHECK_EQ(pipe(ends), 0);
    list[0].fd = ends[0];
    struct caller *sleeper = start_sleeper(poll_all);
    close(ends[1]);
    CHECK(events_now(ends[0]) & POLLHUP);
    CHECK_EQ(result_of(sleeper), 1);
}

TEST(select_reads_its_sets_once) {
    make_pairs();
    struct caller *sleeper = start_sleeper(select_all);
    FD_ZERO(&set);
    FD_SET(63, &set);
    put(pairs[2][1], "x");
    CHECK(result_of(sleeper) == 1 && FD_ISSET(pairs[2][0], &set));
}

TEST(poll_reads_its_list_once_and_writes_only_answers) {
    make_pairs();
    struct caller *sleeper = start_sleeper(poll_all);
    list[0].events = POLLOUT, list[2].fd = -1;
    put(pairs[2][1], "x");
    CHECK_EQ(result_of(sleeper), 1);
    CHECK(list[0].revents == 0 && list[2].revents == POLLIN);
    CHECK(list[0].events == POLLOUT && list[2].fd == -1);
}

static long poll_for_a_time(void) { return syscall(SYS_ppoll, list, PAIRS, timeout, NULL, 8); }

TEST(ppoll_looks_at_its_timeout_and_its_limit_once) {
    struct timespec span = {.tv_sec = 600};
    make_pairs();
    timeout = &span;
    struct caller *sleeper = start_sleeper(poll_for_a_time);
    span.tv_nsec = -1;
    struct rlimit limit;
    CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, limit.rlim_max}));
    put(pairs[0][1], "x");
    CHECK_EQ(result_of(sleeper), 1);
    CHECK_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    timeout = NULL;
}

static struct iovec piece = {bytes, 1};
static struct msghdr header = {.msg_iov = &piece, .msg_iovlen = 1};
static long read_piece(void) { return readv(pairs[0][0], &piece, 1); }
static long receive_piece(void) { return recvmsg(pairs[0][0], &header, 0); }

static void check_that_pieces_are_read_once(long (*call)(void)) {
    make_pairs();
    struct caller *reader = start_sleeper(call);
    piece.iov_base = bytes + 1, header.msg_iovlen = 0;
    put(pairs[0][1], "x");
    CHECK_EQ(result_of(reader), 1);
    CHECK(bytes[0] == 'x' && bytes[1] == 0 && header.msg_iovlen == 0);
}

TEST(readv_reads_its_vector_once) { check_that_pieces_are_read_once(read_piece); }
TEST(recvmsg_reads_its_header_once) { check_that_pieces_are_read_once(receive_piece); }

TEST(a_later_call_reads_the_same_place_anew) {
    make_pairs();
    for (int i = 0; i < 2; i++) {
        piece.iov_base = bytes + i;
        struct caller *reader = start_sleeper(read_piece);
        put(pairs[0][1], i ? "b" : "a");
        CHECK_EQ(result_of(reader), 1);
    }
    CHECK_TEXT(bytes, "ab");
}

static int object;
static struct flock lock = {.l_type = F_WRLCK, .l_len = 1};
static long lock_record(void) { return fcntl(object, F_SETLKW, &lock); }

TEST(a_record_lock_is_read_once) {
    int holder = make_file("file", "");
    object = open("file", O_RDWR);
    CHECK_EQ(fcntl(holder, F_OFD_SETLK, &lock), 0);
    struct caller *locker = start_sleeper(lock_record);
    lock.l_type = F_UNLCK;
    CHECK_EQ(fcntl(holder, F_OFD_SETLK, &lock), 0);
    CHECK_EQ(result_of(locker), 0);
    lock.l_type = F_WRLCK;
    CHECK_ERRNO(fcntl(holder, F_OFD_SETLK, &lock), EAGAIN);
}

static struct { long kind; char text[8192]; } letter = {1, "mine"};
static long send_letter(void) { return msgsnd(object, &letter, sizeof letter.text, 0); }

TEST(msgsnd_reads_its_message_once) {
    object = msgget(IPC_PRIVATE, 0600);
    while (msgsnd(object, &letter, sizeof letter.text, IPC_NOWAIT) == 0) {}
    letter.kind = 2;
    struct caller *sender = start_sleeper(send_letter);
    CHECK(msgrcv(object, &letter, sizeof letter.text, 1, 0) > 0 && result_of(sender) == 0);
    long received = msgrcv(object, &letter, sizeof letter.text, 2, IPC_NOWAIT);
    CHECK(!msgctl(object, IPC_RMID, NULL) && received > 0);
}

static long post_byte(void) { return mq_send(object, bytes, 1, 0); }

TEST(mq_send_reads_its_message_once) {
    char name[64];
    sprintf(name, "/once-%d", getpid());
    object = mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
    CHECK(!mq_unlink(name) && !mq_send(object, "a", 1, 0));
    bytes[0] = 'b';
    struct caller *sender = start_sleeper(post_byte);
    bytes[0] = 'c';
    CHECK(mq_receive(object, name, 1, NULL) == 1 && result_of(sender) == 0);
    CHECK(mq_receive(object, name, 1, NULL) == 1 && name[0] == 'b');
}

static long write_much(void) { return write(pairs[0][0], bytes, SIZE); }

TEST(a_write_to_a_socket_looks_at_o_nonblock_once) {
    make_pairs();
    struct caller *writer = start_sleeper(write_much);
    make_nonblocking(pairs[0][0]), close(pairs[0][0]);
    while (read(pairs[0][1], bytes, SIZE / 8) > 0) usleep(20000);
    CHECK_EQ(result_of(writer), SIZE);
}

static long receive_two(void) { return recv(pairs[0][0], bytes, 2, MSG_WAITALL); }

TEST(a_read_of_a_socket_looks_at_its_timeout_once) {
    make_pairs();
    struct caller *reader = start_sleeper(receive_two);
    CHECK_EQ(setsockopt(pairs[0][0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_usec = 1}, sizeof(struct timeval)), 0);
    put(pairs[0][1], "a"), usleep(50000), put(pairs[0][1], "b");
    CHECK_EQ(result_of(reader), 2);
}
