// eventfd, timerfd and signalfd.
#include "streams.h"

#include <stdint.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

static uint64_t take(int fd) {
    uint64_t value;
    CHECK_EQ(read(fd, &value, 8), 8);
    return value;
}

TEST(an_eventfd_adds_up) {
    int fd = eventfd(2, EFD_NONBLOCK);
    CHECK_EQ(eventfd_write(fd, 3), 0);
    CHECK_EQ(events_now(fd), POLLIN | POLLOUT);
    CHECK_ERRNO(read(fd, &fd, 4), EINVAL);
    CHECK_EQ(take(fd), 5);
    CHECK_ERRNO(read(fd, &(uint64_t){0}, 8), EAGAIN);
    CHECK_ERRNO(eventfd_write(fd, UINT64_MAX), EINVAL);
    CHECK_EQ(eventfd_write(fd, UINT64_MAX - 1), 0);
    CHECK_EQ(events_now(fd), POLLIN);
    CHECK_ERRNO(eventfd_write(fd, 1), EAGAIN);
    CHECK_ERRNO(eventfd(0, 2), EINVAL);
}

TEST(a_semaphore_eventfd_counts_down_and_blocks) {
    int fd = eventfd(0, EFD_SEMAPHORE);
    pid_t writer = IN_CHILD(CHECK_EQ(eventfd_write(fd, 2), 0));
    CHECK_EQ(take(fd), 1);
    CHECK_EQ(take(fd), 1);
    CHECK_EQ(events_now(fd), POLLOUT);
    reap(writer);
}

TEST(a_timerfd_expires_once) {
    int fd = timerfd_create(CLOCK_MONOTONIC, 0);
    struct itimerspec setting = {.it_value = {0, 30000000}};
    long start = milliseconds();
    CHECK_EQ(timerfd_settime(fd, 0, &setting, NULL), 0);
    CHECK_EQ(take(fd), 1);
    CHECK(milliseconds() - start >= 30);
    CHECK_EQ(events_now(fd), 0);
    CHECK_EQ(timerfd_gettime(fd, &setting), 0);
    CHECK_EQ(setting.it_value.tv_sec + setting.it_value.tv_nsec, 0);
}

TEST(a_timerfd_that_a_change_of_the_clock_would_cancel_expires) {
    int fd = timerfd_create(CLOCK_REALTIME, 0);
    struct itimerspec setting = {0};
    clock_gettime(CLOCK_REALTIME, &setting.it_value);
    CHECK_EQ(timerfd_settime(fd, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &setting, NULL), 0);
    CHECK_EQ(take(fd), 1);
    CHECK_ERRNO(timerfd_settime(fd, 4, &setting, NULL), EINVAL);
}

TEST(a_periodic_timerfd_counts_missed_periods) {
    int fd = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK);
    struct itimerspec setting = {{100, 0}, {time(NULL) - 250, 0}}, old;
    CHECK_EQ(timerfd_settime(fd, TFD_TIMER_ABSTIME, &setting, NULL), 0);
    await_events(fd, POLLIN);
    CHECK_EQ(take(fd), 3);
    CHECK_ERRNO(read(fd, &old, 8), EAGAIN);
    CHECK_EQ(timerfd_settime(fd, 0, &(struct itimerspec){0}, &old), 0);
    CHECK_EQ(old.it_interval.tv_sec, 100);
    CHECK(old.it_value.tv_sec > 0 && old.it_value.tv_sec <= 50);
}

TEST(a_timerfd_wakes_an_epoll_each_period) {
    int fd = timerfd_create(CLOCK_MONOTONIC, 0), epoll = epoll_create(1);
    struct epoll_event event = {.events = EPOLLIN | EPOLLET};
    CHECK_EQ(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event), 0);
    CHECK_EQ(timerfd_settime(fd, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, NULL), 0);
    for (int round = 0; round < 3; round++) {
        CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1);
        CHECK(take(fd) >= 1);
    }
}

TEST(timerfd_refuses_bad_arguments) {
    CHECK_ERRNO(timerfd_create(CLOCK_PROCESS_CPUTIME_ID, 0), EINVAL);
    CHECK_ERRNO(timerfd_create(CLOCK_MONOTONIC, 1), EINVAL);
    int fd = timerfd_create(CLOCK_MONOTONIC, 0);
    CHECK_ERRNO(timerfd_settime(fd, 0, &(struct itimerspec){.it_value = {0, -1}}, NULL), EINVAL);
    CHECK_ERRNO(syscall(SYS_timerfd_settime, fd, 0, unmapped, NULL), EFAULT);
    CHECK_ERRNO(timerfd_gettime(eventfd(0, 0), &(struct itimerspec){0}), EINVAL);
    CHECK_ERRNO(write(fd, &(uint64_t){1}, 8), EINVAL);
}

static int blocked_signalfd(int number, int flags) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, number);
    sigprocmask(SIG_BLOCK, &set, NULL);
    return signalfd(-1, &set, flags);
}

TEST(a_signalfd_takes_the_signals_of_its_mask) {
    int fd = blocked_signalfd(SIGRTMIN, SFD_NONBLOCK), other = blocked_signalfd(SIGUSR2, 0);
    struct signalfd_siginfo info[3];
    CHECK_ERRNO(read(fd, info, sizeof info), EAGAIN);
    for (int value = 7; value < 9; value++) sigqueue(getpid(), SIGRTMIN, (union sigval){value});
    CHECK_EQ(events_now(fd), POLLIN);
    CHECK_EQ(events_now(other), 0);
    CHECK_ERRNO(read(fd, info, 8), EINVAL);
    CHECK_EQ(read(fd, info, sizeof info), 2 * sizeof *info);
    CHECK_EQ(info[0].ssi_signo, SIGRTMIN);
    CHECK_EQ(info[0].ssi_pid, getpid());
    CHECK_EQ(info[1].ssi_int, 8);
}

TEST(a_signalfd_wakes_an_epoll_when_a_child_exits) {
    int fd = blocked_signalfd(SIGCHLD, 0), epoll = epoll_create(1);
    struct epoll_event event = {.events = EPOLLIN};
    struct signalfd_siginfo info;
    CHECK_EQ(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event), 0);
    pid_t child = IN_CHILD(usleep(10000), _exit(3));
    CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1);
    CHECK_EQ(read(fd, &info, sizeof info), sizeof info);
    CHECK_EQ(info.ssi_pid, child);
    CHECK_EQ(info.ssi_code, CLD_EXITED);
    CHECK_EQ(info.ssi_status, 3);
}
