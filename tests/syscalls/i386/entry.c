/* How a 32-bit thread enters the kernel and comes back: the vDSO, `int 0x80`, and signal frames. */
#include "check.h"

#include <pthread.h>
#include <sys/time.h>
#include <ucontext.h>

static __thread int own = 7;
static volatile int count;

static void count_signal(int signal) { count += own == 7 && signal > 0; }

/* Makes getppid with a pattern in every register and the carry and direction flags set, and gives what has changed. */
#define DAMAGE_BY(call)                                                                                              \
    ({                                                                                                               \
        unsigned result = SYS_getppid, b = 1, c = 2, d = 3, s = 4, t = 5;                                            \
        __asm__ volatile("push %%ebp; mov $6, %%ebp; std; stc;" call "; pushf; cld; xor %%ebp, %%ebx; pop %%ebp;"    \
                         "and $0x401, %%ebp; xor %%ebp, %%ecx; pop %%ebp"                                            \
                         : "+a"(result), "+b"(b), "+c"(c), "+d"(d), "+S"(s), "+D"(t) : : "memory");                  \
        (result ^ parent) | (b ^ 7) | (c ^ 0x403) | (d ^ 3) | (s ^ 4) | (t ^ 5);                                     \
    })

TEST(a_call_changes_no_register_but_its_result) {
    unsigned parent = getppid();
    CHECK_EQ(DAMAGE_BY("call *%%gs:0x10"), 0);
    CHECK_EQ(DAMAGE_BY("int $0x80"), 0);
}

TEST(single_steps_go_through_a_call) {
    int result = SYS_getpid;
    signal(SIGTRAP, count_signal);
    __asm__ volatile("pushf; orl $0x100, (%%esp); popf; call *%%gs:0x10; pushf; andl $~0x100, (%%esp); popf" : "+a"(result));
    CHECK(result == getpid() && count >= 4);
}

static void count_cleanup(void *unused) { count += !unused; }

static void *wait_for_cancellation(void *ends) {
    pthread_cleanup_push(count_cleanup, NULL);
    CHECK_EQ(write(((int *)ends)[1], "", 1), 1);
    pause();
    pthread_cleanup_pop(0);
    return NULL;
}

TEST(a_cancelled_thread_is_unwound_through_the_vdso) {
    pthread_t thread;
    int ends[2];
    void *result;
    CHECK(!pipe(ends) && !pthread_create(&thread, NULL, wait_for_cancellation, ends) && read(ends[0], &result, 1) == 1);
    usleep(10000);
    CHECK(!pthread_cancel(thread) && !pthread_join(thread, &result) && result == PTHREAD_CANCELED && count == 1);
}

/* An old handler finds the registers behind its argument. */
static void change_old_frame(int signal, volatile struct sigcontext context) {
    struct _fpstate *floats = context.fpstate;
    unsigned top = floats->sw >> 11 & 7;
    CHECK(signal == SIGILL && context.trapno == 6 && context.cs == 0x23 && floats->magic == 0);
    CHECK_EQ(floats->tag & 0xffff, 0xffff & ~(3 << 2 * top));
    floats->_st[0].exponent++;
    context.eip += 2, context.esi = 42;
}

TEST(an_old_handler_changes_registers_and_the_x87) {
    struct { void *handler; unsigned mask, flags; void *restorer; } action = {change_old_frame, 1 << (SIGHUP - 1)};
    sigset_t blocked = {0};
    long double number;
    int value;
    sigaddset(&blocked, SIGRTMAX);
    CHECK(!sigprocmask(SIG_BLOCK, &blocked, NULL) && !syscall(SYS_sigaction, SIGILL, &action, NULL));
    __asm__ volatile("fld1; ud2; fstpt %0" : "=m"(number), "=S"(value));
    CHECK(number == 2 && value == 42);
    CHECK(!syscall(SYS_sigprocmask, SIG_SETMASK, &(unsigned){1}, NULL) && !sigprocmask(0, NULL, &blocked));
    CHECK(sigismember(&blocked, SIGRTMAX) && sigismember(&blocked, SIGHUP));
}

TEST(the_first_calls_for_signals_work) {
    unsigned pending[2] = {0, 5};
    CHECK_EQ(syscall(SYS_signal, SIGUSR1, count_signal), SIG_DFL);
    CHECK_EQ(syscall(SYS_sigprocmask, SIG_BLOCK, &(unsigned){1 << (SIGUSR1 - 1)}, NULL), 0);
    CHECK(!kill(getpid(), SIGUSR1) && !syscall(SYS_sigpending, pending));
    CHECK(pending[0] == 1 << (SIGUSR1 - 1) && pending[1] == 5 && count == 0);
    CHECK_ERRNO(syscall(SYS_sigsuspend, 0, 0, 0), EINTR);
    CHECK(count == 1 && syscall(SYS_signal, SIGUSR1, SIG_IGN) == (long)SIG_DFL);
}
