/* Handlers, masks, faults and timers. */
#include "check.h"
#include <pthread.h>
#include <setjmp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
#include <ucontext.h>
#include <xmmintrin.h>

static volatile int count;
static siginfo_t last;
static sigjmp_buf escape;
static int wake_pipe[2];
static void *volatile handler_frame;

static void note(int number, siginfo_t *info, void *context) {
    last = *info;
    handler_frame = __builtin_frame_address(0);
    count++;
}

static void leap(int number, siginfo_t *info, void *context) {
    last = *info;
    siglongjmp(escape, 1);
}

static void handle(int number, void (*handler)(int, siginfo_t *, void *), int flags) {
    CHECK_EQ(sigaction(number, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, NULL), 0);
}

static sigset_t mask(int how, int number) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, number);
    CHECK_EQ(pthread_sigmask(how, &set, NULL), 0);
    return set;
}

/* Repeats, so that one signal is sure to find the thread blocked however slowly it gets there. */
static void tick(int which, int micros) {
    CHECK_EQ(setitimer(which, &(struct itimerval){{0, micros}, {0, micros}}, NULL), 0);
}

TEST(a_handler_learns_who_sent_the_signal) {
    handle(SIGUSR1, note, SA_RESETHAND);
    CHECK_EQ(kill(getpid(), SIGUSR1), 0);
    CHECK(count == 1 && last.si_pid == getpid() && last.si_code == SI_USER);
    CHECK_EQ(outcome_of(IN_CHILD(raise(SIGUSR1))), -SIGUSR1);
    CHECK_ERRNO(sigaction(SIGKILL, &(struct sigaction){.sa_handler = SIG_IGN}, NULL), EINVAL);
    CHECK_ERRNO(kill(getpid(), 65), EINVAL);
}

TEST(plain_signals_merge_and_real_time_ones_queue) {
    handle(SIGUSR1, note, 0);
    mask(SIG_BLOCK, SIGUSR1);
    sigset_t real_time = mask(SIG_BLOCK, SIGRTMIN), pending;
    for (int i = 0; i < 3; i++) {
        kill(getpid(), SIGUSR1);
        sigqueue(getpid(), SIGRTMIN, (union sigval){i});
    }
    sigpending(&pending);
    CHECK(sigismember(&pending, SIGUSR1));
    mask(SIG_UNBLOCK, SIGUSR1);
    CHECK_EQ(count, 1);
    for (int i = 0; i < 3; i++) CHECK(sigwaitinfo(&real_time, &last) == SIGRTMIN && last.si_value.sival_int == i);
    CHECK_ERRNO(sigtimedwait(&real_time, NULL, &(struct timespec){0, 1000000}), EAGAIN);
}

static void feed_on_third(int number, siginfo_t *info, void *context) {
    if (++count == 3) CHECK_EQ(write(wake_pipe[1], "x", 1), 1);
}

TEST(a_read_is_interrupted_or_restarted_as_the_handler_asks) {
    char byte;
    CHECK_EQ(pipe(wake_pipe), 0);
    handle(SIGALRM, feed_on_third, SA_RESTART);
    tick(ITIMER_REAL, 100000);
    CHECK_EQ(read(wake_pipe[0], &byte, 1), 1);
    handle(SIGALRM, note, 0);
    CHECK_ERRNO(read(wake_pipe[0], &byte, 1), EINTR);
    tick(ITIMER_REAL, 0);
}

TEST(an_interrupted_sleep_says_what_is_left) {
    struct timespec left;
    handle(SIGALRM, note, SA_RESTART);
    tick(ITIMER_REAL, 100000);
    CHECK_ERRNO(nanosleep(&(struct timespec){100, 0}, &left), EINTR);
    tick(ITIMER_REAL, 0);
    CHECK(left.tv_sec >= 90 && left.tv_sec <= 100);
}

TEST(sigsuspend_puts_the_mask_back) {
    sigset_t none, after;
    handle(SIGUSR1, note, 0);
    mask(SIG_BLOCK, SIGUSR1);
    raise(SIGUSR1);
    sigemptyset(&none);
    CHECK_ERRNO(sigsuspend(&none), EINTR);
    sigprocmask(SIG_SETMASK, NULL, &after);
    CHECK(count == 1 && sigismember(&after, SIGUSR1));
}

TEST(faults_carry_their_address_and_cause) {
    char *page = mmap(NULL, 8192, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    handle(SIGSEGV, leap, 0);
    handle(SIGFPE, leap, 0);
    handle(SIGILL, leap, 0);
    munmap(page + 4096, 4096);
    if (!sigsetjmp(escape, 1)) *(volatile char *)(page + 5) = 1;
    CHECK(last.si_signo == SIGSEGV && last.si_code == SEGV_ACCERR && last.si_addr == page + 5);
    if (!sigsetjmp(escape, 1)) count = *(volatile char *)(page + 4100);
    CHECK(last.si_code == SEGV_MAPERR && last.si_addr == page + 4100);
    if (!sigsetjmp(escape, 1)) count = getpid() / count;
    CHECK(last.si_signo == SIGFPE && last.si_code == FPE_INTDIV);
    if (!sigsetjmp(escape, 1)) __builtin_trap();
    CHECK_EQ(last.si_signo, SIGILL);
}

TEST(a_blocked_fault_is_fatal) {
    CHECK_EQ(outcome_of(IN_CHILD(mask(SIG_BLOCK, SIGSEGV); *(volatile int *)(intptr_t)count = 0)), -SIGSEGV);
}

static void skip_instruction(int number, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    registers[REG_RIP] += 2;
    registers[REG_RAX] = 42;
}

TEST(a_handler_can_change_the_registers) {
    long result;
    handle(SIGILL, skip_instruction, 0);
    __asm__ volatile("ud2" : "=a"(result));
    CHECK_EQ(result, 42);
}

static int recurse(volatile char *above) {
    volatile char frame[4000] = {*above};
    return count < 0 ? 0 : recurse(frame) + frame[0];
}

TEST(a_stack_overflow_is_handled_on_the_alternate_stack) {
    static char stack[1 << 16];
    CHECK_ERRNO(sigaltstack(&(stack_t){stack, 0, 10}, NULL), ENOMEM);
    CHECK_EQ(sigaltstack(&(stack_t){stack, 0, sizeof stack}, NULL), 0);
    handle(SIGUSR1, note, SA_ONSTACK);
    raise(SIGUSR1);
    CHECK((char *)handler_frame > stack && (char *)handler_frame < stack + sizeof stack);
    handle(SIGSEGV, leap, SA_ONSTACK);
    if (!sigsetjmp(escape, 1)) recurse(stack);
    CHECK_EQ(last.si_signo, SIGSEGV);
}

static void spoil_floats(int number, siginfo_t *info, void *context) {
    CHECK_EQ(_MM_GET_ROUNDING_MODE(), _MM_ROUND_NEAREST);
    __asm__ volatile("pxor %%xmm7, %%xmm7" ::: "xmm7");
    count++;
}

TEST(a_spinning_thread_is_interrupted_and_keeps_its_floats) {
    long kept = 0x1234;
    _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
    handle(SIGPROF, spoil_floats, SA_RESTART);
    tick(ITIMER_PROF, 10000);
    __asm__ volatile("movd %0, %%xmm7; 1: cmpl $3, %1; jl 1b; movd %%xmm7, %0" : "+r"(kept) : "m"(count) : "xmm7");
    tick(ITIMER_PROF, 0);
    CHECK(kept == 0x1234 && _MM_GET_ROUNDING_MODE() == _MM_ROUND_UP);
}

static void *take_signal(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    sigsuspend(&none);
    return (void *)(intptr_t)count;
}

TEST(a_process_signal_goes_to_a_thread_that_accepts_it) {
    pthread_t thread;
    void *seen;
    handle(SIGUSR1, note, 0);
    mask(SIG_BLOCK, SIGUSR1);
    pthread_create(&thread, NULL, take_signal, NULL);
    kill(getpid(), SIGUSR1);
    pthread_join(thread, &seen);
    CHECK_EQ(seen, 1);
}

TEST(a_posix_timer_counts_overruns) {
    timer_t timer;
    sigset_t set = mask(SIG_BLOCK, SIGRTMIN);
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = 77};
    CHECK_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
    CHECK_EQ(timer_settime(timer, 0, &(struct itimerspec){{0, 2000000}, {0, 2000000}}, NULL), 0);
    usleep(30000);
    CHECK_EQ(sigwaitinfo(&set, &last), SIGRTMIN);
    CHECK(last.si_code == SI_TIMER && last.si_value.sival_int == 77 && last.si_overrun >= 5);
    CHECK_EQ(timer_delete(timer), 0);
}

TEST(alarm_returns_what_was_left) {
    CHECK_EQ(alarm(100), 0);
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_EQ(alarm(0), 0))), 0);
    unsigned left = alarm(0);
    CHECK(left > 90 && left <= 100);
}

static int take_all(int number) {
    sigset_t set = mask(SIG_BLOCK, number);
    int taken = 0;
    while (sigtimedwait(&set, NULL, &(struct timespec){0, 0}) == number) taken++;
    return taken;
}

static void *queue_to_own_id(void *unused) {
    CHECK_EQ(sigqueue(gettid(), SIGUSR1, (union sigval){0}), 0);
    return unused;
}

TEST(a_threads_id_stands_for_its_process_in_sigqueue) {
    pthread_t thread;
    mask(SIG_BLOCK, SIGUSR1);
    CHECK_EQ(pthread_create(&thread, NULL, queue_to_own_id, NULL), 0);
    CHECK_EQ(pthread_join(thread, NULL), 0);
    CHECK_EQ(take_all(SIGUSR1), 1);
}

TEST(signals_are_queued_up_to_the_limit) {
    mask(SIG_BLOCK, SIGRTMIN);
    CHECK_EQ(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 2000}), 0);
    CHECK_ERRNO(sigqueue(getpid(), SIGRTMIN, (union sigval){0}), EAGAIN);
    CHECK_EQ(kill(getpid(), SIGRTMIN), 0);
    CHECK_EQ(take_all(SIGRTMIN), 1);
    CHECK_EQ(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){2000, 2000}), 0);
    /* `sigqueue` would ask for these ids each time, and every call may cost a restore. */
    siginfo_t info = {.si_signo = SIGRTMIN, .si_code = SI_QUEUE};
    info.si_pid = getpid(), info.si_uid = getuid();
    for (info.si_int = 0; info.si_int < 1100; info.si_int++)
        CHECK_EQ(syscall(SYS_rt_sigqueueinfo, info.si_pid, SIGRTMIN, &info), 0);
}

TEST(a_timers_signal_is_kept_beside_a_pending_one) {
    timer_t timer;
    struct itimerspec left = {{0, 0}, {0, 1000}};
    mask(SIG_BLOCK, SIGALRM);
    CHECK_EQ(kill(getpid(), SIGALRM) | timer_create(CLOCK_MONOTONIC, NULL, &timer), 0);
    CHECK_EQ(timer_settime(timer, 0, &left, NULL), 0);
    do CHECK_EQ(usleep(20000) | timer_gettime(timer, &left), 0);
    while (left.it_value.tv_nsec != 0);
    CHECK_EQ(take_all(SIGALRM), 2);
}

TEST(a_periodic_timer_that_starts_in_the_past_keeps_its_phase) {
    enum { PERIOD = 1000, LATE = 5 * PERIOD + 400 };
    sigset_t alarms;
    siginfo_t info;
    timer_t timer;
    struct timespec now;
    struct itimerspec left;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), sigprocmask(SIG_BLOCK, &alarms, NULL);
    CHECK_EQ(timer_create(CLOCK_REALTIME, NULL, &timer), 0);
    clock_gettime(CLOCK_REALTIME, &now);
    CHECK_EQ(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{PERIOD}, {now.tv_sec - LATE}}, NULL), 0);
    CHECK_EQ(sigwaitinfo(&alarms, &info), SIGALRM);
    CHECK_EQ(info.si_overrun, LATE / PERIOD);
    CHECK_EQ(timer_gettime(timer, &left), 0);
    CHECK(left.it_value.tv_sec > 500 && left.it_value.tv_sec <= 600);
}

TEST(no_fork_escapes_the_kill_of_its_group) {
    volatile int *is_killed = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int round = 0; round < 20; round++) {
        int ends[2];
        char byte;
        *is_killed = 0;
        CHECK_EQ(pipe(ends), 0);
        pid_t leader = fork();
        if (leader == 0) {
            setpgid(0, 0);
            CHECK_EQ(write(ends[1], "r", 1), 1);
            for (int children = 0; children < 8 && fork() > 0; children++) {}
            while (!*is_killed) usleep(10000);
            usleep(1000);
            _exit(write(ends[1], "e", 1));
        }
        CHECK_EQ(close(ends[1]), 0);
        CHECK_EQ(read(ends[0], &byte, 1), 1);
        CHECK_EQ(kill(-leader, SIGKILL), 0);
        *is_killed = 1;
        CHECK_EQ(read(ends[0], &byte, 1), 0);
        CHECK_EQ(waitpid(leader, NULL, 0), leader);
        CHECK_EQ(close(ends[0]), 0);
    }
}
