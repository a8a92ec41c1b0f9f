// select, poll and epoll.
#include "streams.h"

#include <sys/eventfd.h>
#include <sys/select.h>
#include <sys/syscall.h>

static int ends[2];
static struct epoll_event found[8];

static int watch(int epoll, int operation, int fd, unsigned events) {
    return epoll_ctl(epoll, operation, fd, &(struct epoll_event){events, {.fd = fd}});
}

static int epoll_of(int fd, unsigned events) {
    int epoll = epoll_create1(0);
    CHECK_EQ(watch(epoll, EPOLL_CTL_ADD, fd, events), 0);
    return epoll;
}

static int ready(int epoll) { return epoll_wait(epoll, found, 8, 0); }

TEST(poll_reports_each_entry) {
    CHECK_EQ(pipe(ends), 0);
    int file = open("file", O_RDONLY | O_CREAT, 0600);
    struct pollfd polled[] = {
        {ends[0], POLLIN, -1}, {ends[1], POLLOUT, -1}, {-1, POLLIN, -1}, {99, 0, -1}, {file, POLLIN, -1}};
    CHECK_EQ(poll(polled, 5, -1), 3);
    CHECK_EQ(polled[0].revents, 0);
    CHECK_EQ(polled[1].revents, POLLOUT);
    CHECK_EQ(polled[2].revents, 0);
    CHECK_EQ(polled[3].revents, POLLNVAL);
    CHECK_EQ(polled[4].revents, POLLIN);
    CHECK_ERRNO(poll(unmapped, 1, 0), EFAULT);
    CHECK_ERRNO(syscall(SYS_poll, polled, 0x7fffffff, 0), EINVAL);
    CHECK_ERRNO(ppoll(polled, 1, &(struct timespec){0, -1}, NULL), EINVAL);
}

TEST(select_rewrites_its_sets) {
    fd_set readable, writable;
    CHECK_EQ(pipe(ends), 0);
    FD_ZERO(&readable);
    FD_SET(ends[0], &readable);
    FD_SET(ends[1], &readable);
    writable = readable;
    CHECK_EQ(select(ends[1] + 1, &readable, &writable, NULL, NULL), 1);
    CHECK(!FD_ISSET(ends[0], &readable) && FD_ISSET(ends[1], &writable));
    pid_t writer = IN_CHILD(put(ends[1], "x"));
    FD_SET(ends[0], &readable);
    CHECK_EQ(select(FD_SETSIZE, &readable, NULL, NULL, NULL), 1);
    reap(writer);
    FD_SET(30, &readable);
    CHECK_ERRNO(select(31, &readable, NULL, NULL, NULL), EBADF);
    CHECK_ERRNO(select(-1, NULL, NULL, NULL, NULL), EINVAL);
    CHECK_ERRNO(select(1, unmapped, NULL, NULL, NULL), EFAULT);
}

TEST(timeouts_elapse) {
    struct timeval left = {0, 20000};
    long start = milliseconds();
    CHECK_EQ(poll(NULL, 0, 20), 0);
    CHECK_EQ(select(0, NULL, NULL, NULL, &left), 0);
    CHECK_EQ(left.tv_usec, 0);
    CHECK_EQ(epoll_wait(epoll_create(1), found, 1, 20), 0);
    CHECK_EQ(epoll_pwait2(epoll_create(1), found, 1, &(struct timespec){0, 20000000}, NULL), 0);
    CHECK(milliseconds() - start >= 80);
}

TEST(a_handler_interrupts_every_poller_despite_sa_restart) {
    struct timeval left = {1000, 0};
    keep_interrupting(SA_RESTART);
    CHECK_ERRNO(poll(NULL, 0, -1), EINTR);
    CHECK_ERRNO(select(0, NULL, NULL, NULL, &left), EINTR);
    CHECK(left.tv_sec < 1000);
    CHECK_ERRNO(epoll_wait(epoll_create(1), found, 1, -1), EINTR);
}

TEST(a_temporary_mask_lasts_for_the_call) {
    sigset_t none, blocked;
    sigemptyset(&none);
    sigfillset(&blocked);
    catch_signal(SIGUSR1, 0);
    sigprocmask(SIG_BLOCK, &blocked, NULL);
    raise(SIGUSR1);
    CHECK_ERRNO(ppoll(NULL, 0, NULL, &none), EINTR);
    raise(SIGUSR1);
    CHECK_EQ(signals_caught, 1);
    CHECK_ERRNO(pselect(0, NULL, NULL, NULL, NULL, &none), EINTR);
    raise(SIGUSR1);
    CHECK_ERRNO(epoll_pwait(epoll_create(1), found, 1, -1, &none), EINTR);
    CHECK_EQ(signals_caught, 3);
    CHECK_EQ(ppoll(NULL, 0, &(struct timespec){0, 1000}, &none), 0);
    raise(SIGUSR1);
    CHECK_EQ(signals_caught, 3);
}

TEST(a_signal_comes_before_a_timeout_that_has_run_out) {
    struct timespec no_time = {0, 0}, an_instant = {0, 1};
    sigset_t none, blocked;
    sigemptyset(&none);
    sigfillset(&blocked);
    catch_signal(SIGUSR1, 0);
    sigprocmask(SIG_BLOCK, &blocked, NULL);
    raise(SIGUSR1);
    CHECK_ERRNO(ppoll(NULL, 0, &no_time, &none), EINTR);
    raise(SIGUSR1);
    CHECK_ERRNO(pselect(0, NULL, NULL, NULL, &no_time, &none), EINTR);
    raise(SIGUSR1);
    CHECK_EQ(epoll_pwait(epoll_create(1), found, 1, 0, &none), 0);
    CHECK_EQ(signals_caught, 2);
    CHECK_ERRNO(epoll_pwait2(epoll_create(1), found, 1, &an_instant, &none), EINTR);
    CHECK_EQ(signals_caught, 3);
    raise(SIGWINCH);
    CHECK_EQ(ppoll(NULL, 0, &no_time, &none), 0);
    CHECK_EQ(outcome_of(IN_CHILD(raise(SIGTERM); ppoll(NULL, 0, &no_time, &none))), -SIGTERM);
}

TEST(a_level_is_reported_while_it_lasts) {
    tcp_pair(ends);
    int epoll = epoll_of(ends[1], EPOLLIN);
    CHECK_EQ(ready(epoll), 0);
    pid_t writer = IN_CHILD(put(ends[0], "x"));
    CHECK_EQ(epoll_wait(epoll, found, 8, -1), 1);
    CHECK_EQ(ready(epoll), 1);
    CHECK_EQ(found[0].events, EPOLLIN);
    CHECK_EQ(found[0].data.fd, ends[1]);
    expect(ends[1], "x");
    CHECK_EQ(ready(epoll), 0);
    reap(writer);
}

TEST(an_edge_is_reported_once_for_each_arrival) {
    int stream[2];
    tcp_pair(stream);
    CHECK_EQ(pipe(ends), 0);
    int counter = eventfd(0, 0), pairs[][2] = {{ends[1], ends[0]}, {stream[0], stream[1]}, {counter, counter}};
    for (int i = 0; i < 3; i++) {
        int epoll = epoll_of(pairs[i][1], EPOLLIN | EPOLLET);
        for (int round = 0; round < 2; round++) {
            put(pairs[i][0], "12345678");
            CHECK_EQ(epoll_wait(epoll, found, 8, -1), 1);
            CHECK_EQ(ready(epoll), 0);
        }
        CHECK_EQ(watch(epoll, EPOLL_CTL_MOD, pairs[i][1], EPOLLIN | EPOLLET), 0);
        CHECK_EQ(ready(epoll), 1);
    }
}

TEST(room_to_write_is_an_edge) {
    static char block[1 << 20];
    tcp_pair(ends);
    make_nonblocking(ends[0]);
    set_option(ends[0], SOL_SOCKET, SO_SNDBUF, 32768);
    int epoll = epoll_of(ends[0], EPOLLOUT | EPOLLET);
    CHECK_EQ(ready(epoll), 1);
    long sent = 0, count;
    while ((count = write(ends[0], block, sizeof block)) > 0) sent += count;
    while (sent > 0) sent -= read(ends[1], block, sizeof block);
    CHECK_EQ(epoll_wait(epoll, found, 8, -1), 1);
}

TEST(a_oneshot_needs_rearming) {
    int fd = eventfd(1, 0), epoll = epoll_of(fd, EPOLLIN | EPOLLONESHOT);
    CHECK_EQ(ready(epoll), 1);
    eventfd_write(fd, 1);
    CHECK_EQ(ready(epoll), 0);
    CHECK_EQ(watch(epoll, EPOLL_CTL_MOD, fd, EPOLLIN | EPOLLONESHOT), 0);
    CHECK_EQ(ready(epoll), 1);
}

TEST(a_hangup_needs_no_asking) {
    CHECK_EQ(pipe(ends), 0);
    int epoll = epoll_of(ends[0], 0);
    close(ends[1]);
    CHECK_EQ(ready(epoll), 1);
    CHECK_EQ(found[0].events, EPOLLHUP);
}

TEST(an_interest_lasts_until_the_last_descriptor_closes) {
    int fd = eventfd(1, 0), epoll = epoll_of(fd, EPOLLIN), copy = dup(fd);
    CHECK_EQ(watch(epoll, EPOLL_CTL_ADD, copy, EPOLLIN), 0);
    close(fd);
    CHECK_EQ(ready(epoll), 2);
    CHECK_EQ(eventfd(0, 0), fd);
    CHECK_EQ(watch(epoll, EPOLL_CTL_ADD, fd, EPOLLIN), 0);
    close(copy);
    CHECK_EQ(ready(epoll), 0);
}

TEST(ready_descriptors_take_turns) {
    int epoll = epoll_create(1), seen = 0;
    for (int i = 0; i < 4; i++) CHECK_EQ(watch(epoll, EPOLL_CTL_ADD, eventfd(1, 0), EPOLLIN), 0);
    for (int i = 0; i < 4; i++) {
        CHECK_EQ(epoll_wait(epoll, found, 1, 0), 1);
        seen |= 1 << (found[0].data.fd - epoll - 1);
    }
    CHECK_EQ(seen, 15);
}

TEST(epolls_nest_without_loops) {
    int fd = eventfd(0, 0), inner = epoll_of(fd, EPOLLIN), outer = epoll_of(inner, EPOLLIN);
    CHECK_ERRNO(watch(inner, EPOLL_CTL_ADD, outer, EPOLLIN), ELOOP);
    CHECK_EQ(events_now(outer), 0);
    pid_t writer = IN_CHILD(eventfd_write(fd, 1));
    CHECK_EQ(epoll_wait(outer, found, 8, -1), 1);
    CHECK_EQ(events_now(inner), POLLIN);
    reap(writer);
    int top = epoll_create(1), depth = 0;
    for (int next; watch(next = epoll_create(1), EPOLL_CTL_ADD, top, EPOLLIN) == 0; top = next) CHECK(++depth < 8);
    CHECK_EQ(errno, ELOOP);
}

TEST(every_exclusive_waiter_gets_its_turn) {
    int fd = eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK);
    pid_t waiters[3];
    for (int i = 0; i < 3; i++)
        waiters[i] = IN_CHILD({
            int epoll = epoll_of(fd, EPOLLIN | EPOLLEXCLUSIVE);
            do CHECK_EQ(epoll_wait(epoll, found, 1, -1), 1);
            while (eventfd_read(fd, &(eventfd_t){0}));
        });
    for (int i = 0; i < 3; i++) {
        int status;
        eventfd_write(fd, 1);
        pid_t done = wait(&status);
        CHECK(!status && (done == waiters[0] || done == waiters[1] || done == waiters[2]));
    }
}

TEST(a_faulting_wait_loses_no_edge) {
    int epoll = epoll_of(eventfd(1, 0), EPOLLIN | EPOLLET);
    CHECK_ERRNO(epoll_wait(epoll, unmapped, 1, 0), EFAULT);
    CHECK_EQ(ready(epoll), 1);
}

TEST(epoll_refuses_bad_arguments) {
    int fd = eventfd(0, 0), epoll = epoll_of(fd, EPOLLIN), other = eventfd(0, 0);
    CHECK_ERRNO(epoll_create(0), EINVAL);
    CHECK_ERRNO(epoll_create1(1), EINVAL);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_ADD, fd, 0), EEXIST);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_MOD, other, 0), ENOENT);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_DEL, other, 0), ENOENT);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_ADD, epoll, 0), EINVAL);
    CHECK_ERRNO(watch(epoll, 9, fd, 0), EINVAL);
    CHECK_ERRNO(watch(fd, EPOLL_CTL_ADD, other, 0), EINVAL);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_ADD, 99, 0), EBADF);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_ADD, open("file", O_CREAT, 0600), 0), EPERM);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_MOD, fd, EPOLLEXCLUSIVE), EINVAL);
    CHECK_ERRNO(watch(epoll, EPOLL_CTL_ADD, other, EPOLLEXCLUSIVE | EPOLLONESHOT), EINVAL);
    CHECK_ERRNO(epoll_ctl(epoll, EPOLL_CTL_ADD, other, unmapped), EFAULT);
    CHECK_ERRNO(syscall(SYS_epoll_wait, epoll, found, 0, 0), EINVAL);
    CHECK_ERRNO(epoll_wait(fd, found, 1, 0), EINVAL);
    CHECK_EQ(epoll_ctl(epoll, EPOLL_CTL_DEL, fd, NULL), 0);
}

TEST(a_poll_of_many_descriptors_times_out_and_then_wakes_for_the_last) {
    struct pollfd polled[40];
    int ends[2];
    for (int i = 0; i < 40; i++) {
        CHECK_EQ(pipe(ends), 0);
        polled[i] = (struct pollfd){.fd = ends[0], .events = POLLIN};
    }
    CHECK_EQ(poll(polled, 40, 30), 0);
    pid_t writer = IN_CHILD(usleep(30000); CHECK_EQ(write(ends[1], "", 1), 1));
    CHECK_EQ(poll(polled, 40, -1), 1);
    CHECK_EQ(polled[39].revents, POLLIN);
    CHECK_EQ(outcome_of(writer), 0);
}
