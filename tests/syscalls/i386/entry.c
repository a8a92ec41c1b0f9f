/* How a 32-bit thread enters the kernel and comes back: the vDSO, `int 0x80`, signal frames, and its segments. */
#include "check.h"

#include <asm/ldt.h>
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

static struct user_desc segment_at(int entry, const int *base) {
    return (struct user_desc){entry, (uintptr_t)base, 0xfffff, .seg_32bit = 1, .limit_in_pages = 1, .useable = 1};
}

#define READ_BY_FS(load, ...)                                                              \
    ({                                                                                     \
        int found;                                                                         \
        __asm__ volatile(load "; mov %%fs:-4, %0" : "=r"(found) : __VA_ARGS__ : "memory"); \
        found;                                                                             \
    })

TEST(segments_of_both_tables_can_be_loaded_in_every_way) {
    static const int numbers[] = {10, 11, 12, 13};
    struct user_desc global = segment_at(-1, numbers + 1), local = segment_at(300, numbers + 2), found;
    CHECK(!syscall(SYS_set_thread_area, &global) && !syscall(SYS_modify_ldt, 1, &local, sizeof local));
    unsigned selectors[] = {global.entry_number << 3 | 3, 300 << 3 | 7};
    CHECK_EQ(READ_BY_FS("mov %1, %%fs", "r"(selectors[0])), 10);
    CHECK_EQ(READ_BY_FS("mov %1, %%fs", "m"(selectors[1])), 11);
    CHECK_EQ(READ_BY_FS("mov -8(%1, %2, 4), %%fs", "r"(selectors), "r"(2)), 10);
    CHECK_EQ(READ_BY_FS("push %1; pop %%fs", "r"(selectors[1])), 11);
    CHECK_EQ(READ_BY_FS("push %%fs; pop %%fs", "i"(0)), 11);
    CHECK_EQ(READ_BY_FS("push %%fs; mov %1, %%fs; pop %%fs", "r"(selectors[0])), 11);
    CHECK_EQ(READ_BY_FS("push %%gs; push %%fs; pop %%gs; mov %%gs:-4, %0; pop %%gs", "i"(0)) + own, 18);
    CHECK_EQ(READ_BY_FS("push %%fs; push $0; pop %%fs; push %1; int $0x80; pop %1; pop %%fs", "a"(SYS_getpid)), 11);

    signal(SIGUSR1, count_signal), raise(SIGUSR1);
    CHECK(count == 1 && READ_BY_FS("", "i"(0)) == 11);
    CHECK_EQ(outcome_of(IN_CHILD(_exit(READ_BY_FS("mov %1, %%fs", "r"(selectors[1]))))), 11);

    CHECK_EQ(READ_BY_FS("mov %1, %%fs", "r"(selectors[0])), 10);
    global.base_addr += 8, found.entry_number = global.entry_number;
    CHECK(!syscall(SYS_set_thread_area, &global) && READ_BY_FS("", "i"(0)) == 12);
    CHECK(!syscall(SYS_get_thread_area, &found) && found.base_addr == global.base_addr && found.limit == 0xfffff);
    CHECK_EQ(outcome_of(IN_CHILD(READ_BY_FS("mov %1, %%fs", "r"(301 << 3 | 7)))), -SIGSEGV);
    CHECK_EQ(outcome_of(IN_CHILD(READ_BY_FS("mov %1, %%fs", "r"(0)))), -SIGSEGV);
    global.entry_number = 3;
    CHECK_ERRNO(syscall(SYS_set_thread_area, &global), EINVAL);
}
