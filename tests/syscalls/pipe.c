// Pipes, FIFOs, and the calls that move bytes between descriptors.
#include "sleepers.h"

#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

static int ends[2];
static char block[1 << 17];

TEST(bytes_arrive_in_order_and_then_the_end) {
    CHECK_EQ(pipe(ends), 0);
    put(ends[1], "one");
    put(ends[1], "two");
    CHECK_EQ(int_ioctl(ends[0], FIONREAD), 6);
    close(ends[1]);
    CHECK_EQ(events_now(ends[0]), POLLIN | POLLHUP);
    expect(ends[0], "onetwo");
    CHECK_EQ(events_now(ends[0]), POLLHUP);
    expect(ends[0], "");
}

TEST(a_new_reader_of_a_fifo_is_not_told_of_an_earlier_writers_end) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    int old = open("fifo", O_RDONLY | O_NONBLOCK);
    close(open("fifo", O_WRONLY));
    int new = open("fifo", O_RDONLY | O_NONBLOCK);
    CHECK_EQ(events_now(new), 0);
    CHECK_EQ(events_now(old), POLLHUP);
    close(old);
    CHECK_EQ(events_now(new), 0);
    close(open("fifo", O_WRONLY));
    CHECK_EQ(events_now(new), POLLHUP);
}

TEST(bad_arguments_are_refused) {
    CHECK_ERRNO(pipe(unmapped), EFAULT);
    CHECK_ERRNO(pipe2(ends, O_APPEND), EINVAL);
    CHECK_EQ(pipe2(ends, O_CLOEXEC | O_NONBLOCK), 0);
    CHECK_EQ(fcntl(ends[0], F_GETFD), FD_CLOEXEC);
    CHECK_EQ(fcntl(ends[1], F_GETFL), O_WRONLY | O_NONBLOCK);
    CHECK_ERRNO(read(ends[0], block, 1), EAGAIN);
    CHECK_ERRNO(read(ends[1], block, 1), EBADF);
    CHECK_ERRNO(write(ends[0], block, 1), EBADF);
    CHECK_ERRNO(write(ends[1], unmapped, 1), EFAULT);
    CHECK_ERRNO(lseek(ends[0], 0, SEEK_SET), ESPIPE);
    CHECK_ERRNO(pread(ends[0], block, 1, 0), ESPIPE);
    CHECK_EQ(read(ends[0], block, 0), 0);
}

TEST(a_faulting_read_loses_nothing) {
    CHECK_EQ(pipe(ends), 0);
    put(ends[1], "kept");
    CHECK_ERRNO(read(ends[0], unmapped, 4), EFAULT);
    expect(ends[0], "kept");
}

TEST(both_ends_are_one_fifo_inode) {
    struct stat reader, writer;
    CHECK_EQ(pipe(ends), 0);
    CHECK_EQ(fstat(ends[0], &reader), 0);
    CHECK_EQ(fstat(ends[1], &writer), 0);
    CHECK(S_ISFIFO(reader.st_mode));
    CHECK_EQ(reader.st_ino, writer.st_ino);
}

TEST(writing_without_a_reader_raises_sigpipe) {
    CHECK_EQ(pipe(ends), 0);
    catch_signal(SIGPIPE, 0);
    close(ends[0]);
    CHECK_EQ(events_now(ends[1]), POLLOUT | POLLERR);
    CHECK_ERRNO(write(ends[1], "x", 1), EPIPE);
    CHECK_EQ(signals_caught, 1);
}

TEST(small_writes_are_atomic_and_large_ones_partial) {
    CHECK_EQ(pipe2(ends, O_NONBLOCK), 0);
    CHECK_EQ(write(ends[1], block, sizeof block), 65536);
    CHECK_EQ(read(ends[0], block, 100), 100);
    CHECK_EQ(events_now(ends[1]), 0);
    CHECK_ERRNO(write(ends[1], block, 200), EAGAIN);
    CHECK_EQ(read(ends[0], block, 3996), 3996);
    CHECK_EQ(events_now(ends[1]), POLLOUT);
    CHECK_EQ(write(ends[1], block, 8192), 4096);
}

TEST(a_blocking_write_finishes) {
    CHECK_EQ(pipe(ends), 0);
    check_bulk_transfer(ends[1], ends[0], 300000);
}

TEST(an_interrupted_write_reports_its_progress) {
    CHECK_EQ(pipe(ends), 0);
    keep_interrupting(0);
    CHECK_EQ(write(ends[1], block, sizeof block), 65536);
    CHECK_ERRNO(write(ends[1], block, 1), EINTR);
}

TEST(a_quick_timer_leaves_time_for_other_calls) {
    CHECK_EQ(pipe(ends), 0);
    catch_signal(SIGALRM, 0);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL), 0);
    for (int i = 0; i < 3; i++) CHECK_ERRNO(read(ends[0], block, 1), EINTR);
}

TEST(the_capacity_can_change) {
    CHECK_EQ(pipe2(ends, O_NONBLOCK), 0);
    CHECK_EQ(fcntl(ends[0], F_GETPIPE_SZ), 65536);
    CHECK_EQ(fcntl(ends[1], F_SETPIPE_SZ, 5000), 8192);
    CHECK_EQ(write(ends[1], block, sizeof block), 8192);
    CHECK_ERRNO(fcntl(ends[1], F_SETPIPE_SZ, 4096), EBUSY);
}

TEST(opening_a_fifo_waits_for_the_other_end) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    pid_t writer = IN_CHILD(put(open("fifo", O_WRONLY), "hello"));
    int fd = open("fifo", O_RDONLY);
    expect(fd, "hello");
    expect(fd, "");
    reap(writer);
}

TEST(a_fifo_hangs_up_only_after_it_had_a_writer) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    int reader = open("fifo", O_RDONLY | O_NONBLOCK);
    CHECK_EQ(events_now(reader), 0);
    close(open("fifo", O_WRONLY));
    CHECK_EQ(events_now(reader), POLLHUP);
}

TEST(an_interrupted_open_leaves_no_reader) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    keep_interrupting(0);
    CHECK_ERRNO(open("fifo", O_RDONLY), EINTR);
    CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
}

static pid_t stopped_in_open(int flags) {
    int status;
    char path[64];
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    pid_t child = IN_CHILD(int fd = open("fifo", flags); flags == O_WRONLY ? put(fd, "mine") : expect(fd, "mine"));
    sprintf(path, "/proc/%d/stat", child);
    for (int seen = 0; seen < 3; usleep(2000)) seen = strstr(text_of(path), ") S") ? seen + 1 : 0;
    CHECK(!kill(child, SIGSTOP) && waitpid(child, &status, WUNTRACED) == child);
    return child;
}

static long read_the_fifo(void) { return expect(open("fifo", O_RDONLY), "mine"), 0; }
static long open_the_fifo_to_write(void) { return open("fifo", O_WRONLY); }

TEST(a_fifo_does_not_end_while_its_writer_is_stopped) {
    pid_t writer = stopped_in_open(O_WRONLY);
    struct caller *reader = start_sleeper(read_the_fifo);
    kill(writer, SIGCONT);
    result_of(reader), reap(writer);
}

TEST(a_reader_that_is_stopped_in_open_is_no_reader_yet) {
    pid_t reader = stopped_in_open(O_RDONLY);
    CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    kill(reader, SIGCONT);
    put(open_the_fifo_to_write(), "mine");
    reap(reader);
}

TEST(an_open_that_waits_has_its_descriptor_already) {
    CHECK(!mkfifo("fifo", 0600) && !pipe(ends) && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 16}));
    pid_t reader = IN_CHILD(close(ends[1]); expect(ends[0], "go"); read_the_fifo());
    struct caller *writer = start_sleeper(open_the_fifo_to_write);
    while (dup(0) >= 0) {}
    int reserved = 0;
    while (fcntl(reserved, F_GETFD) >= 0) reserved++;
    CHECK_ERRNO(dup2(0, reserved), EBUSY);
    put(ends[1], "go");
    CHECK_EQ(result_of(writer), reserved);
    put(reserved, "mine");
    reap(reader);
    close(reserved);
    CHECK_EQ(dup(0), reserved);
    close_range(3, ~0u, 0);
}

TEST(an_open_that_is_cancelled_gives_its_descriptor_back) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    int lowest = dup(0);
    close(lowest);
    keep_interrupting(0);
    CHECK_ERRNO(open_the_fifo_to_write(), EINTR);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL), 0);
    CHECK_EQ(dup(0), lowest);
}

TEST(sendfile_to_a_pipe_gives_what_fits) {
    int from = make_file("source", "");
    CHECK(!ftruncate(from, 1 << 20) && !pipe(ends));
    CHECK_EQ(sendfile(ends[1], from, NULL, 1 << 20), 65536);
    CHECK_EQ(lseek(from, 0, SEEK_CUR), 65536);
}

TEST(splice_moves_between_files_and_pipes) {
    int file = open("file", O_RDWR | O_CREAT, 0600);
    off_t offset = 2;
    CHECK_EQ(pipe(ends), 0);
    put(file, "abcdef");
    CHECK_ERRNO(splice(file, NULL, file, NULL, 1, 0), EINVAL);
    CHECK_ERRNO(splice(ends[0], &offset, file, NULL, 1, 0), ESPIPE);
    CHECK_ERRNO(splice(ends[0], NULL, file, NULL, 1, SPLICE_F_NONBLOCK), EAGAIN);
    CHECK_EQ(splice(file, &offset, ends[1], NULL, 3, 0), 3);
    CHECK_EQ(offset, 5);
    CHECK_EQ(splice(ends[0], NULL, file, NULL, 100, 0), 3);
    CHECK_EQ(lseek(file, 0, SEEK_SET), 0);
    expect(file, "abcdefcde");
}

TEST(splice_relays_between_sockets) {
    int in[2], out[2];
    tcp_pair(in);
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, out), 0);
    CHECK_EQ(pipe(ends), 0);
    put(in[0], "relayed");
    CHECK_EQ(splice(in[1], NULL, ends[1], NULL, 100, 0), 7);
    CHECK_EQ(splice(ends[0], NULL, out[0], NULL, 100, 0), 7);
    expect(out[1], "relayed");
}

TEST(tee_copies_what_vmsplice_wrote) {
    int copy[2];
    CHECK_EQ(pipe(ends), 0);
    CHECK_EQ(pipe(copy), 0);
    CHECK_EQ(vmsplice(ends[1], &(struct iovec){"twice", 5}, 1, 0), 5);
    CHECK_ERRNO(tee(ends[0], ends[1], 100, 0), EINVAL);
    CHECK_EQ(tee(ends[0], copy[1], 100, 0), 5);
    expect(ends[0], "twice");
    expect(copy[0], "twice");
}

TEST(splice_refuses_a_bad_target_before_it_waits) {
    CHECK_EQ(pipe(ends), 0);
    CHECK_ERRNO(splice(ends[0], NULL, syscall(SYS_eventfd2, 0, 0), NULL, 1, SPLICE_F_NONBLOCK), EINVAL);
}
