// Helpers for the tests of pipes, pollers and sockets.
#pragma once
#include "check.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

// Volatile, so that the compiler doesn't see through it.
static void *volatile unmapped = (void *)8;

static inline void reap(pid_t child) { CHECK_EQ(outcome_of(child), 0); }

static inline int events_now(int fd) {
    struct pollfd polled = {fd, POLLIN | POLLOUT | POLLPRI | POLLRDHUP, 0};
    CHECK(poll(&polled, 1, 0) >= 0);
    return polled.revents;
}

static inline void await_events(int fd, int events) {
    struct pollfd polled = {fd, events, 0};
    CHECK_EQ(poll(&polled, 1, -1), 1);
}

static inline void put(int fd, const char *text) { CHECK_EQ(write(fd, text, strlen(text)), (long)strlen(text)); }

// Checks what a single read returns.
static inline void expect(int fd, const char *text) {
    char got[256];
    CHECK_EQ(read(fd, got, sizeof got), (long)strlen(text));
    CHECK(!memcmp(got, text, strlen(text)));
}

static inline int int_ioctl(int fd, unsigned long request) {
    int value = -1;
    CHECK_EQ(ioctl(fd, request, &value), 0);
    return value;
}

static inline int get_option(int fd, int level, int name) {
    int value = -1;
    CHECK_EQ(getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}), 0);
    return value;
}

static inline void set_option(int fd, int level, int name, int value) {
    CHECK_EQ(setsockopt(fd, level, name, &value, sizeof value), 0);
}

static inline void make_nonblocking(int fd) { CHECK_EQ(fcntl(fd, F_SETFL, O_NONBLOCK), 0); }

static inline long milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static volatile sig_atomic_t signals_caught;
static inline void count_signal(int number) { (void)number, signals_caught++; }

static inline void catch_signal(int number, int flags) {
    CHECK_EQ(sigaction(number, &(struct sigaction){.sa_handler = count_signal, .sa_flags = flags}, NULL), 0);
}

// SIGALRM every 20 ms, so that one of them finds the next call asleep.
static inline void keep_interrupting(int flags) {
    catch_signal(SIGALRM, flags);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL), 0);
}

// One blocking write, larger than any buffer, arrives whole and in order.
static inline void check_bulk_transfer(int from, int to, int size) {
    static unsigned char bytes[1 << 20];
    pid_t writer = IN_CHILD({
        for (int i = 0; i < size; i++) bytes[i] = i % 251;
        CHECK_EQ(write(from, bytes, size), size);
    });
    close(from);
    long total = 0, count;
    while ((count = read(to, bytes + total, sizeof bytes - total)) > 0) total += count;
    CHECK_EQ(total, size);
    for (int i = 0; i < size; i++) CHECK(bytes[i] == i % 251);
    reap(writer);
}

#define ADDRESS(address) (struct sockaddr *)&(address), sizeof(address)

// Binds to a free port of the loopback address.
static inline int bound_socket(int type, struct sockaddr_in *address) {
    int fd = socket(AF_INET, type, 0);
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CHECK_EQ(bind(fd, ADDRESS(*address)), 0);
    CHECK_EQ(getsockname(fd, (struct sockaddr *)address, &(socklen_t){sizeof *address}), 0);
    return fd;
}

static inline int tcp_listener(struct sockaddr_in *address) {
    int fd = bound_socket(SOCK_STREAM, address);
    CHECK_EQ(listen(fd, 8), 0);
    return fd;
}

static inline void tcp_pair(int ends[2]) {
    struct sockaddr_in address;
    int listener = tcp_listener(&address);
    ends[0] = socket(AF_INET, SOCK_STREAM, 0);
    CHECK_EQ(connect(ends[0], ADDRESS(address)), 0);
    CHECK((ends[1] = accept(listener, NULL, NULL)) >= 0);
    close(listener);
}
