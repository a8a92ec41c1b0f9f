// flock, and record locks owned by a process or by an open file.
#include "files.h"

#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/sysmacros.h>
#include <sys/syscall.h>
#include <sys/time.h>

static int lock(int fd, int command, int type, long start, long length) {
    return fcntl(fd, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

static struct flock first_conflict(int fd, int command, long start) {
    struct flock found = {.l_type = F_WRLCK, .l_start = start};
    CHECK_EQ(fcntl(fd, command, &found), 0);
    return found;
}

static void ignore(int number) { (void)number; }

TEST(flock_belongs_to_the_open_file) {
    int a = make_file("f", ""), copy = dup(a), b = open("f", O_RDONLY);
    CHECK_EQ(flock(a, LOCK_SH) | flock(b, LOCK_SH), 0);
    CHECK_ERRNO(flock(b, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    CHECK_EQ(flock(a, LOCK_EX | LOCK_NB), 0);
    CHECK_EQ(lock(b, F_OFD_SETLK, F_RDLCK, 0, 0), 0);
    close(a);
    CHECK_ERRNO(flock(b, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    close(copy);
    CHECK_EQ(flock(b, LOCK_EX | LOCK_NB), 0);
    CHECK_ERRNO(flock(b, 0), EINVAL);
}

static void *close_own_copy(void *fd) {
    CHECK_EQ(unshare(CLONE_FILES), 0);
    CHECK_EQ(close(dup(*(int *)fd)), 0);
    return NULL;
}

TEST(a_thread_with_its_own_descriptors_ends_no_lock_of_its_process) {
    int fd = make_file("f", "");
    pthread_t thread;
    CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0), 0);
    CHECK(pthread_create(&thread, NULL, close_own_copy, &fd) == 0 && pthread_join(thread, NULL) == 0);
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_ERRNO(lock(fd, F_SETLK, F_WRLCK, 0, 0), EAGAIN))), 0);
    close(dup(fd));
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0), 0))), 0);
}

static pthread_barrier_t meeting;

static int is_locked(void) {
    return outcome_of(IN_CHILD(_exit(first_conflict(open("f", O_RDWR), F_GETLK, 0).l_type == F_WRLCK ? 7 : 0))) == 7;
}

static void *keep_own_copy(void *unused) {
    CHECK_EQ(unshare(CLONE_FILES), 0);
    pthread_barrier_wait(&meeting);
    pthread_barrier_wait(&meeting);
    return NULL;
}

static void *close_between_meetings(void *fd) {
    pthread_barrier_wait(&meeting);
    CHECK_EQ(close(*(int *)fd), 0);
    pthread_barrier_wait(&meeting);
    return NULL;
}

TEST(a_first_thread_that_takes_its_own_descriptors_ends_no_lock_of_the_others) {
    int fd = make_file("f", "");
    pthread_t thread;
    CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0) | pthread_barrier_init(&meeting, NULL, 2), 0);
    CHECK_EQ(pthread_create(&thread, NULL, close_between_meetings, &fd), 0);
    CHECK_EQ(unshare(CLONE_FILES), 0);
    CHECK_EQ(close(fd), 0);
    CHECK(is_locked());
    pthread_barrier_wait(&meeting);
    pthread_barrier_wait(&meeting);
    CHECK(!is_locked());
}

TEST(another_threads_copy_of_a_descriptor_keeps_no_lock) {
    int fd = make_file("f", "");
    pthread_t thread;
    CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0) | pthread_barrier_init(&meeting, NULL, 2), 0);
    CHECK_EQ(pthread_create(&thread, NULL, keep_own_copy, NULL), 0);
    pthread_barrier_wait(&meeting);
    CHECK(is_locked());
    CHECK_EQ(close(fd), 0);
    CHECK(!is_locked());
    pthread_barrier_wait(&meeting);
}

static void *lock_own_copy(void *fd) {
    CHECK_EQ(unshare(CLONE_FILES) | lock(*(int *)fd, F_SETLK, F_WRLCK, 0, 0), 0);
    pthread_barrier_wait(&meeting);
    pthread_barrier_wait(&meeting);
    CHECK_EQ(close(*(int *)fd), 0);
    return NULL;
}

TEST(a_lock_that_a_thread_takes_with_its_own_descriptors_is_its_own) {
    int fd = make_file("f", "");
    pthread_t thread;
    CHECK_EQ(pthread_barrier_init(&meeting, NULL, 2) | pthread_create(&thread, NULL, lock_own_copy, &fd), 0);
    pthread_barrier_wait(&meeting);
    CHECK_EQ(close(dup(fd)), 0);
    CHECK_EQ(first_conflict(fd, F_GETLK, 0).l_pid, getpid());
    CHECK_ERRNO(lock(fd, F_SETLK, F_WRLCK, 0, 0), EAGAIN);
    pthread_barrier_wait(&meeting);
    CHECK_EQ(pthread_join(thread, NULL), 0);
    CHECK(!is_locked());
}

TEST(processes_that_share_their_descriptors_share_their_locks) {
    int fd = make_file("f", "");
    CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 1), 0);
    pid_t child = syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0);
    if (child == 0) _exit(lock(fd, F_SETLK, F_WRLCK, 0, 0) != 0);
    CHECK_EQ(outcome_of(child), 0);
    CHECK(is_locked());
    CHECK_EQ(close(fd), 0);
    CHECK(!is_locked());
}

TEST(ranges_split_and_merge) {
    int a = make_file("f", ""), b = open("f", O_RDWR);
    CHECK_EQ(lock(a, F_OFD_SETLK, F_WRLCK, 0, 10) | lock(a, F_OFD_SETLK, F_WRLCK, 20, -10), 0);
    struct flock found = first_conflict(b, F_OFD_GETLK, 0);
    CHECK(found.l_start == 0 && found.l_len == 20 && found.l_pid == -1);
    CHECK_EQ(lock(a, F_OFD_SETLK, F_UNLCK, 5, 5), 0);
    CHECK_EQ(first_conflict(b, F_OFD_GETLK, 5).l_start, 10);
    CHECK_EQ(first_conflict(b, F_OFD_GETLK, 20).l_type, F_UNLCK);
    CHECK_EQ(lock(b, F_OFD_SETLK, F_WRLCK, 5, 5), 0);
    CHECK_ERRNO(lock(b, F_OFD_SETLK, F_RDLCK, 4, 2), EAGAIN);
    CHECK_ERRNO(lock(b, F_SETLK, F_RDLCK, -1, 1), EINVAL);
    CHECK_ERRNO(lock(open("f", O_RDONLY), F_SETLK, F_WRLCK, 50, 1), EBADF);
}

TEST(a_process_loses_its_locks_when_it_closes_any_descriptor) {
    int fd = make_file("f", "");
    CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0), 0);
    await_child(IN_CHILD(CHECK_EQ(first_conflict(fd, F_GETLK, 0).l_pid, getppid())));
    await_child(IN_CHILD(CHECK_ERRNO(lock(fd, F_SETLK, F_RDLCK, 9, 1), EAGAIN)));
    close(open("f", O_RDONLY));
    await_child(IN_CHILD(CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0), 0)));
    CHECK_EQ(first_conflict(fd, F_GETLK, 0).l_type, F_UNLCK);
}

// The C library opens one for `lchmod`.
TEST(closing_a_descriptor_of_a_path_ends_no_lock) {
    int fd = make_file("f", "");
    CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0), 0);
    CHECK_EQ(close(open("f", O_PATH)), 0);
    await_child(IN_CHILD(CHECK_ERRNO(lock(fd, F_SETLK, F_WRLCK, 0, 0), EAGAIN)));
}

TEST(a_waiter_gets_the_lock_when_its_holder_exits) {
    int fd = make_file("f", ""), ends[2];
    CHECK_EQ(pipe(ends), 0);
    pid_t holder = IN_CHILD({
        CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 0) | flock(open("f", O_RDONLY), LOCK_EX), 0);
        CHECK_EQ(write(ends[1], "x", 1), 1);
        usleep(20000);
        CHECK_EQ(write(fd, "done", 4), 4);
    });
    CHECK_EQ(read(ends[0], (char[1]){0}, 1), 1);
    CHECK_EQ(lock(fd, F_SETLKW, F_WRLCK, 0, 0) | flock(fd, LOCK_EX), 0);
    CHECK_TEXT(text_of("f"), "done");
    await_child(holder);
}

TEST(a_signal_interrupts_the_wait) {
    CHECK_EQ(flock(make_file("f", ""), LOCK_EX), 0);
    int other = open("f", O_RDONLY);
    CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL), 0);
    CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL), 0);
    CHECK_ERRNO(flock(other, LOCK_EX), EINTR);
}

// Whichever process asks second is refused, and gives way.
static int wait_or_give_way(int fd, long own, long other) {
    if (lock(fd, F_SETLKW, F_WRLCK, other, 1) == 0) return 0;
    CHECK_EQ(errno, EDEADLK);
    CHECK_EQ(lock(fd, F_SETLK, F_UNLCK, own, 1), 0);
    return 10;
}

TEST(one_side_of_a_deadlock_is_refused) {
    int fd = make_file("f", ""), ends[2];
    CHECK_EQ(pipe(ends) | lock(fd, F_SETLK, F_WRLCK, 0, 1), 0);
    pid_t other = IN_CHILD({
        CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 1, 1), 0);
        CHECK_EQ(write(ends[1], "x", 1), 1);
        _exit(wait_or_give_way(fd, 1, 0));
    });
    CHECK_EQ(read(ends[0], (char[1]){0}, 1), 1);
    int refusals = wait_or_give_way(fd, 0, 1);
    CHECK_EQ(refusals + outcome_of(other), 10);
}

TEST(both_ends_of_a_pipe_are_one_thing_to_lock) {
    int ends[2];
    CHECK_EQ(pipe(ends), 0);
    CHECK_EQ(flock(ends[0], LOCK_EX), 0);
    CHECK_ERRNO(flock(ends[1], LOCK_EX | LOCK_NB), EAGAIN);
    CHECK_EQ(lock(ends[1], F_SETLK, F_WRLCK, 0, 0), 0);
    await_child(IN_CHILD(CHECK_ERRNO(lock(ends[0], F_SETLK, F_RDLCK, 0, 0), EAGAIN)));
    close(ends[0]);
    CHECK_EQ(flock(ends[1], LOCK_EX | LOCK_NB), 0);
    await_child(IN_CHILD(CHECK_EQ(lock(ends[1], F_SETLK, F_WRLCK, 0, 0), 0)));
}

TEST(standard_error_can_be_locked) {
    CHECK_EQ(lock(2, F_SETLK, F_WRLCK, 0, 0), 0);
    await_child(IN_CHILD(CHECK_ERRNO(lock(2, F_SETLK, F_WRLCK, 0, 0), EAGAIN)));
}

static int is_listed(int fd, const char *kind, const char *access, pid_t pid, const char *range) {
    struct stat about;
    char wanted[128], line[256];
    int found = 0;
    CHECK_EQ(fstat(fd, &about), 0);
    snprintf(wanted, sizeof wanted, ": %-6s ADVISORY  %s %d %02x:%02x:%ju %s\n", kind, access, pid,
             major(about.st_dev), minor(about.st_dev), (uintmax_t)about.st_ino, range);
    // Linux may skip a row when other programs' locks go between two reads.
    for (int round = 0; round < 10 && !found; round++) {
        FILE *locks = fopen("/proc/locks", "r");
        CHECK(locks);
        while (fgets(line, sizeof line, locks)) found |= strstr(line, wanted) != NULL;
        fclose(locks);
    }
    return found;
}

TEST(proc_lists_each_kind_of_lock) {
    int fd = memfd_create("locked", 0);
    CHECK_EQ(flock(fd, LOCK_EX), 0);
    CHECK_EQ(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 2, .l_len = 3}), 0);
    CHECK_EQ(fcntl(fd, F_OFD_SETLK, &(struct flock){.l_type = F_RDLCK, .l_start = 9}), 0);
    CHECK(is_listed(fd, "FLOCK", "WRITE", getpid(), "0 EOF") && is_listed(fd, "POSIX", "WRITE", getpid(), "2 4"));
    CHECK(is_listed(fd, "OFDLCK", "READ", -1, "9 EOF"));
    CHECK(flock(fd, LOCK_UN) == 0 && !is_listed(fd, "FLOCK", "WRITE", getpid(), "0 EOF"));
}
