// Reading, writing, seeking, resizing and mapping regular files.
#include "files.h"

#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <sys/vfs.h>

static char bytes[3 * 4096];

TEST(duplicates_share_a_position_and_other_opens_do_not) {
    int fd = make_file("f", "abcdef"), copy = dup(fd), other = open("f", O_RDONLY);
    CHECK_EQ(read(fd, bytes, 2), 2);
    CHECK_EQ(read(copy, bytes + 2, 2), 2);
    CHECK_EQ(read(other, bytes + 4, 2), 2);
    CHECK_TEXT(bytes, "abcdab");
    CHECK_EQ(pread(fd, bytes, 100, 5), 1);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 4);
    CHECK_EQ(lseek(fd, -1, SEEK_END), 5);
    CHECK_ERRNO(lseek(fd, -7, SEEK_END), EINVAL);
    CHECK_ERRNO(lseek(fd, 0, 99), EINVAL);
    int unread;
    CHECK_EQ(ioctl(fd, FIONREAD, &unread), 0);
    CHECK_EQ(unread, 1);
}

TEST(bad_arguments_are_refused) {
    int fd = make_file("f", "abc");
    CHECK_ERRNO(read(fd, bad_pointer, 1), EFAULT);
    CHECK_ERRNO(write(fd, bad_pointer, 1), EFAULT);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 0);
    CHECK_ERRNO(pread(fd, bytes, 1, -1), EINVAL);
    CHECK_ERRNO(pwrite(fd, bytes, 1, -1), EINVAL);
    CHECK_ERRNO(read(open("f", O_WRONLY), bytes, 1), EBADF);
    CHECK_ERRNO(write(open("f", O_RDONLY), bytes, 1), EBADF);
    CHECK_ERRNO(read(open("f", O_PATH), bytes, 1), EBADF);
    CHECK_ERRNO(read(open(".", O_RDONLY), bytes, 1), EISDIR);
    CHECK_ERRNO(ftruncate(open("f", O_RDONLY), 0), EINVAL);
    CHECK_ERRNO(ftruncate(fd, -1), EINVAL);
    CHECK_ERRNO(truncate(".", 0), EISDIR);
    CHECK_ERRNO(fallocate(fd, 0, 0, 0), EINVAL);
    CHECK_TEXT(text_of("f"), "abc");
}

TEST(appends_go_to_the_end) {
    int fd = make_file("f", "a"), appender = open("f", O_WRONLY | O_APPEND);
    CHECK_EQ(pwrite(fd, "b", 1, 1), 1);
    CHECK_EQ(write(appender, "c", 1), 1);
    CHECK_EQ(pwrite(appender, "d", 1, 0), 1);
    CHECK_EQ(lseek(appender, 0, SEEK_CUR), 3);
    CHECK_EQ(pwritev2(fd, &(struct iovec){"e", 1}, 1, 0, RWF_APPEND), 1);
    CHECK_TEXT(text_of("f"), "abcde");
}

TEST(vectors_are_gathered_and_scattered) {
    int fd = make_file("f", "");
    CHECK_EQ(pwritev(fd, (struct iovec[]){{"ab", 2}, {"", 0}, {"cde", 3}}, 3, 1), 5);
    CHECK_EQ(preadv(fd, (struct iovec[]){{bytes + 3, 2}, {bytes, 3}}, 2, 1), 5);
    CHECK_TEXT(bytes, "cdeab");
    CHECK_EQ(preadv2(fd, &(struct iovec){bytes, 2}, 1, -1, 0), 2);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 2);
}

TEST(what_was_cut_off_comes_back_as_zeros) {
    int fd = make_file("f", "");
    memset(bytes, 'x', sizeof bytes);
    CHECK_EQ(write(fd, bytes, sizeof bytes), sizeof bytes);
    CHECK_EQ(truncate("f", 10), 0);
    CHECK_EQ(ftruncate(fd, sizeof bytes), 0);
    CHECK_EQ(pread(fd, bytes, sizeof bytes, 0), sizeof bytes);
    for (size_t i = 0; i < sizeof bytes; i++) CHECK(bytes[i] == (i < 10 ? 'x' : 0));
    CHECK(open("f", O_WRONLY | O_TRUNC) >= 0);
    CHECK_EQ(stat_of("f").st_size, 0);
}

TEST(holes_take_no_space) {
    int fd = make_file("f", "head");
    off_t far = 1LL << 36;
    CHECK_EQ(pwrite(fd, "tail", 4, far), 4);
    CHECK_EQ(stat_of("f").st_size, far + 4);
    CHECK(stat_of("f").st_blocks < 1000);
    CHECK_EQ(pread(fd, bytes, 8, far - 4), 8);
    CHECK(!memcmp(bytes, "\0\0\0\0tail", 8));
    CHECK_EQ(lseek(fd, 0, SEEK_DATA), 0);
    CHECK_EQ(lseek(fd, far, SEEK_HOLE), far + 4);
    CHECK_ERRNO(lseek(fd, far + 4, SEEK_DATA), ENXIO);
}

TEST(seeking_finds_holes_and_data) {
    const off_t block = 1 << 21;
    int fd = open("file", O_RDWR | O_CREAT, 0600);
    static char ones[1 << 21];
    memset(ones, 1, sizeof ones);
    for (int at = 1; at < 4; at++) CHECK_EQ(pwrite(fd, ones, block, at * block), block);
    CHECK_EQ(ftruncate(fd, 6 * block), 0);
    CHECK_EQ(lseek(fd, 7, SEEK_HOLE), 7);
    CHECK_EQ(lseek(fd, 7, SEEK_DATA), block);
    CHECK_EQ(lseek(fd, block + 7, SEEK_HOLE), 4 * block);
    CHECK_ERRNO(lseek(fd, 4 * block, SEEK_DATA), ENXIO);
    CHECK_EQ(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2 * block, block), 0);
    CHECK_EQ(lseek(fd, block, SEEK_HOLE), 2 * block);
    CHECK_EQ(lseek(fd, 2 * block, SEEK_DATA), 3 * block);
}

TEST(removing_mapped_pages_zeroes_just_those) {
    const off_t block = 1 << 21;
    int fd = open("file", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(ftruncate(fd, 3 * block), 0);
    for (int is_file = 0; is_file < 2; is_file++) {
        int flags = MAP_SHARED | (is_file ? 0 : MAP_ANONYMOUS);
        char *map = mmap(NULL, 3 * block, PROT_READ | PROT_WRITE, flags, is_file ? fd : -1, 0);
        CHECK(map != MAP_FAILED);
        memset(map, 1, 3 * block);
        CHECK_EQ(madvise(map + block, block, MADV_REMOVE), 0);
        CHECK(map[block - 1] && !map[block] && !map[2 * block - 1] && map[2 * block]);
    }
}

TEST(fallocate_grows_a_file_and_punches_holes) {
    int fd = make_file("f", "abcdef");
    CHECK_EQ(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, 8192), 0);
    CHECK_EQ(stat_of("f").st_size, 6);
    CHECK_EQ(fallocate(fd, 0, 4096, 4096), 0);
    CHECK_EQ(stat_of("f").st_size, 8192);
    CHECK_EQ(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2, 2), 0);
    CHECK_ERRNO(fallocate(fd, FALLOC_FL_PUNCH_HOLE, 2, 2), EOPNOTSUPP);
    CHECK(!memcmp(text_of("f"), "ab\0\0ef", 6));
}

TEST(the_size_limit_shortens_a_write_and_then_refuses) {
    int fd = make_file("f", "");
    signal(SIGXFSZ, SIG_IGN);
    CHECK_EQ(setrlimit(RLIMIT_FSIZE, &(struct rlimit){1000, 1000}), 0);
    CHECK_EQ(write(fd, bytes, 1500), 1000);
    CHECK_ERRNO(write(fd, bytes, 1), EFBIG);
    CHECK_ERRNO(ftruncate(fd, 1001), EFBIG);
}

TEST(an_unlinked_file_lives_while_open_or_mapped) {
    int fd = make_file("f", "kept");
    CHECK_EQ(unlink("f"), 0);
    CHECK_EQ(stat_of_fd(fd).st_nlink, 0);
    CHECK_EQ(pwrite(fd, "!", 1, 4), 1);
    char *mapped = mmap(NULL, 4096, PROT_READ, MAP_SHARED, fd, 0);
    close(fd);
    make_file("g", "other");
    CHECK_TEXT(mapped, "kept!");
}

TEST(shared_mappings_and_descriptors_see_the_same_bytes) {
    int fd = make_file("f", "abc");
    char *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    char *private = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    private[0] = 'P';
    shared[1] = 'S';
    CHECK_EQ(pwrite(fd, "W", 1, 2), 1);
    CHECK_EQ(msync(shared, 4096, MS_SYNC), 0);
    CHECK_TEXT(shared, "aSW");
    CHECK_TEXT(private, "Pbc");
    CHECK_TEXT(text_of("f"), "aSW");
    CHECK_ERRNO((long)mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, open("f", O_RDONLY), 0), EACCES);
    CHECK_ERRNO((long)mmap(NULL, 4096, PROT_READ, MAP_SHARED, open(".", O_RDONLY), 0), ENODEV);
}

TEST(files_are_copied_without_a_buffer) {
    int from = make_file("from", "abcdef"), to = make_file("to", "");
    off_t offset = 4;
    CHECK_EQ(sendfile(to, from, &offset, 100), 2);
    CHECK_EQ(offset, 6);
    CHECK_EQ(sendfile(to, from, NULL, 2), 2);
    CHECK_EQ(copy_file_range(from, NULL, to, NULL, 2, 0), 2);
    CHECK_EQ(copy_file_range(from, &(off_t){0}, to, &offset, 1, 0), 1);
    CHECK_EQ(offset, 7);
    CHECK_TEXT(text_of("to"), "efabcda");
    CHECK_ERRNO(copy_file_range(from, &(off_t){0}, from, &(off_t){1}, 3, 0), EINVAL);
}

TEST(sendfile_feeds_a_pipe_as_it_empties) {
    int fd = make_file("f", ""), ends[2];
    long size = 200000, total = 0, count;
    CHECK_EQ(ftruncate(fd, size), 0);
    CHECK_EQ(pipe(ends), 0);
    pid_t sender = IN_CHILD(while (total < size) CHECK((total += sendfile(ends[1], fd, NULL, size)) > 0));
    close(ends[1]);
    while ((count = read(ends[0], bytes, sizeof bytes)) > 0) total += count;
    CHECK_EQ(total, size);
    await_child(sender);
}

TEST(only_files_can_be_synced) {
    int fd = make_file("f", "abc"), ends[2];
    CHECK_EQ(fsync(fd), 0);
    CHECK_EQ(fdatasync(open(".", O_RDONLY)), 0);
    CHECK_EQ(sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WRITE), 0);
    CHECK_EQ(posix_fadvise(fd, 0, 0, POSIX_FADV_SEQUENTIAL), 0);
    CHECK_EQ(posix_fadvise(fd, 0, 0, 99), EINVAL);
    CHECK_EQ(pipe(ends), 0);
    CHECK_ERRNO(fsync(ends[0]), EINVAL);
    CHECK_EQ(posix_fadvise(ends[0], 0, 0, POSIX_FADV_NORMAL), ESPIPE);
    struct statfs space;
    CHECK_EQ(fstatfs(fd, &space), 0);
    CHECK(space.f_bavail > 0 && space.f_namelen == 255);
}

TEST(seals_fix_a_memory_file) {
    CHECK_ERRNO(fcntl(memfd_create("plain", 0), F_ADD_SEALS, F_SEAL_GROW), EPERM);
    int fd = memfd_create("sealed", MFD_ALLOW_SEALING);
    CHECK_EQ(write(fd, "abcd", 4), 4);
    CHECK_EQ(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK), 0);
    CHECK_ERRNO(write(fd, "e", 1), EPERM);
    CHECK_ERRNO(ftruncate(fd, 1), EPERM);
    CHECK_EQ(pwrite(fd, "A", 1, 0), 1);
    CHECK_EQ(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SEAL), 0);
    CHECK_ERRNO(pwrite(fd, "B", 1, 0), EPERM);
    CHECK_ERRNO((long)mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, fd, 0), EPERM);
    CHECK_EQ(fcntl(fd, F_GET_SEALS), F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_WRITE | F_SEAL_SEAL);
}

TEST(a_long_transfer_is_whole) {
    long size = 9 << 20;
    char *out = malloc(size), *in = malloc(size + 1);
    int fd = make_file("f", ""), copy = make_file("copy", "");
    CHECK_EQ(read(open("/dev/urandom", O_RDONLY), out, size), size);
    CHECK_EQ(write(fd, out, size), size);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), size);
    CHECK_EQ(sendfile(copy, fd, &(off_t){0}, size), size);
    CHECK_EQ(pread(copy, in, size + 1, 0), size);
    CHECK(!memcmp(in, out, size));
}

TEST(a_mapping_faults_past_the_end_of_a_file_that_shrank) {
    int fd = make_file("f", "");
    CHECK_EQ(ftruncate(fd, 8192), 0);
    volatile char *mapped = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    CHECK_EQ(outcome_of(IN_CHILD(mapped[4096] = 1; CHECK_EQ(ftruncate(fd, 4096), 0); mapped[4096] = 2)), -SIGBUS);
    CHECK_EQ(ftruncate(fd, 8192), 0);
    CHECK_EQ(mapped[4096], 0);
}

TEST(stores_among_many_holes_that_have_been_read_are_kept_and_take_room) {
    enum { PAGES = 64, SIZE = 4096 };
    int file = open("comb", O_CREAT | O_RDWR, 0600);
    CHECK_EQ(ftruncate(file, PAGES * SIZE), 0);
    for (int page = 0; page < PAGES; page += 4) CHECK_EQ(pwrite(file, "d", 1, page * SIZE), 1);
    volatile char(*pages)[SIZE] = mmap(NULL, PAGES * SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int page = 0; page < PAGES; page++) CHECK_EQ(pages[page][0], page % 4 ? 0 : 'd');
    for (int page = 0; page < PAGES; page += 6) pages[page][1] = 's';
    CHECK_EQ(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 6 * SIZE, SIZE), 0);
    CHECK_EQ(pages[6][1], 0);
    pages[6][1] = 's';
    for (int page = 0; page < PAGES; page++) {
        char bytes[2];
        CHECK_EQ(pread(file, bytes, 2, page * SIZE), 2);
        CHECK(bytes[0] == (page % 4 ? 0 : 'd') && bytes[1] == (page % 6 ? 0 : 's') && bytes[1] == pages[page][1]);
        if (bytes[1]) CHECK_EQ(lseek(file, page * SIZE, SEEK_DATA), page * SIZE);
    }
}
