// Calls that are ended, or disturbed, before they have done all that they were asked for.
#include "sleepers.h"

#include <sys/sendfile.h>

enum { LARGE = 12 << 20 };
static char bytes[LARGE];
static int ends[2], file;

static void reset(int fd) {
    CHECK_EQ(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)), 0);
    close(fd);
}

static void check_reset_outlasts(long (*call)(void)) {
    struct caller *caller = start_sleeper(call);
    reset(ends[1]);
    CHECK(result_of(caller) > 0);
    CHECK_ERRNO(recv(ends[0], bytes, 1, 0), ECONNRESET);
}

static long receive_all(void) { return recv(ends[0], bytes, 100, MSG_WAITALL); }
static long send_all(void) { return send(ends[0], bytes, LARGE, MSG_NOSIGNAL); }
static long send_file(void) { return sendfile(ends[0], file, NULL, LARGE); }

static long receive_two(void) {
    struct iovec room = {bytes, 100};
    struct mmsghdr batch[2] = {{{.msg_iov = &room, .msg_iovlen = 1}}, {{.msg_iov = &room, .msg_iovlen = 1}}};
    return recvmmsg(ends[0], batch, 2, 0, NULL);
}

TEST(a_reset_is_reported_after_part_of_a_message) {
    tcp_pair(ends), put(ends[1], "part");
    check_reset_outlasts(receive_all);
}

TEST(a_reset_is_reported_after_part_of_a_batch) {
    tcp_pair(ends), put(ends[1], "part");
    check_reset_outlasts(receive_two);
}

static void narrow_tcp_pair(void) {
    tcp_pair(ends);
    set_option(ends[0], SOL_SOCKET, SO_SNDBUF, 1 << 16), set_option(ends[1], SOL_SOCKET, SO_RCVBUF, 1 << 16);
}

TEST(a_reset_is_reported_after_part_of_a_send) {
    narrow_tcp_pair();
    check_reset_outlasts(send_all);
}

static void set_timeout(int fd, int name) {
    CHECK_EQ(setsockopt(fd, SOL_SOCKET, name, &(struct timeval){0, 50000}, sizeof(struct timeval)), 0);
}

TEST(sendfile_and_splice_keep_to_a_sockets_timeouts) {
    int conduit[2];
    long sent;
    alarm(100);
    narrow_tcp_pair();
    set_timeout(ends[0], SO_SNDTIMEO), set_timeout(ends[0], SO_RCVTIMEO);
    CHECK_EQ(ftruncate(file = make_file("file", ""), LARGE), 0);
    while ((sent = send_file()) > 0) CHECK(sent < LARGE);
    CHECK_EQ(errno, EAGAIN);
    CHECK_EQ(pipe(conduit), 0);
    CHECK_ERRNO(splice(ends[0], NULL, conduit[1], NULL, 100, 0), EAGAIN);
}

static pthread_mutex_t mutex;
static long take_mutex(void) { return pthread_mutex_lock(&mutex); }

TEST(a_thread_that_waits_for_an_inheriting_mutex_runs_handlers_and_waits_on) {
    pthread_mutexattr_t kind;
    alarm(100);
    CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT));
    CHECK(!pthread_mutex_init(&mutex, &kind) && !take_mutex());
    catch_signal(SIGUSR1, 0);
    struct caller *waiter = start_sleeper(take_mutex);
    pthread_kill(waiter->thread, SIGUSR1);
    while (!signals_caught) usleep(1000);
    usleep(20000);
    CHECK(!waiter->has_ended);
    CHECK_EQ(pthread_mutex_unlock(&mutex), 0);
    CHECK_EQ(result_of(waiter), 0);
}
