/* The memory map. */
#include "check.h"
#include <linux/magic.h>
#include <setjmp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#define PAGE 4096L
#define RW (PROT_READ | PROT_WRITE)

static char *anonymous(size_t len, int flags) {
    char *memory = mmap(NULL, len, RW, flags | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    return memory;
}

static int file_of(char fill, size_t len) {
    int fd = open("file", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(write(fd, memset(malloc(len), fill, len), len), len);
    return fd;
}

static int store_to(volatile char *byte) {
    return outcome_of(IN_CHILD(*byte = 1));
}

TEST(bad_arguments_are_refused) {
    char *page = anonymous(PAGE, MAP_PRIVATE);
    int flags = MAP_PRIVATE | MAP_ANONYMOUS;
    CHECK_ERRNO(mmap(NULL, 0, RW, flags, -1, 0), EINVAL);
    CHECK_ERRNO(mmap(NULL, -PAGE, RW, flags, -1, 0), ENOMEM);
    CHECK_ERRNO(mmap(NULL, PAGE, RW, MAP_ANONYMOUS, -1, 0), EINVAL);
    CHECK_ERRNO(mmap(NULL, PAGE, RW, MAP_PRIVATE, 99, 0), EBADF);
    CHECK_ERRNO(mmap(page + 1, PAGE, RW, flags | MAP_FIXED, -1, 0), EINVAL);
    CHECK_ERRNO(mmap(page, PAGE, RW, flags | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);
    CHECK_ERRNO(munmap(page + 1, PAGE), EINVAL);
    CHECK_ERRNO(madvise(page, PAGE, 999), EINVAL);
    CHECK_EQ(munmap(page, PAGE), 0);
    CHECK_ERRNO(mprotect(page, PAGE, RW), ENOMEM);
    CHECK_ERRNO(mremap(page, PAGE, 2 * PAGE, MREMAP_MAYMOVE), EFAULT);
}

TEST(a_hole_faults_and_comes_back_as_zeros) {
    char *memory = memset(anonymous(3 * PAGE, MAP_PRIVATE), 9, 3 * PAGE);
    CHECK_EQ(munmap(memory + PAGE, PAGE), 0);
    CHECK_EQ(store_to(memory + PAGE), -SIGSEGV);
    CHECK_EQ(mmap(memory + PAGE, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0), memory + PAGE);
    CHECK(memory[PAGE - 1] == 9 && memory[PAGE] == 0 && memory[2 * PAGE] == 9);
}

TEST(protection_binds_the_program_and_the_kernel) {
    char *page = memset(anonymous(PAGE, MAP_PRIVATE), 9, PAGE);
    CHECK_EQ(mprotect(page, PAGE, PROT_READ), 0);
    CHECK_EQ(store_to(page), -SIGSEGV);
    CHECK_ERRNO(syscall(SYS_getrandom, page, 8, 0), EFAULT);
    CHECK_EQ(mprotect(page, PAGE, PROT_NONE), 0);
    CHECK_EQ(mprotect(page, PAGE, RW), 0);
    CHECK_EQ(++page[0], 10);
}

TEST(written_code_can_run) {
    char *code = memcpy(anonymous(PAGE, MAP_PRIVATE), "\xb8\x2a\0\0\0\xc3", 6);
    CHECK_EQ(outcome_of(IN_CHILD(((int (*)(void))code)())), -SIGSEGV);
    CHECK_EQ(mprotect(code, PAGE, PROT_READ | PROT_EXEC), 0);
    CHECK_EQ(((int (*)(void))code)(), 42);
}

TEST(shared_memory_is_seen_across_a_fork) {
    char *shared = anonymous(PAGE, MAP_SHARED), *private = anonymous(PAGE, MAP_PRIVATE);
    CHECK_EQ(store_to(shared) + store_to(private), 0);
    CHECK(shared[0] == 1 && private[0] == 0);
}

TEST(advice_decides_what_a_child_gets) {
    char *memory = memset(anonymous(3 * PAGE, MAP_PRIVATE), 9, 3 * PAGE);
    CHECK_EQ(madvise(memory, PAGE, MADV_WIPEONFORK) + madvise(memory + PAGE, PAGE, MADV_DONTFORK), 0);
    CHECK_EQ(outcome_of(IN_CHILD(_exit(memory[0] + memory[2 * PAGE]))), 9);
    CHECK_EQ(store_to(memory + PAGE), -SIGSEGV);
    CHECK_EQ(memory[0], 9);
}

TEST(pages_that_were_kept_from_children_for_a_while_are_still_wiped) {
    char *memory = memset(anonymous(3 * PAGE, MAP_PRIVATE), 9, 3 * PAGE);
    CHECK(!madvise(memory, PAGE, MADV_WIPEONFORK) && !madvise(memory, 3 * PAGE, MADV_DONTFORK));
    CHECK(!madvise(memory + 2 * PAGE, PAGE, MADV_WIPEONFORK) && !madvise(memory, 3 * PAGE, MADV_DOFORK));
    CHECK_EQ(outcome_of(IN_CHILD(_exit(2 * memory[0] + memory[PAGE] + 2 * memory[2 * PAGE]))), 9);
}

TEST(locked_pages_are_not_discarded) {
    char *memory = memset(anonymous(2 * PAGE, MAP_PRIVATE), 9, 2 * PAGE);
    CHECK_EQ(mlock(memory + PAGE, 1), 0);
    CHECK_ERRNO(madvise(memory, 2 * PAGE, MADV_DONTNEED), EINVAL);
    CHECK(memory[0] == 0 && memory[PAGE] == 9);
    CHECK_EQ(outcome_of(IN_CHILD(_exit(madvise(memory, 2 * PAGE, MADV_DONTNEED)))), 0);
    CHECK(!munlock(memory + PAGE, 1) && !madvise(memory, 2 * PAGE, MADV_DONTNEED) && !mlockall(MCL_FUTURE));
    CHECK_ERRNO(madvise(memory = anonymous(PAGE, MAP_PRIVATE), PAGE, MADV_DONTNEED), EINVAL);
    CHECK(!munlockall() && !madvise(memory, PAGE, MADV_DONTNEED));
}

TEST(advice_for_no_bytes_meets_no_lock) {
    char *memory = anonymous(2 * PAGE, MAP_PRIVATE);
    CHECK_EQ(mlock(memory, 2 * PAGE), 0);
    CHECK_EQ(madvise(memory + PAGE, 0, MADV_DONTNEED), 0);
}

TEST(populating_fails_where_a_touch_would) {
    enum { POPULATE_READ = 22, POPULATE_WRITE };
    char *memory = mmap(NULL, 2 * PAGE, PROT_READ, MAP_SHARED, file_of('f', 1), 0);
    CHECK_EQ(madvise(memory, PAGE, POPULATE_READ), 0);
    CHECK_ERRNO(madvise(memory, 2 * PAGE, POPULATE_READ), EFAULT);
    CHECK_ERRNO(madvise(memory, PAGE, POPULATE_WRITE), EINVAL);
}

TEST(rights_change_up_to_a_gap) {
    char *memory = anonymous(3 * PAGE, MAP_PRIVATE);
    CHECK_EQ(munmap(memory + PAGE, PAGE), 0);
    CHECK_ERRNO(mprotect(memory, 3 * PAGE, PROT_READ), ENOMEM);
    CHECK(store_to(memory) == -SIGSEGV && store_to(memory + 2 * PAGE) == 0);
}

TEST(a_private_mapping_follows_its_files_end) {
    int file = file_of('a', 10);
    volatile char *kept = mmap(NULL, 3 * PAGE, RW, MAP_PRIVATE, file, 0), *changed = mmap(NULL, 3 * PAGE, RW, MAP_PRIVATE, file, 0);
    changed[0] = 'x';
    for (int i = 0; i < 2; i++) CHECK_EQ(write(file, memset(malloc(PAGE), 'b', PAGE), PAGE), PAGE);
    CHECK(kept[10] == 'b' && kept[2 * PAGE] == 'b' && changed[10] == 0 && changed[PAGE + 10] == 'b');
    CHECK(!ftruncate(file, 0) && pwrite(file, "c", 1, 1) == 1);
    CHECK(changed[0] == 0 && changed[1] == 'c' && kept[2] == 0);
}

TEST(a_private_page_follows_its_growing_file_until_its_first_store) {
    int file = file_of('a', 10);
    volatile char *memory = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE, file, 0);
    CHECK(memory[10] == 0 && write(file, "b", 1) == 1 && memory[10] == 'b');
    memory[11] = 0;
    CHECK(write(file, "cc", 2) == 2 && memory[10] == 'b' && memory[11] == 0 && memory[12] == 0);
    CHECK_EQ(store_to(memory + PAGE), -SIGBUS);
}

TEST(a_private_mapping_shows_a_file_that_was_emptied_sized_and_rewritten) {
    int file = file_of('a', PAGE);
    volatile char *memory = mmap(NULL, PAGE, RW, MAP_PRIVATE, file, 0);
    CHECK(!ftruncate(file, 0) && !ftruncate(file, PAGE) && pwrite(file, "b", 1, 0) == 1);
    CHECK(memory[0] == 'b' && memory[1] == 0);
}

TEST(appended_pages_stay_private_through_calls_forks_and_moves) {
    int file = file_of('a', 1);
    char *memory = mmap(NULL, 4 * PAGE, RW, MAP_PRIVATE, file, 0), byte;
    CHECK_EQ(write(file, memset(malloc(4 * PAGE), 'b', 4 * PAGE), 4 * PAGE), 4 * PAGE);
    CHECK(memory[PAGE] == 'b' && pread(file, memory + PAGE, 1, 0) == 1 && memory[PAGE] == 'a');
    memory = mremap(memory, 4 * PAGE, 6 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, anonymous(6 * PAGE, MAP_PRIVATE));
    CHECK_EQ(outcome_of(IN_CHILD(memory[2 * PAGE] = 'x'; _exit(memory[2 * PAGE + 1]))), 'b');
    CHECK(memory[PAGE] == 'a' && memory[PAGE + 1] == 'b' && memory[2 * PAGE] == 'b');
    CHECK(write(file, "c", 1) == 1 && memory[4 * PAGE + 1] == 'c');
    for (int i = 1; i < 3; i++) CHECK(pread(file, &byte, 1, i * PAGE) == 1 && byte == 'b');
    CHECK(pwrite(file, memory + 3 * PAGE, 1, 0) == 1 && pread(file, &byte, 1, 0) == 1 && byte == 'b');
}

TEST(scattered_stores_hide_no_appended_page) {
    enum { PAGES = 2200 };
    volatile char *memory = mmap(NULL, PAGES * PAGE, RW, MAP_PRIVATE, file_of('a', 1), 0);
    file_of('b', PAGES * PAGE);
    for (int i = 0; i < PAGES; i += 2) memory[i * PAGE] = 'x';
    for (int i = 0; i < PAGES; i++) CHECK(memory[i * PAGE] == "xb"[i % 2] && memory[i * PAGE + 1] == 'b');
}

TEST(discarded_pages_go_back_to_zeros_or_to_their_file) {
    char *private = anonymous(PAGE, MAP_PRIVATE), *shared = anonymous(PAGE, MAP_SHARED);
    char *file = mmap(NULL, PAGE, RW, MAP_PRIVATE, file_of('f', PAGE), 0);
    *private = *shared = *file = 9;
    CHECK_EQ(madvise(private, PAGE, MADV_DONTNEED) + madvise(shared, PAGE, MADV_DONTNEED), 0);
    CHECK_EQ(madvise(file, PAGE, MADV_DONTNEED), 0);
    CHECK(*private == 0 && *shared == 9 && *file == 'f');
}

TEST(a_mapping_keeps_its_contents_when_it_moves) {
    size_t len = 5 << 20;
    char *old = anonymous(len + PAGE, MAP_PRIVATE);
    for (size_t at = 0; at < len; at += PAGE) old[at] = at / PAGE;
    CHECK_EQ(mprotect(old + len, PAGE, PROT_NONE), 0);
    CHECK_ERRNO(mremap(old, len, 2 * len, 0), ENOMEM);
    char *new = mremap(old, len, 2 * len, MREMAP_MAYMOVE);
    CHECK(new != MAP_FAILED && new != old);
    for (size_t at = 0; at < 2 * len; at += PAGE) CHECK_EQ(new[at], at < len ? (char)(at / PAGE) : 0);
    CHECK_EQ(store_to(old), -SIGSEGV);
    CHECK_EQ(mremap(new, 2 * len, 2 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, old), old);
    CHECK_EQ(old[PAGE], 1);
}

TEST(private_and_shared_views_of_a_file_differ) {
    char byte;
    int fd = file_of('f', PAGE + 10);
    char *private = mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE, fd, 0), *shared = mmap(NULL, 3 * PAGE, RW, MAP_SHARED, fd, 0);
    CHECK_EQ(mprotect(private, PAGE, RW), 0);
    private[0] = 'p';
    shared[1] = 's';
    CHECK(shared[0] == 'f' && private[1] == 'f' && private[PAGE + 9] == 'f' && private[PAGE + 10] == 0);
    CHECK(pread(fd, &byte, 1, 1) == 1 && byte == 's');
    CHECK_EQ(store_to(shared + 2 * PAGE), -SIGBUS);
    CHECK_EQ(msync(shared, PAGE, MS_SYNC), 0);
}

TEST(a_read_only_file_is_not_written_through_a_mapping) {
    close(file_of('f', PAGE));
    int fd = open("file", O_RDONLY);
    CHECK_ERRNO(mmap(NULL, PAGE, RW, MAP_SHARED, fd, 0), EACCES);
    char *view = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    CHECK_EQ(close(fd) + unlink("file"), 0);
    CHECK_ERRNO(mprotect(view, PAGE, RW), EACCES);
    CHECK_EQ(view[0], 'f');
}

TEST(the_heap_shrinks_and_grows_clean) {
    char *start = sbrk(3 * PAGE);
    start[2 * PAGE] = 9;
    sbrk(-3 * PAGE);
    CHECK_EQ(sbrk(3 * PAGE), start);
    CHECK_EQ(start[2 * PAGE], 0);
}

TEST(a_huge_reservation_costs_only_what_is_touched) {
    size_t len = BY_WORD_SIZE(64L << 30, 2UL << 30);
    char *memory = mmap(NULL, len, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK_EQ(mprotect(memory + len / 2, 1L << 30, RW), 0);
    memory[len / 2 + 12345] = 1;
    CHECK_EQ(outcome_of(IN_CHILD(_exit(memory[len / 2 + 12345]))), 1);
    CHECK_EQ(munmap(memory, len), 0);
    CHECK_EQ(setrlimit(RLIMIT_AS, &(struct rlimit){1L << 30, 1L << 30}), 0);
    CHECK_ERRNO(mmap(NULL, len, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
}

TEST(a_call_faults_on_a_mapping_far_past_the_end_of_its_file) {
    int fd = file_of('a', PAGE);
    char *far = mmap(NULL, PAGE, RW, MAP_SHARED, fd, BY_WORD_SIZE(1L << 50, 1LL << 43));
    CHECK(far != MAP_FAILED);
    CHECK_ERRNO(pread(fd, far, 1, 0), EFAULT);
    CHECK_ERRNO(access(far, F_OK), EFAULT);
}

TEST(a_large_private_view_of_a_file_is_whole) {
    const size_t len = 9 << 20;
    int fd = file_of('f', len);
    char *at_once = mmap(NULL, len, RW, MAP_PRIVATE, fd, 0), *later = mmap(NULL, len, PROT_READ, MAP_PRIVATE, fd, 0);
    CHECK(at_once != MAP_FAILED && mprotect(later, len, RW) == 0);
    at_once[len - 1] = later[len - 1] = 'p';
    CHECK(memcmp(at_once, later, len) == 0 && madvise(later, len, MADV_DONTNEED) == 0);
    for (size_t at = PAGE - 1; at < len; at += PAGE) CHECK_EQ(later[at], 'f');
}

TEST(the_stack_grows_to_a_limit_that_is_raised) {
    struct rlimit limit;
    CHECK_EQ(getrlimit(RLIMIT_STACK, &limit), 0);
    limit.rlim_cur = 64 << 20;
    CHECK_EQ(setrlimit(RLIMIT_STACK, &limit), 0);
    volatile char *deep = alloca(60 << 20);
    CHECK_EQ(*deep = 1, 1);
}

TEST(the_highest_free_addresses_are_used_first) {
    char *first = anonymous(1 << 20, MAP_SHARED), *second = anonymous(1 << 20, MAP_SHARED);
    CHECK(second < first && munmap(first, 1 << 20) == 0 && anonymous(1 << 20, MAP_SHARED) == first);
}

TEST(a_private_store_past_the_end_of_a_file_faults) {
    int fd = open("short", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(write(fd, "x", 1), 1);
    volatile char *memory = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE, fd, 0);
    memory[PAGE - 1] = 1;
    CHECK_EQ(outcome_of(IN_CHILD(memory[PAGE] = 1)), -SIGBUS);
}

TEST(an_area_that_grows_down_does_so_as_far_as_the_stack_limit) {
    char *top = anonymous(64 << 20, MAP_PRIVATE) + (64 << 20) - PAGE;
    CHECK_EQ(munmap(top + PAGE - (64 << 20), 64 << 20), 0);
    CHECK_EQ(setrlimit(RLIMIT_STACK, &(struct rlimit){1 << 20, 1 << 20}), 0);
    volatile char *stack = mmap(top, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0);
    stack[-1] = 1;
    stack[-100 * PAGE] = 2;
    CHECK_EQ(stack[-1] + stack[-50 * PAGE] + stack[-100 * PAGE], 3);
    CHECK_EQ(outcome_of(IN_CHILD(stack[-(2 << 20)] = 1)), -SIGSEGV);
}

static void touch_and_free(long size) {
    char *memory = anonymous(size, MAP_PRIVATE);
    for (long at = 0; at < size; at += PAGE) memory[at] = 1;
    CHECK_EQ(munmap(memory, size), 0);
}

TEST(each_process_has_its_own_peak_of_memory) {
    struct rusage own, children;
    CHECK_EQ(getrusage(RUSAGE_SELF, &own), 0);
    long before = own.ru_maxrss, size = (before << 10) + (24 << 20);
    CHECK_EQ(outcome_of(IN_CHILD(touch_and_free(size))), 0);
    CHECK_EQ(getrusage(RUSAGE_SELF, &own) | getrusage(RUSAGE_CHILDREN, &children), 0);
    CHECK(own.ru_maxrss < before + (8 << 10) && children.ru_maxrss > before + (12 << 10));
    touch_and_free(size);
    CHECK_EQ(getrusage(RUSAGE_SELF, &own), 0);
    CHECK(own.ru_maxrss > before + (12 << 10));
}

TEST(a_mapping_that_needs_no_syncing_is_refused) {
    int fd = open("f", O_RDWR | O_CREAT, 0600);
    CHECK_ERRNO(mmap(NULL, PAGE, RW, MAP_SHARED_VALIDATE | MAP_SYNC, fd, 0), EOPNOTSUPP);
    CHECK(mmap(NULL, PAGE, RW, MAP_SHARED_VALIDATE | MAP_POPULATE, fd, 0) != MAP_FAILED);
    // Unless it is to validate, Linux leaves that to the file system.
    struct statfs system;
    CHECK_EQ(fstatfs(fd, &system), 0);
    if (system.f_type == EXT4_SUPER_MAGIC) CHECK_ERRNO(mmap(NULL, PAGE, RW, MAP_SHARED | MAP_SYNC, fd, 0), EOPNOTSUPP);
}

TEST(a_protection_key_that_was_never_given_cannot_be_freed) {
    CHECK_ERRNO(syscall(SYS_pkey_free, 9), EINVAL);
}

static int is_locked(char *page) { return madvise(page, PAGE, MADV_DONTNEED) != 0; }

TEST(locks_change_up_to_a_gap) {
    char *memory = anonymous(3 * PAGE, MAP_PRIVATE);
    CHECK_EQ(munmap(memory + PAGE, PAGE), 0);
    CHECK_ERRNO(mlock(memory, 3 * PAGE), ENOMEM);
    CHECK(is_locked(memory) && !is_locked(memory + 2 * PAGE) && !mlock(memory + 2 * PAGE, PAGE));
    CHECK_ERRNO(munlock(memory, 3 * PAGE), ENOMEM);
    CHECK_ERRNO(munlock(memory + PAGE, 2 * PAGE), ENOMEM);
    CHECK(!is_locked(memory) && is_locked(memory + 2 * PAGE));
}

TEST(a_lock_fails_on_pages_that_cannot_be_touched) {
    char *closed = mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *too_long = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE, file_of('a', 1), 0);
    CHECK_ERRNO(mlock(closed, PAGE), ENOMEM);
    CHECK_ERRNO(mlock(too_long, 2 * PAGE), ENOMEM);
    CHECK(is_locked(closed) && is_locked(too_long + PAGE) && !mlock2(closed, PAGE, MLOCK_ONFAULT));
}

TEST(none_of_many_locks_is_forgotten) {
    enum { LOCKS = 1030 };
    char *memory = anonymous(2 * LOCKS * PAGE, MAP_PRIVATE);
    for (int i = 0; i < LOCKS; i++) CHECK_EQ(mlock(memory + 2 * i * PAGE, PAGE), 0);
    for (int i = 2 * LOCKS - 20; i < 2 * LOCKS; i++) CHECK_EQ(is_locked(memory + i * PAGE), i % 2 == 0);
    CHECK(is_locked(anonymous(PAGE, MAP_PRIVATE | MAP_LOCKED)));
    CHECK_ERRNO(mlock2(memory, PAGE, 2), EINVAL);
}

TEST(none_of_many_wiped_ranges_is_forgotten) {
    enum { RANGES = 1030 };
    char *memory = anonymous(2 * RANGES * PAGE, MAP_PRIVATE), *last = memory + 2 * (RANGES - 1) * PAGE;
    CHECK_EQ(madvise(memory, 2 * RANGES * PAGE, MADV_DONTFORK), 0);
    for (int i = 0; i < RANGES; i++) CHECK_EQ(madvise(memory + 2 * i * PAGE, PAGE, MADV_WIPEONFORK), 0);
    CHECK_EQ(madvise(memory, 2 * RANGES * PAGE, MADV_DOFORK), 0);
    last[0] = last[PAGE] = 1;
    CHECK_EQ(outcome_of(IN_CHILD(_exit(2 * last[0] + last[PAGE]))), 1);
}

TEST(rights_change_up_to_a_file_that_refuses_them) {
    close(file_of('f', PAGE));
    char *memory = mmap(NULL, 3 * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(mmap(memory + PAGE, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, open("file", O_RDONLY), 0) != MAP_FAILED);
    CHECK_ERRNO(mprotect(memory, 3 * PAGE, RW), EACCES);
    CHECK(store_to(memory) == 0 && store_to(memory + PAGE) == -SIGSEGV && store_to(memory + 2 * PAGE) == -SIGSEGV);
}

TEST(populating_or_locking_copies_a_files_last_page) {
    enum { POPULATE_WRITE = 23 };
    int file = file_of('a', 10), flags[] = {MAP_POPULATE, MAP_LOCKED, 0, 0, 0, MAP_POPULATE | MAP_NONBLOCK};
    char *views[6], *read_only = mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_LOCKED, file, 0);
    for (int i = 0; i < 6; i++) views[i] = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE | flags[i], file, 0);
    CHECK(!mlock(views[2], 1) && !madvise(views[3], PAGE, POPULATE_WRITE) && !mlock2(views[4], 1, MLOCK_ONFAULT));
    CHECK_EQ(write(file, memset(malloc(PAGE), 'b', PAGE), PAGE), PAGE);
    for (int i = 0; i < 6; i++) CHECK(views[i][9] == 'a' && views[i][10] == (i < 4 ? 0 : 'b') && views[i][PAGE] == 'b');
    CHECK_EQ(read_only[10], 'b');
}

TEST(locking_everything_copies_a_files_last_page) {
    int file = file_of('a', 10);
    char *before = mmap(NULL, PAGE, RW, MAP_PRIVATE, file, 0);
    CHECK_EQ(mlockall(MCL_CURRENT | MCL_FUTURE), 0);
    char *after = mmap(NULL, PAGE, RW, MAP_PRIVATE, file, 0);
    CHECK_EQ(mlockall(MCL_FUTURE | MCL_ONFAULT), 0);
    char *on_fault = mmap(NULL, PAGE, RW, MAP_PRIVATE, file, 0);
    char *populated = mmap(NULL, PAGE, RW, MAP_PRIVATE | MAP_POPULATE, file, 0);
    char *locked = mmap(NULL, PAGE, RW, MAP_PRIVATE | MAP_LOCKED, file, 0);
    CHECK(write(file, "b", 1) == 1 && before[10] == 0 && after[10] == 0 && on_fault[10] == 'b');
    CHECK(populated[10] == 'b' && locked[10] == 'b');
}

TEST(a_lock_copies_all_that_was_appended) {
    const long len = 5 << 20;
    char *memory = mmap(NULL, len, RW, MAP_PRIVATE, file_of('a', 1), 0);
    int file = file_of('b', len - 1);
    CHECK(!mlock(memory, len) && write(file, "c", 1) == 1 && pwrite(file, "c", 1, PAGE) == 1);
    CHECK(memory[PAGE] == 'b' && memory[len - 2] == 'b' && memory[len - 1] == 0);
}

TEST(a_locked_last_page_is_copied_once_it_is_writable_or_mapped) {
    int file = file_of('a', PAGE + 10);
    char *read_only = mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE | MAP_LOCKED, file, 0);
    char *grown = mremap(mmap(NULL, PAGE, RW, MAP_PRIVATE | MAP_LOCKED, file, 0), PAGE, 2 * PAGE, MREMAP_MAYMOVE);
    char *unlocked = mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE | MAP_LOCKED, file, 0);
    CHECK(!mprotect(read_only, 2 * PAGE, RW) && !munlock(unlocked, 2 * PAGE) && !mprotect(unlocked, 2 * PAGE, RW));
    CHECK(write(file, "b", 1) == 1 && read_only[PAGE + 10] == 0 && grown[PAGE + 10] == 0 && unlocked[PAGE + 10] == 'b');
}

TEST(a_page_that_was_given_its_own_bytes_stays_through_a_cut_and_an_append_within_it) {
    enum { SAME_BYTE, OTHER_BYTE, BY_A_CALL, POPULATED, LOCKED, VIEWS };
    int file = file_of('a', 3 * PAGE), flags[VIEWS] = {[POPULATED] = MAP_POPULATE, [LOCKED] = MAP_LOCKED};
    volatile char *views[VIEWS];
    for (int i = 0; i < VIEWS; i++) views[i] = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE | flags[i], file, PAGE);
    views[SAME_BYTE][5] = 'a', views[OTHER_BYTE][0] = 'w';
    CHECK_EQ(pread(file, (char *)views[BY_A_CALL] + 5, 2, 0), 2);
    CHECK(!ftruncate(file, PAGE + 5) && pwrite(file, "b", 1, PAGE + 5) == 1);
    for (int i = 0; i < VIEWS; i++) CHECK(views[i][5] == 'a' && views[i][6] == 'a');
    CHECK_EQ(views[OTHER_BYTE][0], 'w');
}

/* Once a page has been stored to, only the program changes it, until it is discarded or lies wholly past the end. */
TEST(no_store_to_a_private_mapping_is_lost_whatever_happens_to_its_file) {
    enum { PAGES = 6, LENGTH = PAGES * PAGE, STEPS = 400 };
    static char stored[PAGES][PAGE], is_stored[PAGES];
    int file = file_of('a', LENGTH / 2 + 10), ends[2];
    char *view = mmap(NULL, LENGTH, RW, MAP_PRIVATE, file, 0);
    long size = LENGTH / 2 + 10;
    CHECK(view != MAP_FAILED && !pipe(ends));
    srand(1);
    for (int step = 0; step < STEPS; step++) {
        long at = rand() % LENGTH, page = at / PAGE, choice = rand() % 12;
        char *start = view + page * PAGE, byte = 'b' + rand() % 20;
        if (choice < 4 && page * PAGE < size) {
            if (rand() % 4) byte = view[at];
            if (choice < 2) *(volatile char *)(view + at) = byte;
            else CHECK(write(ends[1], &byte, 1) == 1 && read(ends[0], view + at, 1) == 1);
            if (!is_stored[page]) memcpy(stored[page], start, PAGE);
            stored[page][at % PAGE] = byte, is_stored[page] = 1;
        } else if (choice == 4) {
            CHECK_EQ(ftruncate(file, size = at), 0);
            for (long gone = (size + PAGE - 1) / PAGE; gone < PAGES; gone++) is_stored[gone] = 0;
        } else if (choice == 5 || choice == 6) {
            CHECK_EQ(pwrite(file, &byte, 1, at), 1);
            size = at < size ? size : at + 1;
        } else if (choice == 7) {
            CHECK_EQ(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, PAGE + 10), 0);
        } else if (choice == 8) {
            CHECK(!mprotect(start, PAGE, PROT_READ) && !mprotect(start, PAGE, RW));
        } else if (choice == 9) {
            CHECK_EQ(madvise(start, PAGE, MADV_DONTNEED), 0);
            is_stored[page] = 0;
        } else if (choice == 10) {
            view = mremap(view, LENGTH, LENGTH + PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, anonymous(LENGTH + PAGE, MAP_PRIVATE));
            CHECK(view != MAP_FAILED && !munmap(view + LENGTH, PAGE));
        } else if (choice == 11 && is_stored[page]) {
            CHECK_EQ(outcome_of(IN_CHILD(CHECK(!memcmp(start, stored[page], PAGE)); *start = ~*start)), 0);
        }
        for (page = 0; page < PAGES; page++) CHECK(!is_stored[page] || !memcmp(view + page * PAGE, stored[page], PAGE));
    }
}

TEST(a_last_page_that_was_stored_to_stays_through_a_cut) {
    int file = file_of('a', 10);
    volatile char *memory = mmap(NULL, PAGE, RW, MAP_PRIVATE, file, 0);
    memory[0] = 'a';
    CHECK(!ftruncate(file, 5) && pwrite(file, "b", 1, 5) == 1 && memory[5] == 'a');
}

TEST(a_transfer_stops_where_a_mapped_file_ends) {
    int file = file_of('a', 3 * PAGE), mapped = open("short", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(write(mapped, "x", 1), 1);
    for (int kind = MAP_PRIVATE; kind >= MAP_SHARED; kind--) {
        char *memory = mmap(NULL, 3 * PAGE, RW, kind, mapped, 0);
        CHECK_EQ(pread(file, memory + 100, 2 * PAGE, 0), PAGE - 100);
        CHECK(memory[0] == 'x' && memory[PAGE - 1] == 'a');
        CHECK_EQ(pread(file, memory + 10, 10, 0), 10);
        CHECK_EQ(pwrite(file, memory + 100, 2 * PAGE, 0), PAGE - 100);
        CHECK_ERRNO(pread(file, memory + PAGE, 1, 0), EFAULT);
    }
}

TEST(a_transfer_stops_at_a_gap) {
    char *memory = anonymous(3 * PAGE, MAP_PRIVATE);
    int file = file_of('a', 3 * PAGE);
    struct iovec pieces[] = {{memory, 10}, {memory + PAGE - 10, 20}, {memory + 2 * PAGE, 10}};
    CHECK_EQ(munmap(memory + PAGE, PAGE), 0);
    CHECK_EQ(preadv(file, pieces, 3, 0), 20);
    CHECK_EQ(write(file, memory, 3 * PAGE), PAGE);
    CHECK_EQ(lseek(file, 0, SEEK_CUR), 4 * PAGE);
    CHECK_EQ(read(open("/dev/zero", O_RDONLY), memory, 3 * PAGE), PAGE);
}
