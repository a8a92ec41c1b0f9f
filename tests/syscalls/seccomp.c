// A program's filters on its own calls.
#include "sleepers.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <ucontext.h>

#define ARCHITECTURE BY_WORD_SIZE(AUDIT_ARCH_X86_64, AUDIT_ARCH_I386)
#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(action) BPF_STMT(BPF_RET | BPF_K, action)
#define ALLOW RETURN(SECCOMP_RET_ALLOW)
// The rest of the filter sees only this call.
#define FOR_CALL(number) LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 1, 0), ALLOW
#define ANSWER_WITH_ACCUMULATOR BPF_STMT(BPF_ALU | BPF_OR | BPF_K, SECCOMP_RET_ERRNO), BPF_STMT(BPF_RET | BPF_A, 0)
#define INSTALL(flags, ...) install(flags, (struct sock_filter[]){__VA_ARGS__}, sizeof((struct sock_filter[]){__VA_ARGS__}) / 8)

static long install(int flags, struct sock_filter *steps, int count) {
    CHECK_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){count, steps});
}

static void answer_getppid(unsigned action) { CHECK_EQ(INSTALL(0, FOR_CALL(SYS_getppid), RETURN(action)), 0); }

static long ask(void) { return syscall(SYS_getppid); }

static void leave_no_core(void) { CHECK_EQ(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}), 0); }

TEST(a_filter_sees_the_call_as_it_was_made) {
    CHECK_EQ(INSTALL(0, FOR_CALL(SYS_getppid), LOAD(arch), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0), RETURN(0),
                     LOAD(args[5]), BPF_STMT(BPF_MISC | BPF_TAX, 0), LOAD(args[0]), BPF_STMT(BPF_ALU | BPF_SUB | BPF_X, 0),
                     ANSWER_WITH_ACCUMULATOR), 0);
    // Often enough for the call's site to be patched.
    for (int i = 1; i < 200; i++) CHECK_ERRNO(syscall(SYS_getppid, 7 + i, 0, 0, 0, 0, 7), i);
    CHECK_EQ(syscall(SYS_getppid, 7, 0, 0, 0, 0, 7), 0);
    CHECK_ERRNO(syscall(SYS_getppid, 5000, 0, 0, 0, 0, 0), 4095);
    CHECK_EQ(prctl(PR_GET_SECCOMP), SECCOMP_MODE_FILTER);
    CHECK(strstr(text_of("/proc/self/status"), "Seccomp:\t2\n"));
}

TEST(a_call_that_was_allowed_is_judged_again_by_other_arguments_and_new_filters) {
    CHECK_EQ(INSTALL(0, FOR_CALL(SYS_getppid), LOAD(args[0]), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1), ALLOW,
                     RETURN(SECCOMP_RET_ERRNO | EXDEV)), 0);
    CHECK(syscall(SYS_getppid, 0) > 0 && syscall(SYS_gettid) > 0);
    CHECK_ERRNO(syscall(SYS_getppid, 1), EXDEV);
    CHECK_EQ(INSTALL(0, FOR_CALL(SYS_gettid), RETURN(SECCOMP_RET_ERRNO | EPIPE)), 0);
    CHECK_ERRNO(syscall(SYS_gettid), EPIPE);
}

static void forbid(int number) { CHECK_EQ(INSTALL(0, FOR_CALL(number), RETURN(SECCOMP_RET_ERRNO | EXDEV)), 0); }

// The coarse clocks need no call whatever the host's clock source is.
TEST(a_filter_sees_no_reading_of_a_clock_that_needs_no_call) {
    struct timespec time;
    forbid(SYS_clock_getres), forbid(SYS_clock_gettime);
#ifdef __i386__
    forbid(SYS_clock_gettime64);
#endif
    for (int i = 0; i < 100; i++) {
        CHECK_EQ(clock_getres(CLOCK_MONOTONIC, &time), 0);
        CHECK_EQ(clock_gettime(CLOCK_MONOTONIC_COARSE, &time), 0);
        CHECK_EQ(clock_gettime(CLOCK_REALTIME_COARSE, &time), 0);
        CHECK_ERRNO(syscall(SYS_clock_gettime, CLOCK_MONOTONIC_COARSE, &time), EXDEV);
        CHECK_ERRNO(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time), EXDEV);
        CHECK_ERRNO(syscall(SYS_clock_getres, CLOCK_PROCESS_CPUTIME_ID, &time), EXDEV);
    }
}

TEST(a_filter_computes) {
    const struct { int operation; unsigned result; } all[] = {
        {BPF_ADD, 110}, {BPF_SUB, 104}, {BPF_MUL, 321}, {BPF_DIV, 35}, {BPF_OR, 107},
        {BPF_AND, 3},   {BPF_LSH, 856}, {BPF_RSH, 13},  {BPF_XOR, 104},
    };
    for (int i = 0; i < 18; i++) {
        int code = BPF_ALU | all[i / 2].operation | (i % 2 ? BPF_X : BPF_K);
        await_child(IN_CHILD(
            CHECK_EQ(INSTALL(0, FOR_CALL(SYS_getppid), BPF_STMT(BPF_LD | BPF_IMM, -107), BPF_STMT(BPF_ALU | BPF_NEG, 0),
                             BPF_STMT(BPF_ST, 15), BPF_STMT(BPF_LDX | BPF_IMM, 3), BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                             BPF_STMT(BPF_LD | BPF_MEM, 15), BPF_STMT(code, i % 2 ? 0 : 3), ANSWER_WITH_ACCUMULATOR), 0);
            CHECK_ERRNO(ask(), (int)all[i / 2].result)));
    }
    CHECK_EQ(INSTALL(0, FOR_CALL(SYS_getppid), LOAD(args[0]), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 8, 3, 0),
                     BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 8, 3, 0), BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 5, 3, 0),
                     BPF_STMT(BPF_JMP | BPF_JA, 3), RETURN(SECCOMP_RET_ERRNO | 1), RETURN(SECCOMP_RET_ERRNO | 2),
                     RETURN(SECCOMP_RET_ERRNO | 3), RETURN(SECCOMP_RET_ERRNO | 4)), 0);
    const int arguments[] = {-1, 8, 6, 2};
    for (int i = 0; i < 4; i++) CHECK_ERRNO(syscall(SYS_getppid, arguments[i]), i + 1);
}

TEST(a_bad_filter_is_refused) {
    CHECK_ERRNO(INSTALL(0, LOAD(nr)), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 64), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 2), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_ALU | BPF_DIV | BPF_K, 0), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, 2), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 32), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_JMP | BPF_JA, -1), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_STMT(BPF_ST, 16), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(0, BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1), BPF_STMT(BPF_ST, 3), BPF_STMT(BPF_LD | BPF_MEM, 3), ALLOW), EINVAL);
    CHECK_ERRNO(INSTALL(1 << 20, ALLOW), EINVAL);
    CHECK_ERRNO(install(0, bad_pointer, 0), EINVAL);
    CHECK_ERRNO(install(0, bad_pointer, 4097), EINVAL);
    CHECK_ERRNO(install(0, bad_pointer, 1), EFAULT);
    CHECK_ERRNO(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, NULL), EFAULT);
    CHECK_ERRNO(syscall(SYS_seccomp, SECCOMP_SET_MODE_STRICT, 1, NULL), EINVAL);
    CHECK_EQ(syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &(unsigned){SECCOMP_RET_KILL_PROCESS}), 0);
    CHECK_ERRNO(syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &(unsigned){0x10000}), EOPNOTSUPP);
}

TEST(a_user_must_first_give_up_new_privileges) {
    become_nobody();
    CHECK_ERRNO(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, (struct sock_filter[]){ALLOW}}), EACCES);
}

TEST(filters_end_at_a_total_length) {
    static struct sock_filter steps[4096];
    steps[4095] = (struct sock_filter)ALLOW;
    int count = 0;
    while (install(0, steps, 4096) == 0) CHECK(++count < 9);
    CHECK(errno == ENOMEM && count >= 6);
}

TEST(the_most_severe_action_holds_and_then_the_newest) {
    answer_getppid(SECCOMP_RET_LOG);
    CHECK(ask() > 0);
    answer_getppid(SECCOMP_RET_TRACE);
    CHECK_ERRNO(ask(), ENOSYS);
    answer_getppid(SECCOMP_RET_ERRNO | EXDEV), answer_getppid(SECCOMP_RET_ERRNO | EPIPE), answer_getppid(SECCOMP_RET_USER_NOTIF);
    CHECK_ERRNO(ask(), EPIPE);
    CHECK_ERRNO(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT), EINVAL);
}

static void answer_in_the_handler(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    CHECK(signal == SIGSYS && info->si_code == 1 && info->si_errno == 33 && info->si_arch == ARCHITECTURE);
    CHECK(info->si_syscall == SYS_getppid && registers[REG_RAX] == SYS_getppid);
    CHECK((greg_t)(uintptr_t)info->si_call_addr == registers[REG_RIP]);
    registers[REG_RAX] = 1234;
}

TEST(a_trap_lets_a_handler_answer_and_kills_without_one) {
    leave_no_core(), answer_getppid(SECCOMP_RET_TRAP | 33);
    CHECK_EQ(outcome_of(IN_CHILD(signal(SIGSYS, SIG_IGN); ask())), -SIGSYS);
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = answer_in_the_handler, .sa_flags = SA_SIGINFO}, NULL);
    for (int i = 0; i < 100; i++) CHECK_EQ(ask(), 1234);
}

static long ask_under(unsigned action) { return answer_getppid(action), ask(); }
static long be_killed_alone(void) { return ask_under(SECCOMP_RET_KILL_THREAD); }
static long be_killed_with_all(void) { return ask_under(SECCOMP_RET_KILL_PROCESS); }

TEST(a_kill_ends_the_thread_or_its_process) {
    leave_no_core();
    signal(SIGSYS, exit);
    struct caller *victim = start_call(be_killed_alone);
    result_of(victim);
    CHECK(!victim->has_ended && ask() > 0);
    CHECK_EQ(outcome_of(IN_CHILD(be_killed_alone())), -SIGSYS);
    CHECK_EQ(outcome_of(IN_CHILD(result_of(start_call(be_killed_with_all)))), -SIGSYS);
    CHECK_EQ(outcome_of(IN_CHILD(ask_under(0x12340000))), -SIGSYS);
    CHECK_EQ(outcome_of(IN_CHILD(INSTALL(0, FOR_CALL(SYS_getppid), BPF_STMT(BPF_ALU | BPF_DIV | BPF_X, 0), ALLOW); ask())), -SIGSYS);
}

static long confine_and_execute(void) {
    answer_getppid(SECCOMP_RET_ERRNO | EXDEV);
    return execl("/bin/grep", "grep", "-q", "^Seccomp:.2", "/proc/self/status", NULL);
}

TEST(filters_pass_to_threads_children_and_programs) {
    await_child(IN_CHILD(result_of(start_call(confine_and_execute)); _exit(1)));
    answer_getppid(SECCOMP_RET_ERRNO | EXDEV);
    CHECK_ERRNO(result_of(start_call(ask)), EXDEV);
    await_child(IN_CHILD(CHECK_ERRNO(ask_under(SECCOMP_RET_ERRNO | EPIPE), EPIPE)));
    CHECK_ERRNO(ask(), EXDEV);
}

static int ends[2];

static long read_and_ask(void) {
    CHECK_EQ(read(ends[0], &(char){0}, 1), 1);
    return ask();
}

static long go_apart(void) { return answer_getppid(SECCOMP_RET_ALLOW), read_and_ask(); }

TEST(all_threads_take_a_filter_unless_one_has_its_own) {
    CHECK_EQ(pipe(ends), 0);
    struct caller *apart = start_sleeper(go_apart);
    pid_t id = apart->tid;
    CHECK_EQ(INSTALL(SECCOMP_FILTER_FLAG_TSYNC, FOR_CALL(SYS_getppid), RETURN(SECCOMP_RET_ERRNO | 1)), id);
    CHECK_ERRNO(INSTALL(SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH, ALLOW), ESRCH);
    CHECK(ask() > 0 && write(ends[1], "x", 1) == 1 && result_of(apart) > 0);
    while (syscall(SYS_tgkill, getpid(), id, 0) == 0) usleep(1000);

    struct caller *follower = start_sleeper(read_and_ask);
    CHECK_EQ(INSTALL(SECCOMP_FILTER_FLAG_TSYNC, FOR_CALL(SYS_getppid), RETURN(SECCOMP_RET_ERRNO | EXDEV)), 0);
    // A call that has begun is not judged again.
    CHECK_EQ(INSTALL(SECCOMP_FILTER_FLAG_TSYNC, FOR_CALL(SYS_read), RETURN(SECCOMP_RET_ERRNO | EIO)), 0);
    CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_ERRNO(result_of(follower), EXDEV);
}

TEST(strict_mode_leaves_reading_writing_and_exiting) {
    CHECK_EQ(pipe(ends), 0);
    char letter;
    CHECK_EQ(outcome_of(IN_CHILD(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT); write(ends[1], "x", 1);
                                 syscall(SYS_exit, read(ends[0], &letter, 1) + 6))), 7);
    CHECK_EQ(outcome_of(IN_CHILD(syscall(SYS_seccomp, SECCOMP_SET_MODE_STRICT, 0, NULL); ask())), -SIGKILL);
}
