// Signals whose timer or thread is gone, or whose thread can't take them yet.
#include "sleepers.h"

#include <sys/select.h>

static sigset_t blocked, none;

static void block(int signal) { sigaddset(&blocked, signal), sigprocmask(SIG_BLOCK, &blocked, NULL); }

static void await_pending(int signal) {
    sigset_t pending;
    while (sigpending(&pending), !sigismember(&pending, signal)) usleep(1000);
}

static timer_t start_timer(int value, long interval) {
    timer_t timer;
    block(SIGRTMIN);
    CHECK_EQ(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value.sival_int = value}, &timer), 0);
    CHECK_EQ(timer_settime(timer, 0, &(struct itimerspec){{0, interval}, {0, 1}}, NULL), 0);
    await_pending(SIGRTMIN);
    return timer;
}

TEST(a_new_timer_is_heard_though_a_deleted_ones_signal_waits) {
    siginfo_t info;
    timer_t first = start_timer(1, 0);
    CHECK_EQ(timer_delete(first), 0);
    CHECK(start_timer(2, 0) != first);
    do CHECK_EQ(sigwaitinfo(&blocked, &info), SIGRTMIN);
    while (info.si_int != 2);
}

TEST(setting_a_timer_ends_its_overruns) {
    timer_t timer = start_timer(1, 20000000);
    usleep(100000);
    CHECK_EQ(sigwaitinfo(&blocked, NULL), SIGRTMIN);
    CHECK(timer_getoverrun(timer) > 0);
    CHECK_EQ(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = 600}, NULL), 0);
    CHECK_EQ(timer_getoverrun(timer), 0);
}

TEST(a_new_program_gets_no_signal_of_the_old_ones_timer) {
    if (getenv("IS_NEW")) {
        CHECK(!sigpending(&blocked) && !sigismember(&blocked, SIGRTMIN));
        return;
    }
    setenv("IS_NEW", "", 1);
    reap(IN_CHILD(start_timer(1, 0), execl("/proc/self/exe", "new", __func__ + strlen("test_"), NULL), _exit(2)));
}

TEST(a_poll_that_does_not_wait_lets_signals_in) {
    block(SIGUSR1), catch_signal(SIGUSR1, 0);
    raise(SIGUSR1);
    CHECK_ERRNO(ppoll(NULL, 0, &(struct timespec){0}, &none), EINTR);
    raise(SIGUSR1);
    CHECK_ERRNO(pselect(0, NULL, NULL, NULL, &(struct timespec){0}, &none), EINTR);
    CHECK_EQ(signals_caught, 2);
}

static pthread_t first_thread;

static long signal_first_thread(void) {
    CHECK_EQ(pthread_join(first_thread, NULL), 0);
    CHECK_EQ(tgkill(getpid(), getpid(), 0) | tgkill(getpid(), getpid(), SIGTERM) | syscall(SYS_tkill, getpid(), 0), 0);
    _exit(7);
}

TEST(a_first_thread_that_has_ended_can_be_signalled_in_vain) {
    CHECK_EQ(outcome_of(IN_CHILD(first_thread = pthread_self(), start_call(signal_first_thread), syscall(SYS_exit, 0))), 7);
}

static volatile int has_forked, may_depart;
static volatile pid_t taker;
static void note_taker(int number) { count_signal(number), taker = gettid(); }

static void await_vfork(void) {
    while (!has_forked) usleep(1000);
    while (strstr(text_of("/proc/self/stat"), ") R")) usleep(1000);
}

static long send_one(void) {
    await_vfork(), kill(getpid(), SIGRTMIN);
    may_depart = 1;
    while (!taker) usleep(1000);
    return taker == getpid();
}

static long send_more(void) {
    await_vfork();
    while (!taker) kill(getpid(), SIGRTMIN), usleep(1000);
    int has_taken_all = taker == gettid() && signals_caught > 1;
    may_depart = 1;
    return has_taken_all;
}

static void check_beside_vfork(long (*work)(void)) {
    signal(SIGRTMIN, note_taker);
    struct caller *worker = start_call(work);
    pid_t child = vfork();
    if (!child) {
        for (has_forked = 1; !may_depart;) usleep(1000);
        _exit(0);
    }
    CHECK(result_of(worker));
    reap(child);
}

TEST(one_signal_waits_for_a_first_thread_in_vfork) { check_beside_vfork(send_one); }
TEST(a_worker_takes_further_signals_while_the_first_thread_is_in_vfork) { check_beside_vfork(send_more); }

TEST(a_hang_up_reaches_a_stopped_leader) {
    int master = posix_openpt(O_RDWR | O_NOCTTY), status;
    CHECK_EQ(unlockpt(master), 0);
    pid_t leader = IN_CHILD(signal(SIGHUP, SIG_DFL), setsid(), open(ptsname(master), O_RDWR), close(master), raise(SIGSTOP));
    CHECK(waitpid(leader, &status, WUNTRACED) == leader && WIFSTOPPED(status));
    close(master);
    CHECK_EQ(outcome_of(leader), -SIGHUP);
}
