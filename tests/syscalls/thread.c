/* Threads, futexes and clocks. */
#include "sleepers.h"
#include <linux/futex.h>
#include <linux/membarrier.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <time.h>
#include <x86intrin.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static long total;
static __thread long own;

static void in_threads(int count, void *(*body)(void *)) {
    pthread_t threads[count];
    for (long i = 0; i < count; i++) CHECK_EQ(pthread_create(&threads[i], NULL, body, (void *)i), 0);
    for (long i = 0; i < count; i++) CHECK_EQ(pthread_join(threads[i], NULL), 0);
}

static long futex(void *word, int operation, int value, long fourth, void *other, int last) {
    return syscall(SYS_futex, word, operation, value, fourth, other, last);
}

static int64_t nanos(clockid_t clock) {
    struct timespec now;
    CHECK_EQ(clock_gettime(clock, &now), 0);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void *add_under_lock(void *index) {
    own = (long)index;
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 10; i++) {
        CHECK_EQ(pthread_mutex_lock(&lock), 0);
        long before = total;
        sched_yield();
        total = before + 1;
        CHECK_EQ(pthread_mutex_unlock(&lock), 0);
    }
    CHECK_EQ(own, index);
    return NULL;
}

static void count_to_eighty(void) {
    pthread_barrier_init(&barrier, NULL, 8);
    in_threads(8, add_under_lock);
    CHECK_EQ(total, 80);
}

TEST(a_mutex_excludes) {
    count_to_eighty();
}

TEST(a_priority_inheriting_mutex_excludes) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
    CHECK_EQ(pthread_mutex_init(&lock, &kind), 0);
    count_to_eighty();
}

static void *spin_until_all_arrive(void *unused) {
    __atomic_fetch_add(&total, 1, __ATOMIC_SEQ_CST);
    while (__atomic_load_n(&total, __ATOMIC_SEQ_CST) < 40) {}
    return NULL;
}

TEST(more_spinning_threads_than_cpus_all_get_to_run) {
    in_threads(40, spin_until_all_arrive);
}

TEST(a_futex_checks_its_word_and_times_out) {
    int word = 1;
    CHECK_ERRNO(futex(&word, FUTEX_WAIT, 2, 0, NULL, 0), EAGAIN);
    CHECK_ERRNO(futex((char *)&word + 1, FUTEX_WAIT, 1, 0, NULL, 0), EINVAL);
    CHECK_ERRNO(futex(NULL, FUTEX_WAIT, 1, 0, NULL, 0), EFAULT);
    int64_t start = nanos(CLOCK_MONOTONIC);
    CHECK_ERRNO(futex(&word, FUTEX_WAIT, 1, (long)&(struct timespec){0, 20000000}, NULL, 0), ETIMEDOUT);
    CHECK(nanos(CLOCK_MONOTONIC) - start >= 20000000);
    CHECK_EQ(futex(&total, FUTEX_WAKE_OP, 1, 1, &word, FUTEX_OP(FUTEX_OP_ADD, 4, FUTEX_OP_CMP_EQ, 1)), 0);
    CHECK_EQ(word, 5);
}

static void *wait_on(void *word) {
    return (void *)futex(word, FUTEX_WAIT_BITSET, 0, 0, NULL, 0x2);
}

TEST(a_requeued_waiter_wakes_from_its_new_word) {
    int first = 0, second = 0;
    pthread_t thread;
    void *result;
    pthread_create(&thread, NULL, wait_on, &first);
    while (futex(&first, FUTEX_CMP_REQUEUE, 0, 1, &second, 0) != 1) usleep(1000);
    CHECK_EQ(futex(&first, FUTEX_WAKE, 1, 0, NULL, 0), 0);
    CHECK_EQ(futex(&second, FUTEX_WAKE_BITSET, 1, 0, NULL, 0x1), 0);
    CHECK_EQ(futex(&second, FUTEX_WAKE_BITSET, 1, 0, NULL, 0x2), 1);
    pthread_join(thread, &result);
    CHECK_EQ(result, 0);
}

TEST(a_robust_lock_survives_its_owner_in_another_process) {
    struct {
        pthread_mutex_t lock;
        sem_t held;
    } *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(&shared->lock, &kind);
    sem_init(&shared->held, 1, 0);
    pid_t child = IN_CHILD(pthread_mutex_lock(&shared->lock); sem_post(&shared->held); usleep(20000));
    CHECK_EQ(sem_wait(&shared->held), 0);
    CHECK_EQ(pthread_mutex_lock(&shared->lock), EOWNERDEAD);
    CHECK_EQ(outcome_of(child), 0);
}

TEST(no_clock_goes_back) {
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID};
    int64_t before[4] = {0};
    uint64_t cycles = 0;
    for (int round = 0; round < 20; round++) {
        for (int i = 0; i < 4; i++) {
            struct timespec trapped;
            CHECK(nanos(clocks[i]) >= before[i]);
            CHECK_EQ(syscall(SYS_clock_gettime, clocks[i], &trapped), 0);
            before[i] = trapped.tv_sec * 1000000000LL + trapped.tv_nsec;
        }
        CHECK(__rdtsc() >= cycles);
        cycles = __rdtsc();
    }
    CHECK_ERRNO(clock_gettime(99, &(struct timespec){0}), EINVAL);
}

TEST(an_absolute_sleep_ends_at_its_time) {
    int64_t until = nanos(CLOCK_REALTIME) + 20000000;
    CHECK_EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){until / 1000000000, until % 1000000000}, NULL), 0);
    CHECK(nanos(CLOCK_REALTIME) >= until);
    CHECK_ERRNO(nanosleep(&(struct timespec){0, 1000000000}, NULL), EINVAL);
}

static volatile int flags_raised[2], round_begun, round_done, seen_by_other;

static void *raise_and_look(void *rounds) {
    for (int round = 1; round <= (long)rounds; round++) {
        while (round_begun != round) sched_yield();
        flags_raised[1] = round;
        seen_by_other = flags_raised[0];
        round_done = round;
    }
    return NULL;
}

TEST(membarrier_orders_the_stores_of_another_thread) {
    const long rounds = 10;
    pthread_t other;
    CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_QUERY, 0, 0) & MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE);
    CHECK_ERRNO(syscall(SYS_membarrier, 3, 0, 0), EINVAL);
    CHECK_EQ(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0), 0);
    CHECK_EQ(pthread_create(&other, NULL, raise_and_look, (void *)rounds), 0);
    for (int round = 1; round <= rounds; round++) {
        flags_raised[0] = round_begun = round;
        CHECK_EQ(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0), 0);
        int seen = flags_raised[1];
        while (round_done != round) sched_yield();
        CHECK(seen == round || seen_by_other == round);
    }
}

TEST(a_wait_that_nobody_ends_times_out_though_the_word_has_changed) {
    volatile int *word = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    char path[32], text[256] = "";
    sprintf(path, "/proc/%d/stat", getpid());
    pid_t changer = IN_CHILD({
        for (int fd = open(path, O_RDONLY); !word[1] && !strstr(text, ") S ");) CHECK(pread(fd, text, 255, 0) > 0);
        word[0] = 1;
    });
    CHECK_ERRNO(syscall(SYS_futex, word, FUTEX_WAIT, 0, &(struct timespec){1, 0}), ETIMEDOUT);
    word[1] = 1;
    CHECK_EQ(outcome_of(changer), 0);
}

static void *spin(void *unused) {
    for (;;) {}
    return unused;
}

TEST(a_sleep_on_the_process_clock_lasts_until_others_have_run_so_long) {
    pthread_t spinner;
    struct timespec before, after;
    CHECK_EQ(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &before), 0);
    CHECK_EQ(pthread_create(&spinner, NULL, spin, NULL), 0);
    CHECK_EQ(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, 0, &(struct timespec){0, 20000000}, NULL), 0);
    CHECK_EQ(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &after), 0);
    CHECK((after.tv_sec - before.tv_sec) * 1000000000 + after.tv_nsec - before.tv_nsec >= 20000000);
}

static sem_t *shared_semaphore;
static long take_shared_semaphore(void) { return sem_wait(shared_semaphore); }

TEST(a_stopped_process_keeps_no_wake_up_from_another) {
    int ends[2], status;
    shared_semaphore = mmap(NULL, sizeof(sem_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(sem_init(shared_semaphore, 1, 0) == 0 && pipe(ends) == 0);
    pid_t first = IN_CHILD({
        struct caller *waiter = start_sleeper(take_shared_semaphore);
        put(ends[1], "asleep");
        CHECK_EQ(result_of(waiter), 0);
    });
    expect(ends[0], "asleep");
    pid_t second = IN_CHILD(alarm(10); CHECK_EQ(take_shared_semaphore(), 0));
    await_sleep(second);
    CHECK(kill(first, SIGSTOP) == 0 && waitpid(first, &status, WUNTRACED) == first);
    CHECK_EQ(sem_post(shared_semaphore), 0);
    int outcome = outcome_of(second);
    // Nor does it miss one that nobody else wants.
    CHECK(sem_post(shared_semaphore) == 0 && kill(first, SIGCONT) == 0);
    reap(first);
    CHECK_EQ(outcome, 0);
}

TEST(a_post_counts_for_a_waiter_that_was_stopped_until_after_its_deadline) {
    int status;
    shared_semaphore = mmap(NULL, sizeof(sem_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    struct timespec deadline, now;
    CHECK(sem_init(shared_semaphore, 1, 0) == 0 && clock_gettime(CLOCK_REALTIME, &deadline) == 0);
    deadline.tv_sec += 2;
    pid_t waiter = IN_CHILD(_exit(sem_timedwait(shared_semaphore, &deadline) != 0));
    usleep(100000);
    CHECK(kill(waiter, SIGSTOP) == 0 && waitpid(waiter, &status, WUNTRACED) == waiter);
    CHECK(sem_post(shared_semaphore) == 0 && clock_gettime(CLOCK_REALTIME, &now) == 0);
    // On a machine so slow that this came too late, there is nothing to see.
    int was_in_time = WIFSTOPPED(status) && now.tv_sec < deadline.tv_sec;
    CHECK_EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &deadline, NULL), 0);
    kill(waiter, SIGCONT);
    if (was_in_time) reap(waiter);
}
