/* Call sites that the sandbox turns into jumps. With PATCHES=none in the environment, it must turn none.
 * With RESTORES=yes it restores the program every 20 ms, and short cases wait for that where it matters most. */
#include "check.h"

#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>

enum { PAGE = 4096, OFTEN = 5000, JUMP = 0xe9, UNTIL_RESTORE = 200000 };

/* Makes the call in rax. The three bytes after the site lead a jump a gigabyte away, where nothing is. */
__asm__(".text\n.balign 64\nsite: syscall\nafter_site: ret\n.byte 0, 0x40\n");
extern volatile unsigned char site[], after_site[];

static long call(long number, long first, long second, long third) {
    __asm__ volatile("sub $128, %%rsp; call site; add $128, %%rsp"
                     : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

/* A restore starts with no patches, so this is true only for a while. */
static int warm_up(void) {
    int is_wanted = !getenv("PATCHES");
    for (int round = 0; round < (is_wanted ? 1000 * OFTEN : OFTEN) && site[0] != JUMP; round++) call(SYS_getpid, 0, 0, 0);
    CHECK(is_wanted || site[0] != JUMP);
    return is_wanted;
}

/* A program that sleeps is restored as soon as that is due. To wait for a patch to go instead would take one to be
 * made first, for which a crowded machine may leave no time between two restores. */
static void await_restore(void) {
    if (getenv("RESTORES")) usleep(UNTIL_RESTORE);
}

TEST(a_busy_site_becomes_a_jump) {
    int is_patched = 0;
    for (int attempt = 0; attempt < 100 && !is_patched; attempt++) is_patched = !warm_up() || site[0] == JUMP;
    CHECK(is_patched);
    for (int round = 0; round < 2; round++) {
        CHECK_EQ(call(SYS_getpid, 0, 0, 0), getpid());
        CHECK_EQ(call(SYS_close, -1, 0, 0), -EBADF);
        ((void (*)(void))after_site)();
        await_restore();
    }
}

TEST(two_sites_may_lie_within_one_jump) {
    for (int round = 0; round < OFTEN; round++) {
        long result = SYS_sched_yield;
        /* The first call gives zero, so the second is a `read`, of a descriptor that there isn't. */
        __asm__ volatile("syscall; syscall; .byte 0x90, 0x90, 0x40, 0x90" : "+a"(result) : "D"(-1) : "rcx", "r11", "memory");
        CHECK_EQ(result, -EBADF);
        if (round == OFTEN / 2) await_restore();
    }
}

#define REGISTERS "rbx, rdx, rsi, rdi, r8, r9, r10, r12, r13, r14, r15"

/* Gives zero if a call has kept the registers, the vector registers and the carry and direction flags. */
static long changes_across(long number, long seed) {
    __asm__ volatile("sub $128, %%rsp; push %%rcx\n"
                     ".irp r, " REGISTERS "\n inc %%rcx; mov %%rcx, %%\\r\n.endr\n"
                     ".irp n, 0, 1, 2, 3, 8, 15\n inc %%rcx; movq %%rcx, %%xmm\\n\n.endr\n"
                     "stc; test $1, %%cl; jz 1f; std; 1: stc; pushf; call site; pushf; cld\n"
                     "pop %%rax; pop %%r11; xor %%r11, %%rax; and $0x401, %%eax; pop %%rcx\n"
                     ".irp r, " REGISTERS "\n inc %%rcx; xor %%rcx, %%\\r; or %%\\r, %%rax\n.endr\n"
                     ".irp n, 0, 1, 2, 3, 8, 15\n inc %%rcx; movq %%xmm\\n, %%r11; xor %%rcx, %%r11; or %%r11, %%rax\n.endr\n"
                     "add $128, %%rsp"
                     : "+a"(number), "+c"(seed)
                     :
                     : "rbx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "r12", "r13", "r14", "r15", "xmm0", "xmm1",
                       "xmm2", "xmm3", "xmm8", "xmm15", "memory", "cc");
    return number;
}

static void *keep_calling(void *seed) {
    for (long round = 0; round < 8 * OFTEN; round++)
        CHECK_EQ(changes_across(round % 16 ? SYS_getpid : SYS_sched_yield, (long)seed + round * 0x100000001), 0);
    return NULL;
}

static void with_threads(void (*meanwhile)(void)) {
    pthread_t threads[6];
    for (long i = 0; i < 6; i++) CHECK_EQ(pthread_create(&threads[i], NULL, keep_calling, (void *)(i << 50)), 0);
    for (int i = 0; i < 6; i++)
        while (pthread_tryjoin_np(threads[i], NULL) == EBUSY) meanwhile(), usleep(200);
}

static void nothing(void) {}
static void ignore(int signal) { (void)signal; }

TEST(registers_survive_switches_and_signals) {
    signal(SIGALRM, ignore);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, NULL);
    with_threads(nothing);
}

static void *page_of(volatile void *address) { return (void *)((uintptr_t)address & -PAGE); }

static void protect_again(void) {
    CHECK_EQ(mprotect(page_of(site), PAGE, PROT_EXEC), 0);
    CHECK_EQ(mprotect(page_of(site), PAGE, PROT_READ | PROT_EXEC), 0);
}

TEST(patches_come_and_go_under_running_threads) { with_threads(protect_again); }

TEST(code_that_is_made_writable_is_the_programs_own) {
    warm_up();
    CHECK_EQ(mprotect(page_of(site), PAGE, PROT_READ | PROT_WRITE | PROT_EXEC), 0);
    await_restore();
    for (int round = 0; round < OFTEN; round++) call(SYS_getpid, 0, 0, 0);
    CHECK(site[0] == 0x0f && site[1] == 0x05);
}

TEST(the_program_can_map_where_a_trampoline_was) {
    warm_up();
    char *target = page_of(site + 5 + 0x4000c300);
    char *mine = mmap(target, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    CHECK(mine == target);
    await_restore();
    for (int round = 0; round < OFTEN; round++) CHECK_EQ(call(SYS_getpid, 0, 0, 0), getpid());
    for (int i = 0; i < 2 * PAGE; i++) CHECK_EQ(mine[i], 0);
}

TEST(a_stack_can_grow_over_a_trampoline) {
    extern char __executable_start[];
    struct rlimit limit;
    /* A second copy of the site, whose trampoline lies just below the stack. */
    char *target = page_of((char *)&limit - (32 << 20)), *copy = target - 0x4000c000;
    off_t offset = (char *)page_of(site) - __executable_start;
    int program = open("/proc/self/exe", O_RDONLY);
    CHECK(mmap(copy, PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_FIXED_NOREPLACE, program, offset) == copy);
    for (long round = 0, number; round < 200; round++)
        __asm__ volatile("sub $128, %%rsp; call *%1; add $128, %%rsp"
                         : "=a"(number) : "r"(copy + (uintptr_t)site % PAGE), "0"(SYS_getpid) : "rcx", "r11", "memory");
    CHECK_EQ(getrlimit(RLIMIT_STACK, &limit), 0);
    limit.rlim_cur = 64 << 20;
    CHECK_EQ(setrlimit(RLIMIT_STACK, &limit), 0);
    for (int i = 0; i < 2 * PAGE; i++) CHECK_EQ(target[i], 0);
    await_restore();
    for (int i = 0; i < 2 * PAGE; i++) CHECK_EQ(target[i], 0);
}

static void *volatile saved_gs_base;

static void *call_with_saved_gs_base(void *unused) {
    pid_t own = call(SYS_gettid, 0, 0, 0);
    while (!saved_gs_base) {}
    __asm__ volatile("wrgsbase %0" : : "r"((char *)saved_gs_base - 1));
    CHECK_EQ(call(SYS_gettid, 0, 0, 0), own);
    saved_gs_base = NULL;
    return unused;
}

/* To the sandbox this is just like a thread that puts its old base back after it has moved to another CPU. */
TEST(a_thread_can_set_the_gs_base_that_another_has_read) {
    pthread_t thread;
    char *base;
    warm_up();
    CHECK_EQ(pthread_create(&thread, NULL, call_with_saved_gs_base, NULL), 0);
    for (clock_t end = clock() + CLOCKS_PER_SEC / 20; clock() < end;) {}
    __asm__ volatile("rdgsbase %0" : "=r"(base));
    for (saved_gs_base = base + 1; saved_gs_base;) {}
    CHECK_EQ(pthread_join(thread, NULL), 0);
}

struct loan {
    volatile int is_wanted, is_made, is_over;
    char *volatile base;
    volatile long own, seen;
};

static int borrow_gs_base(void *argument) {
    struct loan *loan = argument;
    loan->own = call(SYS_gettid, 0, 0, 0);
    for (int round = 0; round < OFTEN; round++) call(SYS_getpid, 0, 0, 0);
    for (loan->is_wanted = 1; !loan->is_made;) {}
    __asm__ volatile("wrgsbase %0" : : "r"(loan->base));
    loan->seen = call(SYS_gettid, 0, 0, 0);
    loan->is_over = 1;
    return 0;
}

/* The borrower has the lender's fs base too. */
static void lend_gs_base(int sharing) {
    enum { STACK = 1 << 16 };
    struct loan *loan = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    warm_up();
    pid_t borrower = clone(borrow_gs_base, (char *)malloc(STACK) + STACK, sharing | SIGCHLD, loan);
    while (!loan->is_wanted) {}
    __asm__ volatile("rdgsbase %0" : "=r"(loan->base));
    await_restore();
    for (loan->is_made = 1; !loan->is_over;) {}
    CHECK_EQ(loan->seen, loan->own);
    CHECK_EQ(outcome_of(borrower), 0);
}

TEST(a_thread_with_the_same_fs_base_can_set_the_gs_base_that_another_has_read) { lend_gs_base(CLONE_VM); }
TEST(a_child_can_set_the_gs_base_that_its_parent_has_read) { lend_gs_base(0); }

static volatile int are_bases_wanted, are_bases_lent, are_bases_back;
static volatile long lent_fs_base, lent_gs_base;

/* As a scheduler of fibers would, which saves both bases on one thread and puts them back on another. */
static void *borrow_both_bases(void *unused) {
    long before, own = call(SYS_gettid, 0, 0, 0);
    warm_up();
    __asm__ volatile("rdfsbase %0" : "=r"(before));
    for (are_bases_wanted = 1; !are_bases_lent;) {}
    __asm__ volatile("wrfsbase %0; wrgsbase %1" : : "r"(lent_fs_base), "r"(lent_gs_base));
    long seen = call(SYS_gettid, 0, 0, 0);
    __asm__ volatile("wrfsbase %0" : : "r"(before));
    CHECK_EQ(seen, own);
    are_bases_back = 1;
    return unused;
}

TEST(a_thread_can_set_both_bases_that_another_has_read) {
    pthread_t thread;
    warm_up();
    CHECK_EQ(pthread_create(&thread, NULL, borrow_both_bases, NULL), 0);
    while (!are_bases_wanted) {}
    __asm__ volatile("rdfsbase %0; rdgsbase %1" : "=r"(lent_fs_base), "=r"(lent_gs_base));
    for (are_bases_lent = 1; !are_bases_back;) {}
    CHECK_EQ(pthread_join(thread, NULL), 0);
}

TEST(the_program_can_load_ds_and_es) {
    long pid = getpid();
    warm_up();
    for (int round = 0; round < 100; round++) {
        __asm__ volatile("mov %0, %%ds; mov %0, %%es" : : "r"(round % 2 * 0x2b));
        CHECK_EQ(call(SYS_getpid, 0, 0, 0), pid);
    }
}

TEST(the_program_can_set_its_gs_base) {
    static long own = 77;
    warm_up();
    __asm__ volatile("wrgsbase %0" : : "r"(&own));
    for (long round = 0, seen; round < OFTEN; round++) {
        CHECK_EQ(changes_across(SYS_getpid, round), 0);
        __asm__ volatile("mov %%gs:0, %0" : "=r"(seen));
        CHECK_EQ(seen, 77);
        if (round == OFTEN / 2) await_restore();
    }
}

TEST(a_gs_base_that_was_never_set_leads_nowhere) {
    for (long offset = -PAGE; offset < 1 << 20; offset = offset < 0 ? 0 : 16 * offset + 48)
        CHECK_EQ(outcome_of(IN_CHILD(warm_up(); __asm__ volatile("movq $-1, %%gs:(%0)" : : "r"(offset)))), -SIGSEGV);
}

static int pipe_ends[2];
static void fill_pipe(int signal) { CHECK_EQ(write(pipe_ends[1], &signal, 1), 1); }

TEST(an_interrupted_call_is_made_again) {
    char byte = 0;
    CHECK_EQ(pipe(pipe_ends), 0);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = fill_pipe, .sa_flags = SA_RESTART}, NULL);
    warm_up();
    ualarm(getenv("RESTORES") ? UNTIL_RESTORE : 2000, 0);
    CHECK_EQ(call(SYS_read, pipe_ends[0], (long)&byte, 1), 1);
    CHECK_EQ(byte, SIGALRM);
}

/* Static programs from before the vDSO call these addresses, which a host may or may not serve. */
TEST(the_vsyscall_page_works) {
    struct timeval now = {0};
    unsigned cpu = -1;
    CHECK_EQ(((int (*)(struct timeval *, void *))0xffffffffff600000)(&now, NULL), 0);
    await_restore();
    time_t seconds = ((time_t(*)(time_t *))0xffffffffff600400)(NULL);
    CHECK(now.tv_sec <= seconds && seconds <= time(NULL) && time(NULL) < now.tv_sec + 60);
    CHECK_EQ(((int (*)(unsigned *, void *, void *))0xffffffffff600800)(&cpu, NULL, NULL), 0);
    CHECK(cpu < 64);
}
