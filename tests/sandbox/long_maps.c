/* Forks with a long map, while another thread changes that or ends the process. */
#include "check.h"

#include <pthread.h>
#include <sys/mman.h>

enum { PAGE = 4096, PAGES = 12000, ROUNDS = 40 };
static char *pool;

/* Every other page is a guard, and a few of the rest show a file. */
static void make_areas(void) {
    pool = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long page = 1; page < PAGES; page += 2) CHECK_EQ(mprotect(pool + page * PAGE, PAGE, PROT_NONE), 0);
    int file = open("file", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(write(file, "f", 1), 1);
    for (long page = 10; page < PAGES; page += 1000)
        CHECK(mmap(pool + page * PAGE, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, file, 0) != MAP_FAILED);
    CHECK(close(file) == 0 && unlink("file") == 0);
}

static int is_mapped(long page) { return msync(pool + page * PAGE, PAGE, MS_ASYNC) == 0; }

/* At any moment, the last page is mapped only if the first is. */
static void *change_both_ends(void *) {
    for (char *ends[] = {pool, pool + (PAGES - 2) * PAGE};;) {
        for (int end = 1; end >= 0; end--) CHECK_EQ(munmap(ends[end], PAGE), 0);
        for (int end = 0; end <= 1; end++)
            CHECK(mmap(ends[end], PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == ends[end]);
    }
}

TEST(a_child_has_the_map_of_one_moment) {
    make_areas();
    CHECK_EQ(madvise(pool + 4 * PAGE, PAGE, MADV_DONTFORK), 0);
    pthread_t changer;
    CHECK_EQ(pthread_create(&changer, NULL, change_both_ends, NULL), 0);
    for (int round = 0; round < ROUNDS; round++) {
        pid_t child = IN_CHILD({
            CHECK(is_mapped(0) || !is_mapped(PAGES - 2));
            for (long page = 1; page < PAGES - 2; page++) CHECK_EQ(is_mapped(page), page != 4);
            for (long page = 10; page < PAGES; page += 1000) CHECK_EQ(pool[page * PAGE], 'f');
        });
        CHECK_EQ(outcome_of(child), 0);
    }
    CHECK_EQ(pool[10 * PAGE], 'f');
}

static void *fork_for_good(void *) {
    for (;;) outcome_of(IN_CHILD({}));
}

TEST(a_process_can_end_in_the_middle_of_forks) {
    make_areas();
    for (int round = 0; round < ROUNDS; round++) {
        pid_t child = IN_CHILD({
            pthread_t forker;
            for (int i = 0; i < 4; i++) CHECK_EQ(pthread_create(&forker, NULL, fork_for_good, NULL), 0);
            usleep(round * 500);
        });
        CHECK_EQ(outcome_of(child), 0);
    }
}
