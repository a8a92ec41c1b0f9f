/* What a program sees of the processor: registers, clocks that need no call, and faults. */
#include "check.h"

#include <cpuid.h>
#include <pthread.h>
#include <setjmp.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <ucontext.h>
#include <x86intrin.h>

enum { THREADS = 12 };

static __thread long own_number;

static long long nanoseconds(clockid_t clock, int by_call) {
    struct timespec now;
    CHECK_EQ(by_call ? syscall(SYS_clock_gettime, clock, &now) : clock_gettime(clock, &now), 0);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void in_threads(void *(*work)(void *)) {
    pthread_t threads[THREADS];
    for (long i = 0; i < THREADS; i++) CHECK_EQ(pthread_create(&threads[i], NULL, work, (void *)i), 0);
    for (long i = 0; i < THREADS; i++) CHECK_EQ(pthread_join(threads[i], NULL), 0);
}

/* Loads a vector register, yields, computes for a while, and stores the register again. */
#define YIELD BY_WORD_SIZE("mov $24, %%eax; syscall;", "mov $158, %%eax; call *%%gs:0x10;")
#define ROUND_TRIP(move, vector, in, out)                                     \
    __asm__ volatile(move " (%0), %%" vector ";" YIELD "mov $3000000, %%ecx;" \
                          "1: dec %%ecx; jnz 1b;" move " %%" vector ", (%1)"  \
                     : : "r"(in), "r"(out) : "rax", "rcx", BY_WORD_SIZE("r11", "cc"), "xmm7", "memory")

static void *keep_registers(void *argument) {
    own_number = (long)argument;
    unsigned rounding = (own_number % 4) << 13;
    _mm_setcsr((_mm_getcsr() & ~0x6000) | rounding);
    volatile long double extended = own_number + 0.25L;
    unsigned char in[64], out[64];
    for (int i = 0; i < 64; i++) in[i] = own_number * 64 + i + 1;

    ROUND_TRIP("movdqu", "xmm7", in, out);
    CHECK_EQ(memcmp(in, out, 16), 0);
    if (__builtin_cpu_supports("avx")) {
        ROUND_TRIP("vmovdqu", "ymm7", in, out);
        CHECK_EQ(memcmp(in, out, 32), 0);
    }
    if (__builtin_cpu_supports("avx512f")) {
        ROUND_TRIP("vmovdqu64", "zmm7", in, out);
        CHECK_EQ(memcmp(in, out, 64), 0);
        ROUND_TRIP("vmovdqu64", BY_WORD_SIZE("zmm30", "zmm7"), in, out);
        CHECK_EQ(memcmp(in, out, 64), 0);
    }
    CHECK_EQ(_mm_getcsr() & 0x6000, rounding);
    CHECK(extended * 4 == own_number * 4 + 1);
    CHECK_EQ(own_number, (long)argument);
    return NULL;
}

TEST(each_thread_keeps_its_own_registers) { in_threads(keep_registers); }

static _Atomic int arrived;

static void *spin_until_all_arrive(void *unused) {
    arrived++;
    while (arrived < THREADS) _mm_pause();
    return unused;
}

TEST(threads_that_make_no_calls_take_turns) { in_threads(spin_until_all_arrive); }

TEST(clocks_agree_with_and_without_a_call_and_never_go_back) {
    CHECK(getauxval(AT_SYSINFO_EHDR));
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_BOOTTIME, CLOCK_PROCESS_CPUTIME_ID};
    for (int which = 0; which < 4; which++) {
        long long last = 0;
        for (int i = 0; i < 8; i++) {
            long long now = nanoseconds(clocks[which], i % 2);
            CHECK(now >= last);
            last = now;
        }
    }
    long long before = nanoseconds(CLOCK_REALTIME, 1);
    struct timeval day;
    CHECK_EQ(gettimeofday(&day, NULL), 0);
    time_t seconds = time(NULL);
    long long after = nanoseconds(CLOCK_REALTIME, 1), micros = day.tv_sec * 1000000LL + day.tv_usec;
    CHECK(before / 1000 <= micros && micros <= after / 1000);
    CHECK(before / 1000000000 - 1 <= seconds && seconds <= after / 1000000000);
}

TEST(the_time_stamp_counter_goes_forward) {
    unsigned long long last = __rdtsc();
    for (int i = 0; i < 10; i++) {
        unsigned core;
        getppid();
        unsigned long long now = i % 2 ? __rdtsc() : __rdtscp(&core);
        CHECK(now > last);
        last = now;
    }
}

TEST(cpuid_gives_the_same_features_each_time) {
    unsigned a, b, features, again, d;
    __cpuid(1, a, b, features, d);
    getppid();
    __cpuid(1, a, b, again, d);
    CHECK(features & bit_SSE3);
    CHECK_EQ(again, features);
}

#ifdef __x86_64__
TEST(the_old_vsyscall_page_tells_the_time) {
    int outcome = outcome_of(IN_CHILD({
        time_t before = time(NULL), now = ((time_t(*)(time_t *))0xffffffffff600400)(NULL);
        CHECK(before - 1 <= now && now <= time(NULL) + 1);
    }));
    CHECK(outcome == 0 || outcome == -SIGSEGV); /* A machine may have turned it off. */
}
#endif

static sigjmp_buf escape;
static siginfo_t caught;

static void note_and_escape(int signal, siginfo_t *information, void *context) {
    (void)signal, (void)context;
    caught = *information;
    siglongjmp(escape, 1);
}

#define CHECK_RAISES(statement, signal, code)                                                \
    do {                                                                                     \
        struct sigaction action = {.sa_sigaction = note_and_escape, .sa_flags = SA_SIGINFO}; \
        CHECK_EQ(sigaction(signal, &action, NULL), 0);                                       \
        if (!sigsetjmp(escape, 1)) {                                                         \
            statement;                                                                       \
            FAIL("%s raised nothing", #statement);                                           \
        }                                                                                    \
        CHECK_EQ(caught.si_code, code);                                                      \
    } while (0)

TEST(exceptions_become_their_signals) {
    CHECK_RAISES(__asm__ volatile("ud2"), SIGILL, ILL_ILLOPN);
    CHECK_RAISES(__asm__ volatile("int3"), SIGTRAP, SI_KERNEL);
    CHECK_RAISES(__asm__ volatile("hlt"), SIGSEGV, SI_KERNEL);
    CHECK_RAISES(__asm__ volatile("xor %%ecx, %%ecx; div %%ecx" ::: "rax", "rcx", "rdx"), SIGFPE, FPE_INTDIV);

    volatile char *page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK_RAISES(page[5] = 1, SIGSEGV, SEGV_ACCERR);
    CHECK(caught.si_addr == page + 5);
    CHECK_RAISES(((void (*)(void))page)(), SIGSEGV, SEGV_ACCERR);
    CHECK_EQ(munmap((void *)page, 4096), 0);
    CHECK_RAISES((void)page[0], SIGSEGV, SEGV_MAPERR);
}

/* On i386 the older form of the x87's state comes first. */
static char *xsave_area_of(ucontext_t *context) { return (char *)context->uc_mcontext.fpregs + BY_WORD_SIZE(0, 112); }

static void change_saved_xmm7(int signal, siginfo_t *information, void *context) {
    (void)signal, (void)information;
    *(int *)(xsave_area_of(context) + 160 + 7 * 16) += 1;
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += 2;
}

TEST(a_handler_sees_and_changes_the_vector_registers) {
    struct sigaction action = {.sa_sigaction = change_saved_xmm7, .sa_flags = SA_SIGINFO};
    CHECK_EQ(sigaction(SIGILL, &action, NULL), 0);
    int value = 41;
    __asm__ volatile("movd %0, %%xmm7; ud2; movd %%xmm7, %0" : "+r"(value) : : "xmm7");
    CHECK_EQ(value, 42);
}

static void *keep_key_rights(void *argument) {
    unsigned own = (long)argument << 4, found;
    __asm__ volatile("wrpkru" : : "a"(own), "c"(0), "d"(0));
    usleep(1000);
    __asm__ volatile("rdpkru" : "=a"(found) : "c"(0) : "rdx");
    CHECK_EQ(found, own);
    return NULL;
}

TEST(each_thread_keeps_its_protection_key_register) {
    unsigned ignored, features = 0;
    __get_cpuid_count(7, 0, &ignored, &ignored, &features, &ignored);
    if (features & bit_OSPKE) in_threads(keep_key_rights);
}

static long seen_by_a_child(volatile long *word) { return outcome_of(IN_CHILD(_exit(*word))); }

/* Where programs may not see the register, the host's kernel makes this store for them. */
TEST(stores_that_follow_one_of_sidt_are_seen) {
    volatile struct { char table[10]; long counter; } *lonely;
    lonely = mmap(NULL, 8 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (4 << 20);
    for (int round = 1; round <= 12; round++) {
        if (round % 4 == 0) __asm__ volatile("sidt %0" : "=m"(lonely->table));
        lonely->counter = round;
        if (round == 8) CHECK_EQ(mprotect((void *)lonely, 4096, PROT_READ | PROT_WRITE | PROT_EXEC), 0);
        CHECK_EQ(seen_by_a_child(&lonely->counter), round);
        CHECK_EQ(seen_by_a_child(&lonely->counter), round);
    }
}

TEST(sidt_and_its_kin_can_store_across_two_pages) {
    enum { PAGE = 4096, APART = 4 << 20, STORED = 2 + sizeof(long) };
    char *memory = mmap(NULL, 5 * APART, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *edge = (char *)(((uintptr_t)memory + APART) & -APART), whole[STORED];
    __asm__ volatile("sidt %0; sidt -4(%1)" : "=m"(whole) : "r"(edge) : "memory");
    CHECK_EQ(memcmp(edge - 4, whole, sizeof whole), 0);
    register char *beyond __asm__(BY_WORD_SIZE("r9", "ecx")) = edge + APART;
    __asm__ volatile("smsw -1(%0)" : : "r"(beyond) : "memory");

    edge += 2 * APART;
    CHECK_EQ(mprotect(edge, PAGE, PROT_READ), 0);
    CHECK_EQ(outcome_of(IN_CHILD(__asm__ volatile("sidt (%0)" : : "r"(edge - STORED) : "memory"))), 0);
    CHECK_EQ(outcome_of(IN_CHILD(__asm__ volatile("smsw -2(%0)" : : "r"(edge) : "memory"))), 0);
    CHECK_EQ(outcome_of(IN_CHILD(__asm__ volatile("sidt 1(%0)" : : "r"(edge - STORED) : "memory"))), -SIGSEGV);
}

static void (*volatile generated)(void);

static void *keep_running_generated(void *unused) {
    for (void (*code)(void); (code = generated);) code();
    return unused;
}

static void run_while_the_rights_to_its_page_change(const char *code) {
    const int runs = PROT_READ | PROT_EXEC;
    pthread_t thread;
    void *page = mmap(NULL, 4096, runs | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    generated = memcpy(page, code, strlen(code));
    CHECK_EQ(pthread_create(&thread, NULL, keep_running_generated, NULL), 0);
    for (long long end = nanoseconds(CLOCK_MONOTONIC, 0) + 1000000000, turn = 0; nanoseconds(CLOCK_MONOTONIC, 0) < end; turn++)
        CHECK_EQ(mprotect(page, 4096, turn % 2 ? runs | PROT_WRITE : runs), 0);
    generated = NULL;
    CHECK_EQ(pthread_join(thread, NULL), 0);
}

TEST(rdtsc_works_while_the_rights_to_its_page_change) { run_while_the_rights_to_its_page_change("\x0f\x31\xc3"); }

TEST(sidt_and_its_kin_work_while_the_rights_to_their_page_change) {
    /* sidt [rsp - 16]; smsw eax; ret */
    run_while_the_rights_to_its_page_change("\x0f\x01\x4c\x24\xf0\x0f\x01\xe0\xc3");
    CHECK_EQ(outcome_of(IN_CHILD(__asm__ volatile("sidt (%0)" : : "r"(BY_WORD_SIZE(1L << 60, -16L))))), -SIGSEGV);
}

#ifdef __x86_64__
static void add_to_zmm16(int signal, siginfo_t *info, void *context) {
    unsigned size, offset, unused;
    (void)signal, (void)info;
    __cpuid_count(0xd, 7, size, offset, unused, unused);
    *(long *)(xsave_area_of(context) + offset) += 1;
}

TEST(a_handler_finds_the_vector_registers_where_cpuid_says) {
    long value = 41;
    if (!__builtin_cpu_supports("avx512f")) return;
    CHECK_EQ(sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = add_to_zmm16, .sa_flags = SA_SIGINFO}, NULL), 0);
    __asm__ volatile("vpbroadcastq %0, %%zmm16; int3; vmovq %%xmm16, %0" : "+r"(value) : : "memory");
    CHECK_EQ(value, 42);
}
#endif
