// Who is woken when the holder of a lock leaves.
#include "sleepers.h"

#include <linux/futex.h>
#include <sys/file.h>
#include <sys/utsname.h>

static int file;
static int lock_record(int kind) { return fcntl(file, F_SETLKW, &(struct flock){.l_type = kind, .l_len = 1}); }

TEST(a_deadlock_is_found_when_a_third_holder_leaves) {
    int ready[2], go[2];
    pid_t writers[2];
    file = make_file("records", "");
    CHECK(!pipe(ready) && !pipe(go) && !lock_record(F_RDLCK));
    for (int i = 0; i < 2; i++) {
        writers[i] = IN_CHILD({
            CHECK_EQ(lock_record(F_RDLCK), 0);
            put(ready[1], "r"), expect(go[0], "g"), put(ready[1], "r");
            _exit(lock_record(F_WRLCK) ? errno : 0);
        });
        expect(ready[0], "r");
    }
    for (int i = 0; i < 2; i++) put(go[1], "g"), expect(ready[0], "r");
    await_sleep(writers[0]), await_sleep(writers[1]);
    CHECK_EQ(lock_record(F_UNLCK), 0);
    CHECK_EQ(outcome_of(writers[0]) + outcome_of(writers[1]), EDEADLK);
}

static volatile unsigned *word;
static long on_word(int operation, int value) { return syscall(SYS_futex, word, operation, value, NULL, NULL, 0); }
static void share_word(void) { word = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }

// Gives whether the lock's last owner has died.
static long lock_and_unlock(void) {
    CHECK_EQ(on_word(FUTEX_LOCK_PI, 0), 0);
    unsigned held = *word;
    CHECK_EQ(held & FUTEX_TID_MASK, gettid());
    CHECK_EQ(on_word(FUTEX_UNLOCK_PI, 0), 0);
    return !!(held & FUTEX_OWNER_DIED);
}

TEST(an_inheriting_lock_passes_to_its_waiters_when_its_owner_is_killed) {
    share_word();
    pid_t owner = *word = IN_CHILD(pause());
    struct caller *first = start_sleeper(lock_and_unlock), *second = start_sleeper(lock_and_unlock);
    kill(owner, SIGKILL);
    CHECK_EQ(result_of(first) + result_of(second), 1);
    CHECK_EQ(outcome_of(owner), -SIGKILL);
}

TEST(an_inheriting_lock_passes_on_when_its_owner_becomes_another_program) {
    int go[2];
    share_word();
    CHECK_EQ(pipe(go), 0);
    pid_t owner = *word = IN_CHILD(expect(go[0], "g"), execl("/bin/sleep", "sleep", "600", NULL));
    struct caller *heir = start_sleeper(lock_and_unlock);
    put(go[1], "g");
    CHECK_EQ(result_of(heir), 1);
    kill(owner, SIGKILL);
    CHECK_EQ(outcome_of(owner), -SIGKILL);
}

TEST(an_inheriting_lock_that_nobody_waited_for_stays_its_dead_owners) {
    share_word();
    reap(*word = IN_CHILD());
    CHECK_ERRNO(on_word(FUTEX_LOCK_PI, 0), ESRCH);
    CHECK_ERRNO(on_word(FUTEX_TRYLOCK_PI, 0), ESRCH);
}

static long wait_for_change(void) { return on_word(FUTEX_WAIT, *word); }
static void *map_shared(int fd, int rights) { return mmap(NULL, 4096, rights, MAP_SHARED, fd, 0); }

// In the sandbox, the test's own program is a file of the base.
TEST(a_futex_in_a_file_that_is_only_read_is_shared) {
    file = open("/proc/self/exe", O_RDONLY);
    // Other runs of this case have the same file.
    CHECK_EQ(flock(file, LOCK_EX), 0);
    word = map_shared(file, PROT_READ);
    struct caller *sleeper = start_sleeper(wait_for_change);
    word = map_shared(file, PROT_READ);
    CHECK_EQ(on_word(FUTEX_WAKE, 1), 1);
    CHECK_EQ(result_of(sleeper), 0);
}

TEST(a_files_first_writer_wakes_those_who_wait_in_it) {
    // Only the sandbox has files of a base, and there a change to one stays inside.
    struct utsname system;
    CHECK_EQ(uname(&system), 0);
    const char *path = strstr(system.release, "understudy") ? "/bin/sleep" : "ring";
    close(make_file("ring", "word"));
    word = map_shared(open(path, O_RDONLY), PROT_READ);
    struct caller *sleeper = start_sleeper(wait_for_change);
    word = map_shared(open(path, O_RDWR), PROT_READ | PROT_WRITE);
    CHECK_EQ(on_word(FUTEX_WAKE, 1), 1);
    CHECK_EQ(result_of(sleeper), 0);
}
