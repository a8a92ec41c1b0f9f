/* Who gets a CPU when there are too few. The cases count turns, and time nothing. */
#include "sleepers.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>

enum { SPINNERS = 16, ROUNDS = 100, TURNS = 3 };

struct spinner {
    _Alignas(64) volatile long count;
};

static void *spin(void *spinner) {
    for (;;) ((struct spinner *)spinner)->count++;
}

static struct spinner *start_spinners(int as_processes) {
    struct spinner *all = mmap(NULL, SPINNERS * sizeof *all, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int i = 0; i < SPINNERS; i++) {
        if (as_processes) IN_CHILD(prctl(PR_SET_PDEATHSIG, SIGKILL); spin(&all[i]));
        else CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, spin, &all[i]), 0);
    }
    for (int i = 0; i < SPINNERS; i++)
        while (all[i].count == 0) usleep(10000);
    return all;
}

/* In most short sleeps, no more spinners may get to run than it takes to fill the CPUs twice. */
static void sleep_among(struct spinner *all) {
    int long_waits = 0, cpus = sysconf(_SC_NPROCESSORS_ONLN);
    for (int round = 0; round < ROUNDS; round++) {
        long before[SPINNERS];
        int have_run = 0;
        for (int i = 0; i < SPINNERS; i++) before[i] = all[i].count;
        usleep(100);
        for (int i = 0; i < SPINNERS; i++) have_run += all[i].count != before[i];
        long_waits += have_run > 2 * cpus;
    }
    if (long_waits > ROUNDS / 2) FAIL("%d of %d sleeps waited for the spinners", long_waits, ROUNDS);
}

TEST(a_woken_thread_goes_before_computing_threads) { sleep_among(start_spinners(0)); }
TEST(a_woken_thread_goes_before_computing_processes) { sleep_among(start_spinners(1)); }

static void await_progress(struct spinner *all, void (*meanwhile)(void)) {
    for (int round = 0; round < TURNS; round++)
        for (int i = 0; i < SPINNERS; i++)
            for (long before = all[i].count; all[i].count == before;) meanwhile();
}

static int there[2], back[2];

static void pass_token(void) {
    char token;
    CHECK_EQ(write(there[1], "", 1), 1);
    CHECK_EQ(read(back[0], &token, 1), 1);
}

static void *echo(void *unused) {
    for (char token; read(there[0], &token, 1) == 1;) CHECK_EQ(write(back[1], &token, 1), 1);
    return unused;
}

TEST(threads_that_keep_waking_each_other_starve_no_computing_one) {
    struct spinner *all = start_spinners(1);
    CHECK(!pipe(there) && !pipe(back));
    CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, echo, NULL), 0);
    await_progress(all, pass_token);
}

static long yields;
static void yield(void) { yields++, sched_yield(); }

TEST(a_thread_that_yields_lets_computing_ones_go_first) {
    struct spinner *all = start_spinners(0);
    await_progress(all, yield);
    CHECK(yields <= 2 * TURNS * SPINNERS);
}

/* The test above can't tell whether a yield lets one go first or all, since it watches one at a time. */
TEST(a_thread_that_yields_goes_behind_all_computing_ones) {
    struct spinner *all = start_spinners(0);
    for (int round = 0; round < TURNS; round++) {
        long before[SPINNERS];
        for (int i = 0; i < SPINNERS; i++) before[i] = all[i].count;
        for (int i = 0; i < SPINNERS; i++)
            while (all[i].count == before[i]) yield();
    }
    if (sysconf(_SC_NPROCESSORS_ONLN) == 1) CHECK(yields < SPINNERS);
}

static long nanoseconds(clockid_t clock) {
    struct timespec now;
    CHECK_EQ(clock_gettime(clock, &now), 0);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

/* It is ready again at once, and never runs for long enough to count as computing. */
static void *poll_for_ever(void *polls) {
    for (;; __atomic_add_fetch((long *)polls, 1, __ATOMIC_RELAXED)) {
        for (long end = nanoseconds(CLOCK_MONOTONIC) + 150000; nanoseconds(CLOCK_MONOTONIC) < end;) {}
        usleep(100);
    }
}

enum { POLLERS = 200 };

static volatile long *start_pollers(void) {
    static volatile long polls;
    for (int i = 0; i < POLLERS; i++) CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, poll_for_ever, (long *)&polls), 0);
    while (polls < POLLERS) usleep(10000);
    return &polls;
}

/* As a compiler's does, in a busy server. It is owed a third of the time at least. */
TEST(a_computing_thread_has_a_share_however_many_are_woken) {
    volatile long *polls = start_pollers();
    long own = nanoseconds(CLOCK_THREAD_CPUTIME_ID), all = nanoseconds(CLOCK_PROCESS_CPUTIME_ID);
    for (long end = *polls + 20 * POLLERS; *polls < end;) {}
    own = nanoseconds(CLOCK_THREAD_CPUTIME_ID) - own, all = nanoseconds(CLOCK_PROCESS_CPUTIME_ID) - all;
    if (own < all / 8) FAIL("it had %ld ns of %ld", own, all);
}

/* As Python's threads do, while they wait for its one lock. */
TEST(threads_that_keep_timing_out_hold_up_no_others) {
    volatile long *polls = start_pollers();
    int long_waits = 0;
    CHECK(!pipe(there) && !pipe(back));
    CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, echo, NULL), 0);
    for (int round = 0; round < ROUNDS; round++) {
        long before = *polls;
        pass_token();
        long_waits += *polls - before > POLLERS / 2;
    }
    if (long_waits > ROUNDS / 2) FAIL("%d of %d answers waited for the pollers", long_waits, ROUNDS);
}

/* As the children of a forking server do, when their idle connections all close. */
TEST(a_busy_process_passes_idle_ones_that_wake_together) {
    enum { IDLE = 100 };
    long *woken = mmap(NULL, sizeof *woken, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int gate[2];
    char token;
    CHECK(!pipe(gate) && !pipe(back));
    for (int i = 0; i < IDLE; i++) {
        IN_CHILD({
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            close(gate[1]);
            CHECK_EQ(write(back[1], "", 1), 1);
            CHECK_EQ(read(gate[0], &token, 1), 0);
            __atomic_add_fetch(woken, 1, __ATOMIC_RELAXED);
            spin(&(struct spinner){0});
        });
        CHECK_EQ(read(back[0], &token, 1), 1);
    }
    usleep(500000);
    close(gate[1]);
    usleep(1000);
    CHECK(__atomic_load_n(woken, __ATOMIC_RELAXED) < IDLE * 3 / 4);
}

static volatile long *shared_words(void) { return mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }

/* Each of a crowd must get its part of the turns at something that only one can have. */
static void share_among_crowd(void (*take)(int lock), void (*give)(int lock)) {
    enum { CROWD = 10, ALL_TURNS = 40 * CROWD };
    volatile long *turns = shared_words(), *total = &turns[CROWD];
    int own = open("lock", O_CREAT | O_RDWR, 0600);
    take(own);
    for (int i = 0; i < CROWD; i++) {
        IN_CHILD({
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            int lock = open("lock", O_RDWR);
            for (turns[i] = 1;; give(lock), usleep(1000)) take(lock), turns[i]++, ++*total, usleep(2000);
        });
        while (!turns[i]) usleep(1000);
    }
    give(own);
    while (*total < ALL_TURNS) usleep(10000);
    for (int i = 0; i < CROWD; i++)
        if (turns[i] < ALL_TURNS / CROWD / 8) FAIL("one had %ld turns of %ld", turns[i], *total);
}

static void take_lock(int lock) { CHECK_EQ(flock(lock, LOCK_EX), 0); }
static void give_lock(int lock) { CHECK_EQ(flock(lock, LOCK_UN), 0); }
static void take_token(int unused) { CHECK_EQ(read(there[0], &unused, 1), 1); }
static void give_token(int unused) { CHECK_EQ(write(there[1], &unused, 1), 1); }

TEST(none_of_a_crowd_starves_for_a_file_lock) { share_among_crowd(take_lock, give_lock); }

TEST(none_of_a_crowd_starves_for_a_token_in_a_pipe) {
    CHECK_EQ(pipe(there), 0);
    give_token(0);
    share_among_crowd(take_token, give_token);
}

TEST(another_process_runs_during_a_long_call) {
    enum { SIZE = 1000 << 20 };
    volatile long *wakings = shared_words();
    int file = open("holes", O_CREAT | O_RDWR, 0600), sink = open("/dev/null", O_WRONLY);
    CHECK_EQ(pwrite(file, "x", 1, SIZE - 1), 1);
    IN_CHILD(prctl(PR_SET_PDEATHSIG, SIGKILL); for (;; ++*wakings) usleep(1000));
    while (*wakings < 10) usleep(1000);
    long before = *wakings;
    CHECK_EQ(sendfile(sink, file, NULL, SIZE), SIZE);
    if (*wakings - before < 10) FAIL("it woke %ld times", *wakings - before);
}

static int log_file;
static long long_writes;

static void *keep_writing(void *unused) {
    static char record[4 << 20];
    for (;; __atomic_add_fetch(&long_writes, 1, __ATOMIC_RELAXED)) CHECK_EQ(pwrite(log_file, record, sizeof record, 0), sizeof record);
    return unused;
}

TEST(a_short_write_gets_in_between_long_ones) {
    enum { WRITERS = 3, SHORT_WRITES = 20 };
    log_file = open("log", O_CREAT | O_RDWR, 0600);
    alarm(100);
    for (int i = 0; i < WRITERS; i++) CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, keep_writing, NULL), 0);
    long passed = 0;
    for (int round = 0; round < SHORT_WRITES; round++) {
        usleep(1000);
        long before = __atomic_load_n(&long_writes, __ATOMIC_RELAXED);
        CHECK_EQ(pwrite(log_file, "x", 1, 0), 1);
        passed += __atomic_load_n(&long_writes, __ATOMIC_RELAXED) - before;
    }
    if (passed > SHORT_WRITES * 4 * WRITERS) FAIL("%ld long writes went first", passed);
}

/* As the child for a new client does, while those for the old ones end. */
TEST(a_new_process_passes_idle_ones_that_wake_together) {
    enum { IDLE = 100 };
    long *woken = mmap(NULL, sizeof *woken, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), passed_by;
    int gate[2];
    CHECK(!pipe(gate) && !pipe(back));
    for (int i = 0; i < IDLE; i++) {
        IN_CHILD({
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            close(gate[1]);
            CHECK_EQ(write(back[1], "", 1), 1);
            CHECK_EQ(read(gate[0], &passed_by, 1), 0);
            __atomic_add_fetch(woken, 1, __ATOMIC_RELAXED);
            spin(&(struct spinner){0});
        });
        CHECK_EQ(read(back[0], &passed_by, 1), 1);
    }
    usleep(500000);
    close(gate[1]);
    IN_CHILD(CHECK_EQ(write(back[1], &(long){__atomic_load_n(woken, __ATOMIC_RELAXED)}, sizeof(long)), sizeof(long)));
    CHECK_EQ(read(back[0], &passed_by, sizeof passed_by), sizeof passed_by);
    CHECK(passed_by < IDLE * 3 / 4);
}

/* As a forking server's children do, which share a store. Each is woken only when the one before it has had the lock. */
TEST(those_that_wait_for_a_lock_pass_idle_ones_that_wake_together) {
    enum { WAITING = 4, IDLE = 200 };
    long *woken = (long *)shared_words(), passed_by;
    pthread_mutex_t *lock = (pthread_mutex_t *)&woken[8];
    pthread_mutexattr_t shared;
    int gate[2];
    CHECK(!pthread_mutexattr_init(&shared) && !pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED));
    CHECK(!pthread_mutex_init(lock, &shared) && !pthread_mutex_lock(lock) && !pipe(gate) && !pipe(back));
    for (int i = 0; i < WAITING + IDLE; i++) {
        IN_CHILD({
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            close(gate[1]);
            CHECK_EQ(write(back[1], "", 1), 1);
            if (i < WAITING) {
                CHECK(!pthread_mutex_lock(lock));
                CHECK_EQ(write(back[1], woken, sizeof *woken), sizeof *woken);
                CHECK(!pthread_mutex_unlock(lock));
            } else {
                CHECK_EQ(read(gate[0], &passed_by, 1), 0);
                __atomic_add_fetch(woken, 1, __ATOMIC_RELAXED);
                for (long end = nanoseconds(CLOCK_MONOTONIC) + 500000; nanoseconds(CLOCK_MONOTONIC) < end;) {}
            }
            pause();
        });
        CHECK_EQ(read(back[0], &passed_by, 1), 1);
    }
    usleep(500000);
    close(gate[1]);
    CHECK(!pthread_mutex_unlock(lock));
    for (int i = 0; i < WAITING; i++) CHECK_EQ(read(back[0], &passed_by, sizeof passed_by), sizeof passed_by);
    if (passed_by >= IDLE * 3 / 4) FAIL("%ld of them went first", passed_by);
}

/* As at a barrier. Nobody waits for these, as they might for a lock's heir. */
TEST(a_busy_process_passes_idle_ones_that_a_futex_wakes_together) {
    enum { IDLE = 100 };
    long *woken = (long *)shared_words(), *gate = &woken[8];
    char token;
    CHECK(!pipe(back));
    for (int i = 0; i < IDLE; i++) {
        IN_CHILD({
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            CHECK_EQ(write(back[1], "", 1), 1);
            syscall(SYS_futex, gate, FUTEX_WAIT, 0, NULL);
            __atomic_add_fetch(woken, 1, __ATOMIC_RELAXED);
            spin(&(struct spinner){0});
        });
        CHECK_EQ(read(back[0], &token, 1), 1);
    }
    usleep(500000);
    CHECK(syscall(SYS_futex, gate, FUTEX_WAKE, IDLE) > 0);
    usleep(1000);
    CHECK(__atomic_load_n(woken, __ATOMIC_RELAXED) < IDLE * 3 / 4);
}

TEST(a_small_read_costs_no_more_for_a_long_queue) {
    static char bytes[1 << 20];
    int ends[2];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
    CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){4 << 20}, sizeof(int)), 0);
    while (write(ends[0], bytes, sizeof bytes) > 0) {}
    long began = nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    while (read(ends[1], bytes, 100) > 0) {}
    CHECK(nanoseconds(CLOCK_THREAD_CPUTIME_ID) - began < 2000000000);
}

/* How many of these numbers come after one that is larger. */
static int count_passed(volatile long *order, int count) {
    int passed = 0;
    for (long i = 0, most = 0; i < count; i++) passed += order[i] < most, most = order[i] > most ? order[i] : most;
    return passed;
}

static void note_turn(volatile long *order, long number) { order[1 + __atomic_fetch_add(order, 1, __ATOMIC_RELAXED)] = number; }

/* With more CPUs, whoever has the one that the host holds up is passed, as on Linux. */
static int has_one_cpu(void) { return sysconf(_SC_NPROCESSORS_ONLN) == 1; }

/* As a forking server's children are, for requests that the next may replace, while those for idle connections end. */
TEST(new_processes_begin_in_order) {
    enum { IDLE = 200, NEW = 200 };
    volatile long *order = shared_words();
    int gate[2];
    char token;
    CHECK(!pipe(gate) && !pipe(back));
    for (int i = 0; i < IDLE; i++) {
        IN_CHILD(close(gate[1]); put(back[1], "r"); CHECK_EQ(read(gate[0], &token, 1), 0));
        expect(back[0], "r");
    }
    usleep(100000);
    close(gate[1]);
    for (int i = 0; i < NEW; i++) IN_CHILD(note_turn(order, i));
    while (wait(NULL) > 0) {}
    CHECK_EQ(*order, NEW);
    int passed = count_passed(order + 1, NEW);
    if (has_one_cpu() && passed > NEW / 20) FAIL("%d were passed", passed);
}

TEST(a_new_process_passes_none_that_have_input) {
    enum { IDLE = 100 };
    volatile long *order = shared_words();
    int requests[IDLE][2];
    char token;
    CHECK(!pipe(back));
    for (int i = 0; i < IDLE; i++) {
        CHECK(!pipe(requests[i]));
        pid_t child = IN_CHILD(CHECK_EQ(read(requests[i][0], &token, 1), 1); note_turn(order, 0));
        await_sleep(child);
    }
    for (int i = 0; i < IDLE; i++) CHECK_EQ(write(requests[i][1], "", 1), 1);
    IN_CHILD(note_turn(order, 1));
    while (wait(NULL) > 0) {}
    CHECK_EQ(*order, IDLE + 1);
    int passed = count_passed(order + 1, IDLE + 1);
    if (has_one_cpu() && passed > IDLE / 10) FAIL("%d were passed", passed);
}

static volatile long *takers;
static pthread_mutex_t *mutex;
static void take_mutex(int unused) { (void)unused; CHECK_EQ(pthread_mutex_lock(mutex), 0); }
static void give_mutex(int unused) { (void)unused; CHECK_EQ(pthread_mutex_unlock(mutex), 0); }
static void (*take)(int lock), (*give)(int lock);

static void take_once(int lock, long number) { take(lock), note_turn(takers, number), give(lock); }

static long sleep_on_lock(void) {
    int lock = open("lock", O_RDWR);
    take_once(lock, 0);
    return close(lock);
}

static long come_for_lock(void) {
    int lock = open("lock", O_RDWR);
    CHECK_EQ(read(there[0], &(char){0}, 1), 1);
    take_once(lock, 1);
    return close(lock);
}

/* The holder wakes a newcomer, lets go, and wants the lock again at once. Neither may have it before those that slept. */
static void sleepers_go_first(int as_processes) {
    enum { SLEEPERS = 12, TRIES = 5 };
    int own = open("lock", O_CREAT | O_RDWR, 0600), bad_tries = 0;
    pthread_mutexattr_t shared;
    takers = shared_words(), mutex = (pthread_mutex_t *)shared_words();
    CHECK(!pthread_mutexattr_init(&shared) && !pthread_mutexattr_setpshared(&shared, as_processes));
    CHECK(!pthread_mutex_init(mutex, &shared) && !pipe(there));
    for (int try = 0; try < TRIES; try++) {
        struct caller *threads[SLEEPERS + 1];
        *takers = 0, take(own);
        for (int i = 0; i <= SLEEPERS; i++) {
            long (*job)(void) = i < SLEEPERS ? sleep_on_lock : come_for_lock;
            if (as_processes) await_sleep(IN_CHILD(job()));
            else threads[i] = start_sleeper(job);
        }
        usleep(50000);
        CHECK_EQ(write(there[1], "", 1), 1);
        give(own), take_once(own, 1);
        for (int i = 0; i <= SLEEPERS; i++) CHECK(as_processes ? wait(NULL) > 0 : result_of(threads[i]) == 0);
        CHECK_EQ(*takers, SLEEPERS + 2);
        bad_tries += count_passed(takers + 1, SLEEPERS + 2) > 0;
    }
    if (has_one_cpu() && bad_tries > TRIES / 2) FAIL("they were passed in %d of %d tries", bad_tries, TRIES);
}

TEST(threads_that_slept_long_on_a_mutex_have_it_first) { take = take_mutex, give = give_mutex, sleepers_go_first(0); }
TEST(processes_that_slept_long_on_a_mutex_have_it_first) { take = take_mutex, give = give_mutex, sleepers_go_first(1); }
TEST(processes_that_slept_long_on_a_file_lock_have_it_first) { take = take_lock, give = give_lock, sleepers_go_first(1); }

static void *work_under_mutex(void *unused) {
    take_mutex(0), ++*takers;
    for (long end = nanoseconds(CLOCK_MONOTONIC) + 700000; nanoseconds(CLOCK_MONOTONIC) < end;) {}
    return give_mutex(0), unused;
}

TEST(a_locks_sleepers_do_not_all_go_before_a_thread_that_needs_no_lock) {
    enum { SLEEPERS = 2000 };
    static pthread_t threads[SLEEPERS];
    pthread_attr_t small;
    CHECK(!pthread_attr_init(&small) && !pthread_attr_setstacksize(&small, 65536));
    takers = shared_words(), mutex = &(pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER, take_mutex(0);
    for (int i = 0; i < SLEEPERS; i++) CHECK_EQ(pthread_create(&threads[i], &small, work_under_mutex, NULL), 0);
    usleep(100000);
    give_mutex(0);
    long passed = *takers;
    for (int i = 0; i < SLEEPERS; i++) CHECK_EQ(pthread_join(threads[i], NULL), 0);
    if (has_one_cpu()) CHECK(passed < SLEEPERS);
}

/* Each waits for its own pipe, and then for the lock or for nothing. */
static int starts[64][2], started;
enum { FILLERS = 40, OLD = FILLERS, HOLDER, NEWER };

static long act_when_told(void) {
    int role = started++;
    if (role == HOLDER) take_mutex(0);
    CHECK_EQ(read(starts[role][0], &(char){0}, 1), 1);
    if (role == HOLDER) give_mutex(0);
    else if (role >= OLD) take_once(0, role);
    else for (long end = nanoseconds(CLOCK_MONOTONIC) + 400000; nanoseconds(CLOCK_MONOTONIC) < end;) {}
    return 0;
}

TEST(a_brief_sleep_on_a_lock_does_not_undo_a_long_wait_for_a_cpu) {
    enum { TRIES = 3 };
    int bad_tries = 0;
    takers = shared_words(), mutex = &(pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER, take = take_mutex, give = give_mutex;
    for (int i = 0; i <= NEWER; i++) CHECK_EQ(pipe(starts[i]), 0);
    for (int try = 0; try < TRIES; try++) {
        struct caller *threads[NEWER + 1];
        *takers = started = 0;
        for (int i = 0; i <= NEWER; i++) threads[i] = start_sleeper(act_when_told);
        for (int i = 0; i <= NEWER; i++) CHECK_EQ(write(starts[i][1], "", 1), 1);
        for (int i = NEWER; i >= 0; i--) CHECK_EQ(result_of(threads[i]), 0);
        CHECK_EQ(*takers, 2);
        bad_tries += takers[1] != OLD;
    }
    if (has_one_cpu() && bad_tries > TRIES / 2) FAIL("it was passed in %d of %d tries", bad_tries, TRIES);
}

static volatile sig_atomic_t is_told;
static void note_order(int unused) { (void)unused, is_told = 1; }

/* Either the child has the signal, or what its parent's handler wrote. */
TEST(a_long_fork_lets_no_child_miss_a_signal_to_its_group) {
    enum { AREAS = 20000, PAGE = 4096 };
    char *pool = mmap(0, AREAS * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(!pipe(there) && !pipe(back) && signal(SIGTERM, note_order) != SIG_ERR);
    pid_t server = IN_CHILD(
        CHECK_EQ(setpgid(0, 0), 0);
        for (long at = 0; at < AREAS; at += 2) CHECK_EQ(mprotect(pool + at * PAGE, PAGE, PROT_NONE), 0);
        put(there[1], "f");
        pid_t worker = IN_CHILD(expect(back[0], "k"); CHECK(is_told));
        int status;
        CHECK(waitpid(worker, &status, 0) == worker && status == 0));
    expect(there[0], "f");
    CHECK_EQ(kill(-server, SIGTERM), 0);
    put(back[1], "k");
    int status;
    CHECK(waitpid(server, &status, 0) == server && status == 0);
}
