// Paths, directories, links and renames.
#include "files.h"

#include <linux/openat2.h>
#include <stdio.h>

TEST(a_name_with_a_slash_is_neither_created_nor_a_files_own) {
    make_file("file", "");
    CHECK_ERRNO(open("file/", O_CREAT, 0600), EISDIR);
    CHECK_ERRNO(renameat2(AT_FDCWD, "file", AT_FDCWD, "file/", RENAME_EXCHANGE), ENOTDIR);
}

TEST(open_says_what_is_wrong_with_a_path) {
    char long_name[300] = {[0 ... 298] = 'x'};
    make_file("f", "");
    CHECK_ERRNO(open("missing", O_RDONLY), ENOENT);
    CHECK_ERRNO(open("", O_RDONLY), ENOENT);
    CHECK_ERRNO(open("missing/f", O_CREAT | O_RDWR, 0644), ENOENT);
    CHECK_ERRNO(open("f/g", O_RDONLY), ENOTDIR);
    CHECK_ERRNO(open("f/", O_RDONLY), ENOTDIR);
    CHECK_ERRNO(open("f/.", O_RDONLY), ENOTDIR);
    CHECK_ERRNO(open("f", O_DIRECTORY), ENOTDIR);
    CHECK_ERRNO(open("f", O_CREAT | O_EXCL, 0644), EEXIST);
    CHECK_ERRNO(open("new/", O_CREAT | O_RDWR, 0644), EISDIR);
    CHECK_ERRNO(open(".", O_WRONLY), EISDIR);
    CHECK_ERRNO(open(long_name, O_RDONLY), ENAMETOOLONG);
    CHECK_ERRNO(open(bad_pointer, O_RDONLY), EFAULT);
    CHECK_ERRNO(openat(999, "f", O_RDONLY), EBADF);
    CHECK_ERRNO(openat(open("f", O_RDONLY), "f", O_RDONLY), ENOTDIR);
    CHECK(openat(999, "/", O_RDONLY) >= 0);
}

TEST(symbolic_links_are_followed_unless_told_otherwise) {
    CHECK_EQ(mkdir("d", 0755), 0);
    CHECK_EQ(symlink("../target", "d/link"), 0);
    CHECK_ERRNO(open("d/link", O_RDONLY), ENOENT);
    CHECK_ERRNO(open("d/link", O_CREAT | O_EXCL, 0644), EEXIST);
    CHECK_EQ(write(open("d/link", O_CREAT | O_WRONLY, 0644), "made", 4), 4);
    CHECK_TEXT(text_of("target"), "made");
    CHECK_TEXT(target_of("d/link"), "../target");
    CHECK_EQ(stat_of("d/link").st_size, 9);
    CHECK_ERRNO(open("d/link", O_NOFOLLOW), ELOOP);
    CHECK(S_ISLNK(stat_of_fd(open("d/link", O_NOFOLLOW | O_PATH)).st_mode));
    CHECK_ERRNO(readlink("target", (char[8]){0}, 8), EINVAL);
    CHECK_EQ(readlink("d/link", (char[8]){0}, 3), 3);
    CHECK_EQ(symlink("d", "to-d"), 0);
    CHECK(S_ISDIR(stat_of("to-d/").st_mode));
    CHECK_ERRNO(rmdir("to-d"), ENOTDIR);
    CHECK_EQ(symlink("loop", "loop"), 0);
    CHECK_ERRNO(open("loop", O_RDONLY), ELOOP);
    CHECK_ERRNO(symlink("", "empty"), ENOENT);
}

TEST(hard_links_name_one_file) {
    make_file("a", "one");
    CHECK_EQ(link("a", "b"), 0);
    CHECK_EQ(stat_of("b").st_ino, stat_of("a").st_ino);
    CHECK_EQ(stat_of("b").st_nlink, 2);
    CHECK_ERRNO(link("a", "b"), EEXIST);
    CHECK_ERRNO(link(".", "c"), EPERM);
    CHECK_EQ(rename("a", "b"), 0);
    CHECK_EQ(unlink("a"), 0);
    CHECK_EQ(stat_of("b").st_nlink, 1);
    CHECK_TEXT(text_of("b"), "one");
}

TEST(a_temporary_file_has_no_name_until_linked) {
    char path[32];
    int fd = open(".", O_TMPFILE | O_RDWR, 0600);
    CHECK_EQ(write(fd, "late", 4), 4);
    CHECK_EQ(count_entries("."), 2);
    sprintf(path, "/proc/self/fd/%d", fd);
    CHECK_EQ(linkat(AT_FDCWD, path, AT_FDCWD, "named", AT_SYMLINK_FOLLOW), 0);
    close(fd);
    CHECK_TEXT(text_of("named"), "late");
    CHECK_ERRNO(open(".", O_TMPFILE | O_RDONLY, 0600), EINVAL);
}

TEST(directories_are_removed_only_when_empty) {
    CHECK_EQ(mkdir("d/", 0755), 0);
    CHECK_ERRNO(mkdir("d", 0755), EEXIST);
    CHECK_ERRNO(mkdir("/", 0755), EEXIST);
    CHECK_EQ(mkdir("d/e", 0755), 0);
    CHECK_EQ(stat_of("d").st_nlink, 3);
    CHECK_ERRNO(rmdir("d"), ENOTEMPTY);
    CHECK_ERRNO(rmdir("d/e/."), EINVAL);
    CHECK_ERRNO(rmdir("d/e/.."), ENOTEMPTY);
    CHECK_ERRNO(unlink("d/e"), EISDIR);
    CHECK_EQ(unlinkat(open("d", O_PATH), "e", AT_REMOVEDIR), 0);
    CHECK_EQ(stat_of("d").st_nlink, 2);
    make_file("f", "");
    CHECK_ERRNO(unlink("f/"), ENOTDIR);
}

TEST(rename_replaces_only_like_with_like) {
    make_file("a", "new");
    int replaced = make_file("b", "old");
    CHECK_EQ(mkdir("d", 0755) | mkdir("d/sub", 0755) | mkdir("e", 0755), 0);
    CHECK_ERRNO(rename("a", "d"), EISDIR);
    CHECK_ERRNO(rename("d", "a"), ENOTDIR);
    CHECK_ERRNO(rename("e", "d"), ENOTEMPTY);
    CHECK_ERRNO(rename("d", "d/sub/deeper"), EINVAL);
    CHECK_ERRNO(rename("missing", "a"), ENOENT);
    CHECK_ERRNO(renameat2(AT_FDCWD, "a", AT_FDCWD, "b", RENAME_NOREPLACE), EEXIST);
    CHECK_EQ(rename("a", "b"), 0);
    CHECK_TEXT(text_of("b"), "new");
    CHECK_EQ(stat_of_fd(replaced).st_nlink, 0);
    CHECK_EQ(rename("d/sub", "e"), 0);
    CHECK_EQ(stat_of("e/..").st_ino, stat_of(".").st_ino);
    CHECK_EQ(stat_of("d").st_nlink, 2);
    CHECK_EQ(renameat2(AT_FDCWD, "b", AT_FDCWD, "d", RENAME_EXCHANGE), 0);
    CHECK_TEXT(text_of("d"), "new");
    CHECK(S_ISDIR(stat_of("b").st_mode));
}

TEST(the_working_directory_follows_a_rename_and_outlives_removal) {
    char path[4096];
    int top = open(".", O_RDONLY);
    CHECK_EQ(mkdir("before", 0755) | chdir("before"), 0);
    CHECK_EQ(rename("../before", "../after"), 0);
    CHECK_TEXT(strrchr(getcwd(path, sizeof path), '/'), "/after");
    CHECK_ERRNO(syscall(SYS_getcwd, path, 3), ERANGE);
    CHECK_EQ(rmdir("../after"), 0);
    CHECK_ERRNO(syscall(SYS_getcwd, path, sizeof path), ENOENT);
    CHECK_ERRNO(open("f", O_CREAT | O_RDWR, 0644), ENOENT);
    CHECK_EQ(fchdir(top), 0);
    CHECK_ERRNO(fchdir(make_file("f", "")), ENOTDIR);
}

TEST(a_listing_shows_each_name_once_while_names_are_removed) {
    char name[16], entries[128] __attribute__((aligned(8)));
    int fd = open(".", O_RDONLY), removed = 0;
    for (int i = 0; i < 20; i++) {
        sprintf(name, "file%d", i);
        CHECK_EQ(mknod(name, S_IFREG | 0644, 0), 0);
    }
    CHECK_ERRNO(getdents64(fd, entries, 8), EINVAL);
    for (long length; (length = getdents64(fd, entries, sizeof entries)) > 0;) {
        for (struct dirent *entry = (void *)entries; (char *)entry < entries + length; entry = (void *)entry + entry->d_reclen) {
            if (entry->d_type == DT_DIR) continue;
            CHECK_EQ(entry->d_ino, stat_of(entry->d_name).st_ino);
            CHECK_EQ(unlink(entry->d_name), 0);
            removed++;
        }
    }
    CHECK_EQ(removed, 20);
    CHECK_EQ(lseek(fd, 0, SEEK_SET), 0);
    CHECK_EQ(syscall(SYS_getdents, fd, entries, sizeof entries), BY_WORD_SIZE(48, 32));
}

TEST(nothing_leads_above_the_root) {
    CHECK_EQ(stat_of("/../..").st_ino, stat_of("/").st_ino);
    if (geteuid() != 0) return;
    char path[16];
    make_file("inside", "jailed");
    CHECK_EQ(symlink("/../../inside", "link"), 0);
    CHECK_EQ(chroot("."), 0);
    CHECK_TEXT(text_of("../link"), "jailed");
    CHECK_TEXT(getcwd(path, sizeof path), "/");
    CHECK_ERRNO(access("/usr", F_OK), ENOENT);
}

static long open_restricted(const char *path, int resolve) {
    return syscall(SYS_openat2, AT_FDCWD, path, &(struct open_how){.resolve = resolve}, sizeof(struct open_how));
}

TEST(openat2_restricts_the_walk) {
    make_file("f", "");
    CHECK_EQ(symlink("/f", "link"), 0);
    CHECK(open_restricted("f", RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS) >= 0);
    CHECK_ERRNO(open_restricted("..", RESOLVE_BENEATH), EXDEV);
    CHECK_ERRNO(open_restricted("link", RESOLVE_BENEATH), EXDEV);
    CHECK_ERRNO(open_restricted("link", RESOLVE_NO_SYMLINKS), ELOOP);
    CHECK(open_restricted("../link", RESOLVE_IN_ROOT) >= 0);
    CHECK_ERRNO(open_restricted("f", 1 << 20), EINVAL);
}
