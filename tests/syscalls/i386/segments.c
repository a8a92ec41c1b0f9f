/* The segments of a 32-bit thread. */
#include "check.h"

#include <asm/ldt.h>
#include <pthread.h>
#include <sys/socket.h>
#include <ucontext.h>

static __thread int own = 7;
static volatile int count;

static void count_signal(int signal) { count += own == 7 && signal > 0; }

static struct user_desc segment_at(int entry, const int *base) {
    return (struct user_desc){entry, (uintptr_t)base, 0xfffff, .seg_32bit = 1, .limit_in_pages = 1, .useable = 1};
}

/* Linux has no such setting, and needs none. */
static int set_local_segment(struct user_desc segment) {
    FILE *setting = fopen("/proc/sys/kernel/modify_ldt", "r+");
    CHECK(!setting || (fputs("1", setting) >= 0 && !fclose(setting)));
    return syscall(SYS_modify_ldt, 1, &segment, sizeof segment);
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
    CHECK(!syscall(SYS_set_thread_area, &global) && !set_local_segment(local));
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

/* These segments start near zero, and are read at the address of this. So a lost base gives a number, and no fault. */
static const int places[] = {0, 1, 2, 3, 4, 5, 6, 7};

static unsigned global_segment(int entry, int place) {
    struct user_desc segment = segment_at(entry, (int *)(place * sizeof(int)));
    CHECK_EQ(syscall(SYS_set_thread_area, &segment), 0);
    return segment.entry_number << 3 | 3;
}

static unsigned local_segment(int entry, int place) {
    struct user_desc segment = segment_at(entry, (int *)(place * sizeof(int)));
    CHECK_EQ(set_local_segment(segment), 0);
    return entry << 3 | 7;
}

/* The code finds the selector in %1 and the address in %2, and may use eax. */
#define PLACE_BY(code, selector)                                                                \
    ({                                                                                          \
        int found;                                                                              \
        __asm__ volatile(code : "=&r"(found) : "r"(selector), "r"(places) : "eax", "memory");   \
        found;                                                                                  \
    })
#define RELOADED_PLACE(selector) PLACE_BY("mov %1, %%fs; push %%fs; pop %%fs; mov %%fs:(%2), %0", selector)
#define GETPID "mov $20, %%eax; int $0x80;"

static unsigned fs(void) {
    unsigned short selector;
    __asm__ volatile("mov %%fs, %0" : "=r"(selector));
    return selector;
}

TEST(a_selector_that_is_read_and_loaded_again_keeps_its_base) {
    unsigned global = global_segment(-1, 1), local = local_segment(9, 2);
    CHECK(RELOADED_PLACE(global) == 1 && fs() == global);
    CHECK_EQ(RELOADED_PLACE(local), 2);
    unsigned read = fs();
    CHECK_EQ(RELOADED_PLACE(global), 1);
    local_segment(9, 3);
    CHECK_EQ(RELOADED_PLACE(read), 3);
    CHECK_EQ(outcome_of(IN_CHILD(_exit(RELOADED_PLACE(global) * 10 + RELOADED_PLACE(read)))), 13);
}

static unsigned common_selector;

static void *use_own_segment(void *place) {
    global_segment(common_selector >> 3, (int)place);
    for (int round = 0; round < 10; round++, sched_yield()) CHECK_EQ(RELOADED_PLACE(common_selector), (int)place);
    return NULL;
}

TEST(a_selector_that_one_thread_has_read_names_each_threads_own_segment) {
    pthread_t threads[4];
    CHECK_EQ(RELOADED_PLACE(global_segment(-1, 7)), 7);
    common_selector = fs();
    for (int at = 0; at < 4; at++) CHECK_EQ(pthread_create(threads + at, NULL, use_own_segment, (void *)(at + 1)), 0);
    for (int at = 0; at < 4; at++) CHECK_EQ(pthread_join(threads[at], NULL), 0);
    CHECK_EQ(RELOADED_PLACE(common_selector), 7);
}

static void *watch_local_segment(void *ends) {
    char byte;
    CHECK(RELOADED_PLACE(common_selector) == 1 && write(((int *)ends)[1], "", 1) == 1);
    CHECK(read(((int *)ends)[1], &byte, 1) == 1 && RELOADED_PLACE(fs()) == 2);
    return NULL;
}

TEST(a_change_to_a_local_segment_reaches_other_threads) {
    pthread_t thread;
    int ends[2];
    char byte;
    common_selector = local_segment(0, 1);
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !pthread_create(&thread, NULL, watch_local_segment, ends));
    CHECK(read(ends[0], &byte, 1) == 1 && local_segment(0, 2) && write(ends[0], "", 1) == 1);
    CHECK_EQ(pthread_join(thread, NULL), 0);
}

static void note_es(int signal, siginfo_t *information, void *context) {
    unsigned short es;
    __asm__ volatile("mov %%es, %0" : "=r"(es));
    CHECK(signal == information->si_signo && es == 0x2b);
    count = ((ucontext_t *)context)->uc_mcontext.gregs[REG_ES];
}

/* The selector's segment starts at place 5. */
static void check_that_ds_es_and_ss_keep(unsigned selector) {
    CHECK_EQ(PLACE_BY("mov %1, %%ds;" GETPID "mov %%ds:(%2), %0; push %%ss; pop %%ds", selector), 5);
    CHECK_EQ(PLACE_BY("mov %1, %%ss;" GETPID "mov %%ss:(%2), %0; mov %%ds, %%eax; mov %%eax, %%ss", selector), 5);
    CHECK_EQ(sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = note_es, .sa_flags = SA_SIGINFO}, NULL), 0);
    CHECK_EQ(PLACE_BY("mov %1, %%es; int3; mov %%es:(%2), %0; push %%ds; pop %%es", selector), 5);
    CHECK_EQ(count, selector);
}

TEST(ds_es_and_ss_keep_their_segments_through_calls_and_signals) { check_that_ds_es_and_ss_keep(global_segment(-1, 5)); }
TEST(ds_es_and_ss_keep_local_segments_through_calls_and_signals) { check_that_ds_es_and_ss_keep(local_segment(5000, 5)); }

TEST(a_segments_limit_and_rights_hold) {
    struct user_desc segment = {-1, (uintptr_t)&count, sizeof count - 1, .seg_32bit = 1, .read_exec_only = 1};
    CHECK_EQ(syscall(SYS_set_thread_area, &segment), 0);
    unsigned selector = segment.entry_number << 3 | 3;
    count = 4;
    CHECK_EQ(PLACE_BY("mov %1, %%fs; mov %%fs:0, %0", selector), 4);
    CHECK_EQ(outcome_of(IN_CHILD(PLACE_BY("mov %%fs:1, %0", selector))), -SIGSEGV);
    CHECK_EQ(outcome_of(IN_CHILD(PLACE_BY("mov %1, %%fs:0", selector))), -SIGSEGV);
}

static void *load_common_selector(void *place) {
    CHECK_EQ(RELOADED_PLACE(local_segment(20, 0)), 0);
    CHECK_EQ(RELOADED_PLACE(common_selector), (int)place);
    return NULL;
}

TEST(each_of_many_local_selectors_reads_as_it_was_loaded_and_holds_in_other_threads) {
    for (int place = 1; place < 8; place++) {
        pthread_t thread;
        unsigned selector = local_segment(8191 / place, place);
        CHECK(RELOADED_PLACE(selector) == place && sched_yield() == 0 && (common_selector = fs()) == selector);
        CHECK(!pthread_create(&thread, NULL, load_common_selector, (void *)place) && !pthread_join(thread, NULL));
    }
}

TEST(a_process_has_no_local_segment_that_it_has_cleared_or_another_has_made) {
    for (int place = 1; place < 4; place++) {
        CHECK_EQ(outcome_of(IN_CHILD(_exit(RELOADED_PLACE(local_segment(3, place))))), place);
        CHECK_EQ(outcome_of(IN_CHILD(RELOADED_PLACE(3 << 3 | 7))), -SIGSEGV);
    }
    CHECK(RELOADED_PLACE(local_segment(3, 1)) == 1 && !set_local_segment((struct user_desc){.entry_number = 3}));
    CHECK_EQ(outcome_of(IN_CHILD(RELOADED_PLACE(3 << 3 | 7))), -SIGSEGV);
}
