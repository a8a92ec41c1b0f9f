// What a sleeping call does see anew, and the order in which signals are taken.
#include "sleepers.h"

#include <sys/select.h>

static int ends[2];

static void continue_and_expect_success(pid_t child) {
    int status;
    CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
    CHECK(WIFSTOPPED(status));
    CHECK_EQ(kill(child, SIGCONT), 0);
    CHECK_EQ(waitpid(child, &status, 0), child);
    CHECK_EQ(status, 0);
}

TEST(a_read_sees_a_new_flag_after_a_stop) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    pid_t child = fork();
    if (!child) _exit(read(ends[0], &(char){0}, 1) != -1 || errno != EAGAIN);
    await_sleep(child);
    CHECK_EQ(fcntl(ends[0], F_SETFL, O_NONBLOCK), 0);
    CHECK_EQ(kill(child, SIGSTOP), 0);
    continue_and_expect_success(child);
}

static long select_one(void) {
    fd_set set;
    FD_ZERO(&set);
    FD_SET(ends[0], &set);
    return select(ends[0] + 1, &set, NULL, NULL, NULL);
}

TEST(select_sees_a_closed_descriptor_after_a_stop) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    pid_t child = fork();
    if (!child) {
        struct caller *sleeper = start_sleeper(select_one);
        close(ends[0]), raise(SIGSTOP);
        _exit(result_of(sleeper) == 0);
    }
    continue_and_expect_success(child);
}

static long receive_two(void) { return recvmmsg(ends[0], (struct mmsghdr[2]){0}, 2, 0, NULL); }

TEST(a_batch_sees_a_new_flag_for_its_next_message) {
    CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
    struct caller *sleeper = start_sleeper(receive_two);
    CHECK_EQ(fcntl(ends[0], F_SETFL, O_NONBLOCK), 0);
    put(ends[1], "x");
    CHECK_EQ(result_of(sleeper), 1);
}

TEST(an_awaited_signal_dumps_no_core_though_it_is_not_blocked) {
    int status;
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGQUIT);
    signal(SIGQUIT, SIG_DFL);
    pid_t child = fork();
    if (!child) _exit(sigwaitinfo(&set, NULL) != SIGQUIT);
    await_sleep(child);
    CHECK_EQ(kill(child, SIGQUIT), 0);
    CHECK_EQ(waitpid(child, &status, 0), child);
    CHECK_EQ(status, 0);
}

static volatile int first;
static void note_first(int number) { first = first ? first : number; }

TEST(a_threads_own_signal_is_handled_before_its_processs) {
    struct sigaction action = {.sa_handler = note_first};
    sigset_t before;
    sigfillset(&action.sa_mask);
    sigaction(SIGUSR1, &action, NULL), sigaction(SIGUSR2, &action, NULL);
    sigprocmask(SIG_BLOCK, &action.sa_mask, &before);
    kill(getpid(), SIGUSR1), raise(SIGUSR2);
    sigprocmask(SIG_SETMASK, &before, NULL);
    CHECK_EQ(first, SIGUSR2);
}
