// A call that has begun goes on with its files, though another thread gives their numbers to others.
#include "sleepers.h"

#include <linux/aio_abi.h>
#include <mqueue.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/sendfile.h>

enum { SIZE = 1 << 20, LARGE = 16 << 20 };
static char bytes[LARGE];
static int from, to, first[2], second[2], other[2];

static int file_of(const char *path, char letter, long size) {
    int fd = make_file(path, "");
    CHECK_EQ(pwrite(fd, memset(bytes, letter, size), size, 0), size);
    return fd;
}

static void reuse(int number, int newcomer) { CHECK_EQ(dup2(newcomer, number), number); }
static void pair(int ends[2]) { CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0); }
static void pipes(void) { CHECK(!pipe(first) && !pipe(second) && !pipe(other)); }

static long send_file(void) { return sendfile(to, from, NULL, SIZE); }

static void check_sendfile_beside(int *number) {
    pair(first), pair(other);
    from = file_of("asked for", 'a', SIZE), to = first[0];
    int newcomer = number == &to ? other[0] : file_of("secret", 's', SIZE);
    struct caller *sender = start_sleeper(send_file);
    reuse(*number, newcomer);
    CHECK_EQ(recv(first[1], bytes, SIZE, MSG_WAITALL), SIZE);
    CHECK(!memchr(bytes, 's', SIZE));
    CHECK_EQ(result_of(sender), SIZE);
    CHECK_EQ(int_ioctl(other[1], FIONREAD), 0);
}

TEST(sendfile_keeps_its_socket) { check_sendfile_beside(&to); }
TEST(sendfile_keeps_its_file) { check_sendfile_beside(&from); }

TEST(sendfile_goes_on_where_it_was_though_another_seeks) {
    pair(first);
    from = file_of("asked for", 'a', SIZE), to = first[0];
    CHECK_EQ(pwrite(from, "z", 1, SIZE - 1), 1);
    struct caller *sender = start_sleeper(send_file);
    CHECK_EQ(lseek(from, 0, SEEK_SET), 0);
    CHECK_EQ(recv(first[1], bytes, SIZE, MSG_WAITALL), SIZE);
    CHECK_EQ(bytes[SIZE - 1], 'z');
    CHECK_EQ(result_of(sender), SIZE);
    CHECK_EQ(lseek(from, 0, SEEK_CUR), SIZE);
}

static long open_fifo(void) { return open("fifo", O_WRONLY | O_CREAT, 0600); }

TEST(open_keeps_the_fifo_that_it_waits_for) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    struct caller *writer = start_sleeper(open_fifo);
    CHECK_EQ(rename("fifo", "renamed"), 0);
    int reader = open("renamed", O_RDONLY), opened = result_of(writer);
    put(opened, "mine");
    CHECK_ERRNO(access("fifo", F_OK), ENOENT);
    expect(reader, "mine");
    close(opened);
    CHECK_EQ(read(reader, bytes, 1), 0);
}

static long splice_some(void) { return splice(from, NULL, to, NULL, 100, 0); }
static long tee_some(void) { return tee(from, to, 100, 0); }

static void check_both_ends_are_kept(long (*call)(void)) {
    from = first[0], to = second[1];
    struct caller *mover = start_sleeper(call);
    put(other[1], "secret");
    reuse(from, other[0]), reuse(to, other[1]);
    put(first[1], "mine");
    CHECK_EQ(result_of(mover), 4);
    expect(second[0], "mine");
    expect(other[0], "secret");
    // And no longer than that.
    CHECK_EQ(read(second[0], bytes, 1), 0);
}

TEST(splice_keeps_both_ends) {
    CHECK_EQ(pipe(first), 0);
    pair(second), pair(other);
    check_both_ends_are_kept(splice_some);
}

TEST(tee_keeps_both_ends) {
    pipes();
    check_both_ends_are_kept(tee_some);
}

static long take_from_pipe(void) { return vmsplice(from, &(struct iovec){bytes, 100}, 1, 0); }

TEST(vmsplice_keeps_its_pipe) {
    pipes();
    from = first[0];
    struct caller *reader = start_sleeper(take_from_pipe);
    put(other[1], "secret");
    reuse(from, other[0]);
    put(first[1], "mine");
    CHECK_EQ(result_of(reader), 4);
}

static void check_long_write_keeps_its_file(long (*call)(void)) {
    from = file_of("source", 'a', LARGE), to = make_file("copy", "");
    int copy = dup(to), newcomer = make_file("other", "");
    struct caller *writer = start_call(call);
    while (stat_of_fd(copy).st_size == 0) {}
    reuse(to, newcomer), reuse(from, newcomer);
    CHECK_EQ(result_of(writer), LARGE);
    CHECK_EQ(stat_of_fd(newcomer).st_size, 0);
    CHECK_EQ(stat_of_fd(copy).st_size, LARGE);
}

static long copy_range(void) { return copy_file_range(from, NULL, to, NULL, LARGE, 0); }

static long submit_write(void) {
    aio_context_t context = 0;
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = to, .aio_buf = (long)bytes, .aio_nbytes = LARGE};
    struct io_event done;
    CHECK_EQ(syscall(SYS_io_setup, 1, &context), 0);
    CHECK_EQ(syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}), 1);
    CHECK_EQ(syscall(SYS_io_getevents, context, 1, 1, &done, NULL), 1);
    return done.res;
}

TEST(copy_file_range_keeps_both_files) { check_long_write_keeps_its_file(copy_range); }
TEST(io_submit_keeps_the_file_of_a_request) { check_long_write_keeps_its_file(submit_write); }

static long lock_whole(void) { return flock(to, LOCK_EX); }

TEST(flock_locks_the_file_that_it_waited_for) {
    int holder = make_file("file", ""), newcomer = make_file("other", "");
    CHECK_EQ(flock(holder, LOCK_EX), 0);
    dup(to = open("file", O_RDWR));
    struct caller *locker = start_sleeper(lock_whole);
    reuse(to, newcomer);
    close(holder);
    CHECK_EQ(result_of(locker), 0);
    CHECK_ERRNO(flock(open("file", O_RDWR), LOCK_EX | LOCK_NB), EAGAIN);
    CHECK_EQ(flock(open("other", O_RDWR), LOCK_EX | LOCK_NB), 0);
}

static int lock_byte(int fd, int command, int whence, long start) {
    return fcntl(fd, command, &(struct flock){.l_type = F_WRLCK, .l_whence = whence, .l_start = start, .l_len = 1});
}

static long lock_next_byte(void) { return lock_byte(to, F_SETLKW, SEEK_CUR, 0); }

static struct caller *wait_for_record(int *holder) {
    *holder = make_file("file", "");
    CHECK_EQ(lock_byte(*holder, F_OFD_SETLK, SEEK_SET, 0), 0);
    to = open("file", O_RDWR);
    return start_sleeper(lock_next_byte);
}

TEST(a_record_lock_is_refused_if_its_descriptor_was_closed_meanwhile) {
    int holder;
    struct caller *locker = wait_for_record(&holder);
    reuse(to, make_file("other", ""));
    close(holder);
    CHECK_ERRNO(result_of(locker), EBADF);
    CHECK_EQ(lock_byte(open("file", O_RDWR), F_OFD_SETLK, SEEK_SET, 0), 0);
}

TEST(a_record_lock_covers_the_bytes_that_it_waited_for) {
    int holder;
    struct caller *locker = wait_for_record(&holder);
    CHECK_EQ(lseek(to, 9, SEEK_SET), 9);
    close(holder);
    CHECK_EQ(result_of(locker), 0);
    CHECK_ERRNO(lock_byte(open("file", O_RDWR), F_OFD_SETLK, SEEK_SET, 0), EAGAIN);
}

static int poller_of(int fd, int data) {
    int poller = epoll_create1(0);
    CHECK_EQ(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.u32 = data}}), 0);
    return poller;
}

static long await_event(void) {
    struct epoll_event event;
    return epoll_wait(from, &event, 1, -1) == 1 ? event.data.u32 : -1L;
}

TEST(epoll_wait_keeps_its_poller) {
    int counter = eventfd(0, 0);
    dup(from = poller_of(counter, 1));
    struct caller *waiter = start_sleeper(await_event);
    reuse(from, poller_of(eventfd(1, 0), 2));
    CHECK_EQ(eventfd_write(counter, 1), 0);
    CHECK_EQ(result_of(waiter), 1);
}

static int nameless_queue(void) {
    char name[64];
    sprintf(name, "/reused-%d", getpid());
    int queue = mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8});
    CHECK(queue >= 0 && mq_unlink(name) == 0);
    return queue;
}

static long take_message(void) { return mq_receive(from, bytes, 8, NULL); }

TEST(mq_receive_keeps_its_queue) {
    int own = dup(from = nameless_queue()), newcomer = nameless_queue();
    struct caller *reader = start_sleeper(take_message);
    CHECK_EQ(mq_send(newcomer, "secret", 6, 0), 0);
    reuse(from, newcomer);
    CHECK_EQ(mq_send(own, "mine", 4, 0), 0);
    CHECK_EQ(result_of(reader), 4);
}

static long await_child_by_file(void) {
    siginfo_t info;
    return waitid(P_PIDFD, from, &info, WEXITED) ? -1 : info.si_pid;
}

TEST(waitid_keeps_its_process) {
    pid_t awaited = IN_CHILD(pause()), bystander = IN_CHILD();
    from = syscall(SYS_pidfd_open, awaited, 0);
    struct caller *waiter = start_sleeper(await_child_by_file);
    reuse(from, syscall(SYS_pidfd_open, bystander, 0));
    kill(awaited, SIGKILL);
    CHECK_EQ(result_of(waiter), awaited);
}

static union {
    struct cmsghdr header;
    char room[CMSG_SPACE(sizeof(int))];
} control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
static struct iovec one_byte = {bytes, 1};
static struct msghdr message = {.msg_iov = &one_byte, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};

static long pass_file(void) {
    memcpy(CMSG_DATA(&control.header), &from, sizeof from);
    return sendmsg(to, &message, 0);
}

TEST(sendmsg_passes_the_file_that_it_was_given) {
    long queued = 0, count;
    pair(first);
    from = make_file("mine", "mine"), to = first[0];
    while ((count = send(to, bytes, SIZE, MSG_DONTWAIT)) > 0) queued += count;
    struct caller *sender = start_sleeper(pass_file);
    reuse(from, make_file("secret", "secret"));
    CHECK_EQ(recv(first[1], bytes + 1, queued, MSG_WAITALL), queued);
    CHECK_EQ(result_of(sender), 1);
    CHECK_EQ(recvmsg(first[1], &message, 0), 1);
    memcpy(&from, CMSG_DATA(&control.header), sizeof from);
    expect(from, "mine");
}
