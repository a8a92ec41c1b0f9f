// Which thread gets a signal that is sent to a whole process, and what a killed one may still do.
#include "sleepers.h"

#include <sched.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>

static volatile pid_t taker;

static void note_taker(int number) { (void)number, taker = gettid(); }
static void handle(int number) { CHECK_EQ(sigaction(number, &(struct sigaction){.sa_handler = note_taker}, NULL), 0); }

static sigset_t only(int number) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, number);
    return set;
}

static sigset_t block(int number) {
    sigset_t set = only(number);
    CHECK_EQ(pthread_sigmask(SIG_BLOCK, &set, NULL), 0);
    return set;
}

static pid_t await_taker(void) {
    while (!taker) sched_yield();
    return __atomic_exchange_n(&taker, 0, __ATOMIC_SEQ_CST);
}

static int gate[2];
static void await_gate(void) { CHECK_EQ(read(gate[0], &(char){0}, 1), 1); }

static long sleep_on(void) { return pause(); }

// The sender is in the kernel already, and so would be the first to see the signal.
static long signal_own_process(void) {
    await_gate();
    await_sleep(getpid());
    CHECK_EQ(kill(getpid(), SIGTERM), 0);
    CHECK_EQ(await_taker(), getpid());
    return 0;
}

TEST(a_busy_thread_leaves_a_signal_to_the_first) {
    handle(SIGTERM);
    CHECK_EQ(pipe(gate), 0);
    struct caller *sender = start_call(signal_own_process);
    put(gate[1], "x");
    CHECK_ERRNO(pause(), EINTR);
    result_of(sender);
}

TEST(another_thread_takes_what_the_first_blocks) {
    handle(SIGTERM);
    struct caller *worker = start_sleeper(sleep_on);
    block(SIGTERM);
    CHECK_EQ(kill(getpid(), SIGTERM), 0);
    CHECK_EQ(await_taker(), worker->tid);
}

TEST(kill_prefers_the_thread_that_it_names) {
    handle(SIGUSR1);
    start_sleeper(sleep_on);
    struct caller *named = start_sleeper(sleep_on);
    CHECK_EQ(kill(named->tid, SIGUSR1), 0);
    CHECK_EQ(await_taker(), named->tid);
}

TEST(sigqueue_prefers_the_thread_that_it_names) {
    handle(SIGRTMIN);
    struct caller *named = start_sleeper(sleep_on);
    CHECK_EQ(sigqueue(named->tid, SIGRTMIN, (union sigval){0}), 0);
    CHECK_EQ(await_taker(), named->tid);
}

TEST(a_files_signal_prefers_the_thread_that_owns_it) {
    int ends[2];
    handle(SIGIO);
    struct caller *owner = start_sleeper(sleep_on);
    CHECK(!pipe(ends) && !fcntl(ends[0], F_SETOWN, owner->tid) && !fcntl(ends[0], F_SETFL, O_ASYNC));
    put(ends[1], "x");
    for (long until = milliseconds() + 20000; !taker;) CHECK(milliseconds() < until);
    CHECK_EQ(taker, owner->tid);
}

// The C library changes masks around `pthread_create` and `fork`, so the child ends only after both.
static long fork_and_await_taker(void) {
    await_sleep(getpid());
    IN_CHILD(await_gate());
    put(gate[1], "x");
    return await_taker();
}

TEST(sigchld_goes_to_the_thread_that_forked) {
    handle(SIGCHLD);
    CHECK_EQ(pipe(gate), 0);
    for (int round = 0; round < 5; round++) {
        struct caller *forker = start_call(fork_and_await_taker);
        CHECK_EQ(result_of(forker), forker->tid);
    }
}

static long fork_and_wait_for_signal(void) {
    sigset_t set = block(SIGCHLD);
    IN_CHILD(await_gate());
    return sigtimedwait(&set, NULL, &(struct timespec){.tv_sec = 20});
}

TEST(the_mask_of_the_thread_that_forked_keeps_sigchld) {
    CHECK_EQ(pipe(gate), 0);
    struct caller *forker = start_sleeper(fork_and_wait_for_signal);
    put(gate[1], "x");
    CHECK_EQ(result_of(forker), SIGCHLD);
}

static long fork_and_end(void) { return IN_CHILD(await_gate()); }

TEST(sigchld_goes_to_the_first_thread_once_the_forker_has_ended) {
    handle(SIGCHLD);
    CHECK_EQ(pipe(gate), 0);
    result_of(start_call(fork_and_end));
    put(gate[1], "x");
    CHECK_EQ(await_taker(), getpid());
}

static long compute_until_told(void) {
    await_sleep(getpid());
    CHECK_EQ(setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 20000}, NULL), 0);
    while (!taker) {}
    return taker;
}

TEST(a_cpu_timer_signals_the_thread_that_runs) {
    handle(SIGVTALRM);
    struct caller *worker = start_call(compute_until_told);
    CHECK_EQ(result_of(worker), worker->tid);
}

static long terminate_own_process(void) {
    await_gate();
    await_sleep(getpid());
    return kill(getpid(), SIGTERM);
}

TEST(a_first_thread_in_sigwait_comes_before_one_that_would_die) {
    CHECK_EQ(pipe(gate), 0);
    struct caller *sender = start_sleeper(terminate_own_process);
    sigset_t set = block(SIGTERM);
    put(gate[1], "x");
    CHECK_EQ(sigwaitinfo(&set, NULL), SIGTERM);
    CHECK_EQ(result_of(sender), 0);
}

static long wait_for_usr1(void) {
    sigset_t set = block(SIGUSR1);
    return sigwaitinfo(&set, NULL);
}

TEST(a_worker_in_sigwait_comes_after_a_first_thread_with_a_handler) {
    handle(SIGUSR1);
    struct caller *waiter = start_sleeper(wait_for_usr1);
    IN_CHILD(await_sleep(getppid()), kill(getppid(), SIGUSR1));
    CHECK_ERRNO(poll(NULL, 0, 20000), EINTR);
    CHECK(!waiter->has_ended);
}

TEST(a_threads_own_signals_come_before_those_of_its_process) {
    sigset_t both = block(SIGUSR1);
    block(SIGUSR2), sigaddset(&both, SIGUSR2);
    CHECK(!kill(getpid(), SIGUSR1) && !raise(SIGUSR2));
    CHECK_EQ(sigwaitinfo(&both, NULL), SIGUSR2);
}

TEST(sigchld_says_how_long_the_child_ran) {
    siginfo_t info;
    sigset_t set = block(SIGCHLD);
    IN_CHILD(while (clock() < CLOCKS_PER_SEC / 5) for (volatile int i = 0; i < 5000000; i++) {});
    CHECK_EQ(sigwaitinfo(&set, &info), SIGCHLD);
    CHECK(info.si_utime + info.si_stime > 0);
}

TEST(the_signal_of_a_parents_death_names_the_parent) {
    int verdict[2];
    CHECK(!pipe(gate) && !pipe(verdict));
    sigset_t set = block(SIGUSR1);
    if (fork() == 0) {
        siginfo_t info;
        pid_t parent = getpid();
        IN_CHILD(prctl(PR_SET_PDEATHSIG, SIGUSR1), put(gate[1], "x"), sigwaitinfo(&set, &info),
                 put(verdict[1], info.si_code == SI_USER && info.si_pid == parent ? "named" : "wrong"));
        await_gate();
        _exit(0);
    }
    expect(verdict[0], "named");
}

static void check_that_killed_workers_take_nothing(int number) {
    struct sockaddr_in address;
    struct { long kind; char text; } job = {1, 0};
    int listener = tcp_listener(&address), queue = msgget(IPC_PRIVATE, 0600), set = semget(IPC_PRIVATE, 1, 0600);
    CHECK_EQ(pipe(gate), 0);
    pid_t workers[] = {IN_CHILD(accept(listener, NULL, NULL)), IN_CHILD(await_gate()), IN_CHILD(msgrcv(queue, &job, 1, 0, 0)),
                       IN_CHILD(semop(set, &(struct sembuf){.sem_op = -1}, 1))};
    for (int i = 0; i < 4; i++) {
        await_sleep(workers[i]);
        CHECK(!kill(workers[i], SIGSTOP) && waitpid(workers[i], NULL, WUNTRACED) == workers[i]);
    }
    CHECK_EQ(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(address)), 0);
    await_events(listener, POLLIN);
    put(gate[1], "x");
    CHECK(!msgsnd(queue, &job, 1, 0) && !semop(set, &(struct sembuf){.sem_op = 1}, 1));
    for (int i = 0; i < 4; i++) {
        CHECK(!kill(workers[i], number) && !kill(workers[i], SIGCONT));
        CHECK_EQ(outcome_of(workers[i]), -number);
    }
    long message = msgrcv(queue, &job, 1, 0, IPC_NOWAIT), value = semctl(set, 0, GETVAL);
    CHECK(!msgctl(queue, IPC_RMID, NULL) && !semctl(set, 0, IPC_RMID));
    CHECK(events_now(listener) & events_now(gate[0]) & POLLIN);
    CHECK(message == 1 && value == 1);
}

TEST(a_killed_worker_takes_no_job) { check_that_killed_workers_take_nothing(SIGKILL); }
TEST(a_terminated_worker_takes_no_job) { check_that_killed_workers_take_nothing(SIGTERM); }

static void *execute_with_a_signal_pending(void *unused) {
    sigset_t own;
    sigemptyset(&own), sigaddset(&own, SIGUSR1);
    CHECK(!pthread_sigmask(SIG_BLOCK, &own, NULL) && !raise(SIGUSR1) && !setenv("HAS_EXECUTED", "", 1));
    execl("/proc/self/exe", "again", "a_second_threads_own_signal_outlasts_its_exec", NULL);
    return unused;
}

TEST(a_second_threads_own_signal_outlasts_its_exec) {
    pthread_t second;
    sigset_t pending;
    if (!getenv("HAS_EXECUTED")) pthread_create(&second, NULL, execute_with_a_signal_pending, NULL), pthread_join(second, NULL);
    CHECK(!sigpending(&pending) && sigismember(&pending, SIGUSR1));
}
