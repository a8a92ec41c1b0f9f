/* A 32-bit program's ways into the kernel, while it is being interrupted, and when it is nonsense.
 * With PATCHES=none in the environment, no call site may be patched. */
#include "check.h"

#include <asm/ldt.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <ucontext.h>

enum { PAGE = 4096, JUMP = 0xe9, THREADS = 4, NOBODY = 65534 };

/* The three bytes after the site lead a jump a gigabyte away, where nothing is. */
__asm__(".text\n.balign 64\nsite: int $0x80\nret\n.byte 0, 0x40\n");
extern volatile unsigned char site[];

static __thread unsigned own;

static void *make_calls(void *seed) {
    const unsigned ways[] = {(uintptr_t)site, getauxval(AT_SYSINFO)};
    own = (uintptr_t)seed;
    for (unsigned round = 0; round < 20000; round++) {
        unsigned a = round % 3 ? SYS_getuid32 : SYS_sched_yield, b = own + round, c = ~b, d = b * 3, s = b * 5;
        __asm__ volatile("movd %%esi, %%xmm7; call *%5; movd %%xmm7, %%esi"
                         : "+a"(a), "+b"(b), "+c"(c), "+d"(d), "+S"(s) : "D"(ways[round % 2]) : "xmm7", "memory");
        CHECK(a == 0 && b == own + round && c == ~b && d == b * 3 && s == b * 5 && own == (uintptr_t)seed);
    }
    return NULL;
}

static void spoil_vector(int signal) { __asm__ volatile("movd %0, %%xmm7" : : "r"(signal + own) : "xmm7"); }

TEST(registers_survive_switches_and_signals) {
    pthread_t threads[THREADS];
    signal(SIGALRM, spoil_vector), ualarm(500, 500);
    for (int i = 0; i < THREADS; i++) CHECK_EQ(pthread_create(&threads[i], NULL, make_calls, (void *)(i << 24)), 0);
    for (int i = 0; i < THREADS; i++) CHECK_EQ(pthread_join(threads[i], NULL), 0);
    for (int round = 0; round < 1000 && !getenv("PATCHES") && site[0] != JUMP; round++) make_calls(NULL);
    CHECK_EQ(site[0] == JUMP || getenv("RESTORES"), !getenv("PATCHES"));
}

static unsigned char *code, *scratch;
static uint64_t dice;
static int attempts_left;

static unsigned roll(unsigned below) {
    dice = dice * 6364136223846793005 + 1442695040888963407;
    return (dice >> 32) % below;
}

static unsigned any_word(void) {
    switch (roll(8)) {
    case 0: return roll(-1);
    case 1: return -roll(PAGE);
    case 2: return roll(0x80); /* a selector */
    case 3: return roll(450);  /* a call */
    case 4: return 0xff000400 + roll(0x70); /* the vDSO's code */
    case 5: return (uintptr_t)code + roll(64);
    default: return (uintptr_t)scratch + roll(PAGE) * 4;
    }
}

/* Whatever the last attempt ran into, this starts another: new code, registers, flags, selectors and vector state.
 * It may have lost its thread-local data, so it calls nothing. */
static void attempt_anew(int signal, siginfo_t *information, void *context) {
    static const unsigned char pieces[][2] = {
        {0xcd, 0x80}, {0xcd, 0x80}, {0x0f, 0x05}, {0x0f, 0x34}, /* int 0x80, syscall, sysenter */
        {0xff, 0xd7}, {0xff, 0xd7}, {0xff, 0xe6}, {0xff, 0x2b}, /* call edi, jmp esi, a far jump through ebx */
        {0x8e, 0xe8}, {0x8e, 0xe1}, {0x8e, 0xda}, {0x8e, 0xd3}, /* mov to gs, fs, ds and ss */
        {0x0f, 0xa9}, {0x0f, 0xa1}, {0x0f, 0x31}, {0x0f, 0xa2}, /* pop gs, pop fs, rdtsc, cpuid */
        {0x52, 0x9d}, {0x53, 0xcf}, {0x51, 0xcb}, {0x66, 0x8e}, /* popf, iret, a far return, the start of a mov */
    };
    mcontext_t *saved = &((ucontext_t *)context)->uc_mcontext;
    (void)signal, (void)information;
    __asm__ volatile("push $0x202; popf"); /* Handlers inherit the check of alignment. */
    if (attempts_left-- == 0) __asm__ volatile("int $0x80" : : "a"(SYS_exit_group), "b"(0));
    for (int at = 0; at < 64; at += 2) {
        const unsigned char *piece = pieces[roll(sizeof pieces / 2)];
        int is_known = roll(4);
        code[at] = is_known ? piece[0] : roll(256), code[at + 1] = is_known ? piece[1] : roll(256);
    }
    for (int count = 0; count < 64; count++) ((unsigned *)scratch)[roll(PAGE)] = any_word();
    for (int at = 0; at < NGREG; at++)
        if ((at >= REG_EDI && at <= REG_EAX) || roll(8) == 0) saved->gregs[at] = any_word();
    if (roll(2)) saved->gregs[REG_EAX] = roll(450);
    if (roll(2)) saved->gregs[REG_EDI] = roll(2) ? 0xff000400 : (uintptr_t)site;
    if (roll(8)) saved->gregs[REG_ESP] = (uintptr_t)scratch + 2 * PAGE;
    if (roll(8)) saved->gregs[REG_EIP] = (uintptr_t)code;
    if (roll(4) == 0) ((unsigned char *)saved->fpregs)[roll(700)] = roll(256);
}

static void run_nonsense(unsigned seed) {
    static char stack[1 << 16];
    struct sigaction action = {.sa_sigaction = attempt_anew, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    sigfillset(&action.sa_mask);
    dice = seed, attempts_left = 300;
    code = mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    scratch = mmap(NULL, 4 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    /* It must not reach its parent, multiply, or write to the test's output. */
    CHECK(setsid() > 0 && !setrlimit(RLIMIT_NPROC, &(struct rlimit){0, 0}) && !setuid(NOBODY));
    CHECK(!sigaltstack(&(stack_t){stack, 0, sizeof stack}, NULL) && !close_range(0, ~0u, 0));
    for (int signal = 1; signal < 32; signal++) sigaction(signal, &action, NULL);
    for (ualarm(300, 300);;) pause();
}

static void do_nothing(int signal) { (void)signal; }

/* SEEDS="FIRST COUNT" runs others. The sandbox must outlast them all, with its kernel unharmed. */
TEST(random_code_harms_only_its_own_process) {
    unsigned first = 0, count = 12, finished = 0;
    if (getenv("SEEDS")) CHECK_EQ(sscanf(getenv("SEEDS"), "%u %u", &first, &count), 2);
    CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL), 0);
    for (unsigned seed = first; seed < first + count; seed++) {
        pid_t child = IN_CHILD(run_nonsense(seed));
        alarm(2);
        waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WSTOPPED | WNOWAIT);
        CHECK_EQ(kill(child, SIGKILL), 0);
        finished += outcome_of(child) == 0;
    }
    printf("%u of %u made all their attempts\n", finished, count);
    CHECK(finished > 0);
    make_calls(NULL);
}
