// Mappings of files: their ends, and what other threads see while they change.
#include "sleepers.h"

#include <linux/magic.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

enum { PAGE = 4096, SIZE = 1 << 20, ACCESS = PROT_READ | PROT_WRITE };
static volatile char *view;
static volatile int is_over;
static int file;

TEST(a_call_cannot_reach_past_the_end_of_a_mapped_file) {
    int source = make_file("source", "text");
    char *memory = mmap(NULL, 2 * PAGE, ACCESS, MAP_SHARED, file = make_file("file", "x"), 0), byte = 1;
    CHECK_ERRNO(pread(source, memory + PAGE, 4, 0), EFAULT);
    CHECK_ERRNO(pwrite(source, memory + PAGE, 4, 0), EFAULT);
    CHECK_EQ(ftruncate(file, 2 * PAGE), 0);
    CHECK(pread(file, &byte, 1, PAGE) == 1 && byte == 0);
}

// Linux clears them when it writes the page back, if not before. Its tmpfs never writes back.
TEST(bytes_stored_past_a_files_end_do_not_show_when_it_grows) {
    char *memory = mmap(NULL, PAGE, ACCESS, MAP_SHARED, file = make_file("file", "x"), 0), byte;
    struct statfs system;
    struct utsname kernel;
    CHECK(fstatfs(file, &system) == 0 && uname(&kernel) == 0);
    if (system.f_type == TMPFS_MAGIC && !strstr(kernel.release, "understudy")) return;
    for (int way = 1; way <= 3; way++) {
        memory[100 * way] = 'y';
        CHECK_EQ(msync(memory, PAGE, MS_SYNC), 0);
        if (way == 1) CHECK_EQ(pwrite(file, "z", 1, 150), 1);
        if (way == 2) CHECK_EQ(ftruncate(file, 250), 0);
        if (way == 3) CHECK_EQ(fallocate(file, 0, 0, 350), 0);
        CHECK(pread(file, &byte, 1, 100 * way) == 1 && byte == 0 && memory[100 * way] == 0);
    }
}

enum { STRIDE = 8 * PAGE };

static long keep_reading(void) {
    while (!is_over)
        for (long at = 0; at < SIZE; at += STRIDE) CHECK_EQ(view[at], 'x');
    return 0;
}

// A store of its own, and one of the kernel's.
static long keep_writing(void) {
    while (!is_over) {
        view[SIZE - STRIDE + 1] = 'y';
        CHECK_EQ(pread(file, (char *)view + SIZE - STRIDE, 1, 0), 1);
    }
    return 0;
}

static void keep_changing(void (*change)(void), long (*user)(void)) {
    CHECK_EQ(ftruncate(file = make_file("file", ""), SIZE), 0);
    for (long at = 0; at < SIZE; at += STRIDE) CHECK_EQ(pwrite(file, "x", 1, at), 1);
    view = mmap(NULL, SIZE, ACCESS, MAP_PRIVATE, file, 0);
    struct caller *other = start_call(user);
    for (long end = milliseconds() + 1500, round = 0; round < 1000 && milliseconds() < end; round++) change(), usleep(200);
    is_over = 1;
    result_of(other);
}

static void map_again(void) { CHECK(mmap((void *)view, SIZE, ACCESS, MAP_PRIVATE | MAP_FIXED, file, 0) == view); }
static void drop_pages(void) { CHECK_EQ(madvise((void *)view, SIZE, MADV_DONTNEED), 0); }

TEST(a_mapping_is_replaced_in_one_step_for_a_reader) { keep_changing(map_again, keep_reading); }
TEST(a_mapping_is_replaced_in_one_step_for_a_writer) { keep_changing(map_again, keep_writing); }
TEST(dropped_pages_show_their_file_at_once) { keep_changing(drop_pages, keep_reading); }
