// Calls on more areas than one turn takes on, and tables of /proc that are longer than one piece.
#include "sleepers.h"

#include <sys/mman.h>

enum { PAGE = 4096, STACKS = 160, STACK = 3 * PAGE, SIZE = STACKS * STACK };
static char *pool, text[1 << 20], again[sizeof text];

// Each has a guard page, and a mark in each of its other pages.
static void make_stacks(void) {
    pool = mmap(0, SIZE + 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(pool, 1, SIZE + 2 * PAGE);
    pool += PAGE;
    for (long at = 0; at < SIZE; at += STACK) CHECK_EQ(mprotect(pool + at, PAGE, PROT_NONE), 0);
}

static void check_pages(char mark) {
    for (long at = 0; at < SIZE; at += PAGE) CHECK_EQ(pool[at], mark);
    CHECK(pool[-1] == 1 && pool[SIZE] == 1);
}

static char *map_over_pool(int flag) {
    return mmap(pool, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flag, -1, 0);
}

TEST(many_areas_are_unmapped) {
    make_stacks();
    CHECK_EQ(munmap(pool, SIZE), 0);
    CHECK(map_over_pool(MAP_FIXED_NOREPLACE) == pool);
    check_pages(0);
}

TEST(many_areas_are_protected_and_discarded) {
    make_stacks();
    CHECK_EQ(madvise(pool, SIZE, MADV_DONTNEED), 0);
    CHECK_EQ(mprotect(pool, SIZE, PROT_READ), 0);
    check_pages(0);
}

static volatile int is_replaced;
static long read_until_replaced(void) {
    for (volatile char *first = pool + PAGE; !is_replaced; usleep(100)) (void)*first;
    return 0;
}

TEST(another_thread_never_finds_many_areas_half_replaced) {
    make_stacks();
    struct caller *reader = start_call(read_until_replaced);
    CHECK(map_over_pool(MAP_FIXED) == pool);
    is_replaced = 1;
    CHECK_EQ(result_of(reader), 0);
    check_pages(0);
}

TEST(a_mapping_is_moved_onto_many_areas) {
    char *moved = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(moved, 2, SIZE);
    make_stacks();
    CHECK(mremap(moved, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, pool) == pool);
    check_pages(2);
}

// Areas come and go before the pool meanwhile, so no count of bytes or rows would find the way on.
TEST(a_long_table_has_each_lasting_row_once_and_whole) {
    make_stacks();
    int table = open("/proc/self/smaps", O_RDONLY);
    long size = 0;
    for (long got, reads = 0; (got = read(table, text + size, 20000)) > 0; size += got)
        if (reads++ % 16 == 0 || got == 20000) CHECK(mmap(0, PAGE, reads % 2, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    char *rest = text, row[64];
    for (long at = 0; at < SIZE; at += STACK) {
        sprintf(row, "\n%08lx-%08lx ---p ", (long)(pool + at), (long)(pool + at + PAGE));
        CHECK((rest = strstr(rest, row)) && !strstr(rest + 1, row));
    }
}

TEST(a_long_table_can_be_read_at_any_offset) {
    make_stacks();
    int table = open("/proc/self/smaps", O_RDONLY);
    long size = 0;
    for (long got; (got = read(table, text + size, sizeof text - size)) > 0;) size += got;
    CHECK(size > 150000);
    // Linux counts pages that this test touches, in columns of fixed width.
    char *row = strstr(text + 140000, " ---p ") - 8;
    CHECK_EQ(pread(table, again, 14, row - text), 14);
    CHECK_EQ(memcmp(again, row, 14), 0);
    CHECK_EQ(pread(table, again, 100, 2 * size), 0);
}

TEST(a_long_command_line_comes_in_one_read) {
    enum { WORD = 100000 };
    memset(text, 'a', WORD - 1);
    int started[2];
    CHECK_EQ(pipe(started), 0);
    pid_t child = IN_CHILD({
        dup2(started[1], 1);
        execl("/bin/sh", "sh", "-c", "echo; kill -STOP $$", text, text, text, NULL);
    });
    CHECK_EQ(read(started[0], again, 1), 1);
    sprintf(again, "/proc/%d/cmdline", child);
    long size = read(open(again, O_RDONLY), again, sizeof again);
    CHECK_EQ(size, sizeof "sh\0-c\0echo; kill -STOP $$" + 3 * WORD);
    for (int word = 1; word <= 3; word++) CHECK_EQ(memcmp(again + size - word * WORD, text, WORD), 0);
    kill(child, SIGKILL);
}
