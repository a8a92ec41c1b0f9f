// Each way to tell a call not to wait, with each kind of file that could make it wait.
#include "streams.h"

#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <linux/netlink.h>
#include <linux/openat2.h>
#include <mqueue.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include <termios.h>

static char bytes[4 << 20];
static struct iovec piece = {bytes, 4096}, word = {&(uint64_t){1}, 8};
static struct mmsghdr batch = {.msg_hdr = {.msg_iov = &piece, .msg_iovlen = 1}};

enum Kind { PIPE, FIFO, UNIX_STREAM, UNIX_PACKETS, UNIX_DATAGRAMS, TCP, UDP, NETLINK, MASTER, SLAVE, COUNTER, TIMER, SIGNALS, WATCHER, KINDS };

static int is_socket(enum Kind kind) { return kind >= UNIX_STREAM && kind <= NETLINK; }

// Gives one that has nothing to read, or if it `writes`, one whose reader takes nothing.
static int open_kind(enum Kind kind, int writes) {
    static const int types[] = {[UNIX_STREAM] = SOCK_STREAM, SOCK_SEQPACKET, SOCK_DGRAM};
    int ends[2];
    dprintf(1, "kind %d\n", kind);
    switch (kind) {
    case PIPE: CHECK_EQ(pipe(ends), 0); return ends[writes];
    case FIFO: CHECK(!mkfifo("fifo", 0600) && (*ends = open("fifo", O_RDWR)) >= 0 && !unlink("fifo")); return *ends;
    case TCP:
        tcp_pair(ends), set_option(ends[0], SOL_SOCKET, SO_SNDBUF, 4096), set_option(ends[1], SOL_SOCKET, SO_RCVBUF, 4096);
        return ends[0];
    case UDP: return bound_socket(SOCK_DGRAM, &(struct sockaddr_in){0});
    case NETLINK: return socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
    case MASTER:
    case SLAVE: {
        struct termios raw;
        CHECK(!unlockpt(ends[0] = posix_openpt(O_RDWR | O_NOCTTY)) && !tcgetattr(ends[1] = open(ptsname(ends[0]), O_RDWR | O_NOCTTY), &raw));
        cfmakeraw(&raw), tcsetattr(ends[1], TCSANOW, &raw);
        return ends[kind == SLAVE];
    }
    case COUNTER: return eventfd(0, 0);
    case TIMER: return timerfd_create(CLOCK_MONOTONIC, 0);
    case SIGNALS: return signalfd(-1, &(sigset_t){0}, 0);
    case WATCHER: return inotify_init();
    default: CHECK_EQ(socketpair(AF_UNIX, types[kind], 0, ends), 0); return ends[0];
    }
}

// Which kinds of file take `RWF_NOWAIT` at all depends on the release of Linux.
#define CHECK_DECLINES(call) CHECK((call) == -1 && (errno == EAGAIN || errno == EOPNOTSUPP))
// Over the loopback or a terminal, room may appear for a while.
#define CHECK_FILLS(call)                        \
    do {                                         \
        while ((call) > 0) continue;             \
        CHECK_EQ(errno, EAGAIN);                 \
    } while (0)
// A call that waits is interrupted.
#define CHECK_WAITS(call)                                          \
    do {                                                           \
        keep_interrupting(0);                                      \
        CHECK_ERRNO(call, EINTR);                                  \
        setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);      \
    } while (0)

TEST(no_read_waits_that_is_told_not_to) {
    for (enum Kind kind = 0; kind < KINDS; kind++) {
        int fd = open_kind(kind, 0);
        CHECK_DECLINES(preadv2(fd, &piece, 1, -1, RWF_NOWAIT));
        for (int turn = 0, flags = MSG_DONTWAIT; turn < 2; turn++, flags = 0, make_nonblocking(fd)) {
            if (!is_socket(kind)) continue;
            CHECK_ERRNO(recv(fd, bytes, 1, flags), EAGAIN);
            CHECK_ERRNO(recv(fd, bytes, 1, flags | MSG_PEEK), EAGAIN);
            CHECK_ERRNO(recv(fd, bytes, 2, flags | MSG_WAITALL), EAGAIN);
            CHECK_ERRNO(recvmsg(fd, &batch.msg_hdr, flags), EAGAIN);
            CHECK_ERRNO(recvmmsg(fd, &batch, 1, flags, NULL), EAGAIN);
        }
        CHECK_ERRNO(read(fd, bytes, 4096), EAGAIN);
        CHECK_ERRNO(readv(fd, &piece, 1), EAGAIN);
    }
}

TEST(a_read_that_is_told_not_to_wait_takes_less_than_it_wants) {
    int ends[2][2];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends[0]), 0);
    tcp_pair(ends[1]);
    for (int at = 0; at < 2; at++) {
        put(ends[at][1], "abc"), await_events(ends[at][0], POLLIN), set_option(ends[at][0], SOL_SOCKET, SO_RCVLOWAT, 10);
        CHECK_EQ(recv(ends[at][0], bytes, 10, MSG_DONTWAIT | MSG_WAITALL | MSG_PEEK), 3);
        CHECK_EQ(recv(ends[at][0], bytes, 10, MSG_DONTWAIT), 3);
    }
}

TEST(no_write_waits_that_is_told_not_to) {
    int file = open("file", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(ftruncate(file, 1 << 30), 0);
    for (enum Kind kind = 0; kind <= SLAVE; kind++) {
        if (kind == UDP || kind == NETLINK) continue;
        int fd = open_kind(kind, 1);
        if (kind == TCP || kind == UNIX_STREAM) CHECK_FILLS(send(fd, bytes, sizeof bytes, MSG_DONTWAIT));
        if (is_socket(kind)) {
            CHECK_FILLS(send(fd, bytes, 4096, MSG_DONTWAIT));
            CHECK_FILLS(send(fd, bytes, 4096, MSG_DONTWAIT | MSG_MORE));
            CHECK_FILLS(sendmsg(fd, &batch.msg_hdr, MSG_DONTWAIT));
            CHECK_FILLS(sendmmsg(fd, &batch, 1, MSG_DONTWAIT));
        }
        if (kind == TCP) CHECK_FILLS(send(fd, bytes, 4096, MSG_DONTWAIT | MSG_OOB));
        while (pwritev2(fd, &piece, 1, -1, RWF_NOWAIT) > 0) continue;
        CHECK_DECLINES(-1);
        make_nonblocking(fd);
        CHECK_FILLS(write(fd, bytes, 4096));
        CHECK_FILLS(writev(fd, &piece, 1));
        CHECK_FILLS(sendfile(fd, file, NULL, 4096));
    }
    int counter = eventfd(0, 0);
    CHECK_EQ(eventfd_write(counter, UINT64_MAX - 1), 0);
    CHECK_DECLINES(pwritev2(counter, &word, 1, -1, RWF_NOWAIT));
    make_nonblocking(counter);
    CHECK_ERRNO(writev(counter, &word, 1), EAGAIN);
}

TEST(a_splice_waits_only_for_a_source_that_takes_no_notice_of_its_flag) {
    int sink = open_kind(PIPE, 1), eager_sink = open_kind(PIPE, 1);
    make_nonblocking(eager_sink);
    for (enum Kind kind = 0; kind <= SLAVE; kind++) {
        if (kind == NETLINK) continue;
        int fd = open_kind(kind, 0);
        if (kind <= UNIX_STREAM) {
            CHECK_ERRNO(splice(fd, NULL, sink, NULL, 1, SPLICE_F_NONBLOCK), EAGAIN);
            CHECK_ERRNO(splice(fd, NULL, eager_sink, NULL, 1, 0), EAGAIN);
        } else {
            CHECK_WAITS(splice(fd, NULL, sink, NULL, 1, SPLICE_F_NONBLOCK));
        }
        make_nonblocking(fd);
        CHECK_ERRNO(splice(fd, NULL, sink, NULL, 1, 0), EAGAIN);
    }
}

TEST(no_splice_waits_for_a_pipe_that_is_told_not_to) {
    int empty = open_kind(PIPE, 0), full = open_kind(PIPE, 1), file = open("file", O_RDWR | O_CREAT, 0600), source[2];
    CHECK(!pipe(source) && write(source[1], bytes, 4096) == 4096 && !ftruncate(file, 1));
    CHECK_FILLS(vmsplice(full, &piece, 1, SPLICE_F_NONBLOCK));
    CHECK_EQ(vmsplice(full, &piece, 0, 0), 0);
    CHECK_ERRNO(vmsplice(empty, &piece, 1, SPLICE_F_NONBLOCK), EAGAIN);
    for (int turn = 0, flags = SPLICE_F_NONBLOCK; turn < 2; turn++, flags = 0, make_nonblocking(empty), make_nonblocking(full)) {
        CHECK_ERRNO(tee(empty, source[1], 1, flags), EAGAIN);
        CHECK_ERRNO(tee(source[0], full, 1, flags), EAGAIN);
        CHECK_ERRNO(splice(source[0], NULL, full, NULL, 1, flags), EAGAIN);
        CHECK_ERRNO(splice(file, NULL, full, NULL, 1, flags), EAGAIN);
        CHECK_ERRNO(splice(open_kind(TCP, 0), NULL, full, NULL, 1, flags), EAGAIN);
        CHECK_ERRNO(splice(empty, NULL, file, NULL, 1, flags), EAGAIN);
        CHECK_ERRNO(splice(empty, NULL, open_kind(TCP, 1), NULL, 1, flags), EAGAIN);
    }
    int stream = open_kind(UNIX_STREAM, 1);
    CHECK_FILLS(send(stream, bytes, 4096, MSG_DONTWAIT));
    CHECK_WAITS(splice(source[0], NULL, stream, NULL, 1, SPLICE_F_NONBLOCK));
    make_nonblocking(stream);
    CHECK_ERRNO(splice(source[0], NULL, stream, NULL, 1, 0), EAGAIN);
}

TEST(no_opening_or_connection_waits_that_is_told_not_to) {
    struct sockaddr_un name = {AF_UNIX, "socket"};
    int tcp = tcp_listener(&(struct sockaddr_in){0}), local = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
    CHECK(!mkfifo("fifo", 0600) && !bind(local, ADDRESS(name)) && !listen(local, 0));
    CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    CHECK(open("fifo", O_RDONLY | O_NONBLOCK) >= 0);
    CHECK_ERRNO(syscall(SYS_openat2, AT_FDCWD, "new", &(struct open_how){O_CREAT, 0600, RESOLVE_CACHED}, sizeof(struct open_how)), EAGAIN);
    make_nonblocking(tcp);
    CHECK_ERRNO(accept(tcp, NULL, NULL), EAGAIN);
    CHECK_ERRNO(accept(local, NULL, NULL), EAGAIN);
    CHECK_FILLS(1 + connect(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), ADDRESS(name)));
}

TEST(no_lock_waits_that_is_told_not_to) {
    int held = creat("file", 0600), other = open("file", O_RDWR);
    struct flock64 whole = {.l_type = F_WRLCK};
    CHECK(!flock(held, LOCK_EX) && !fcntl64(held, F_OFD_SETLK, &whole));
    CHECK_ERRNO(flock(other, LOCK_SH | LOCK_NB), EAGAIN);
    CHECK_ERRNO(fcntl64(other, F_OFD_SETLK, &whole), EAGAIN);
    CHECK_ERRNO(lockf(other, F_TLOCK, 0), EAGAIN);
    int owner = getpid();
    reap(IN_CHILD(CHECK_ERRNO(syscall(SYS_futex, &owner, FUTEX_TRYLOCK_PI, 0, NULL), EAGAIN)));
}

TEST(no_queue_or_semaphore_waits_that_is_told_not_to) {
    static struct { long type; char text[4096]; } message = {.type = 1};
    int queue = msgget(IPC_PRIVATE, 0600), set = semget(IPC_PRIVATE, 2, 0600);
    CHECK_ERRNO(msgrcv(queue, &message, 4096, 0, IPC_NOWAIT), ENOMSG);
    CHECK_FILLS(1 + msgsnd(queue, &message, 4096, IPC_NOWAIT));
    CHECK_ERRNO(semop(set, &(struct sembuf){0, -1, IPC_NOWAIT}, 1), EAGAIN);
    CHECK_ERRNO(semop(set, (struct sembuf[]){{1, 1, 0}, {1, 0, IPC_NOWAIT}}, 2), EAGAIN);
    CHECK_ERRNO(semtimedop(set, &(struct sembuf){0, -1, 0}, 1, &(struct timespec){0}), EAGAIN);
    CHECK(!msgctl(queue, IPC_RMID, NULL) && !semctl(set, 0, IPC_RMID));
    sprintf(bytes, "/no-wait-%d", getpid());
    mqd_t posix = mq_open(bytes, O_RDWR | O_CREAT | O_EXCL | O_NONBLOCK, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
    CHECK_EQ(mq_unlink(bytes), 0);
    CHECK_ERRNO(mq_receive(posix, bytes, 1, NULL), EAGAIN);
    CHECK_FILLS(1 + mq_send(posix, bytes, 1, 0));
}

TEST(no_wait_for_a_child_or_an_event_waits_that_is_told_not_to) {
    pid_t child = IN_CHILD(pause());
    siginfo_t info = {.si_pid = 1};
    aio_context_t context = 0;
    int process = syscall(SYS_pidfd_open, child, O_NONBLOCK);
    CHECK(waitpid(-1, NULL, WNOHANG) == 0 && !waitid(P_PIDFD, process, &info, WEXITED | WNOHANG) && !info.si_pid);
    CHECK_ERRNO(waitid(P_PIDFD, process, &info, WEXITED), EAGAIN);
    CHECK_ERRNO(sigtimedwait(&(sigset_t){0}, NULL, &(struct timespec){0}), EAGAIN);
    CHECK(!poll(&(struct pollfd){process, POLLIN, 0}, 1, 0) && !epoll_wait(epoll_create(1), &(struct epoll_event){0}, 1, 0));
    CHECK(!syscall(SYS_io_setup, 1, &context) && !syscall(SYS_io_getevents, context, 1, 1, bytes, &(struct timespec){0}));
    CHECK(!kill(child, SIGKILL) && outcome_of(child) == -SIGKILL);
}
