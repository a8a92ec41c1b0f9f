// Modes, owners, times and extended attributes.
#include "files.h"

#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <time.h>
#include <utime.h>

TEST(new_files_lose_the_bits_in_the_umask) {
    umask(027);
    CHECK_EQ(stat_of_fd(creat("f", 0666)).st_mode, S_IFREG | 0640);
    CHECK_EQ(mkdir("d", 0777) | mkfifo("p", 0666), 0);
    CHECK_EQ(stat_of("d").st_mode, S_IFDIR | 0750);
    CHECK_EQ(stat_of("p").st_mode, S_IFIFO | 0640);
    CHECK_EQ(chmod("f", 04755), 0);
    CHECK_EQ(stat_of("f").st_mode, S_IFREG | 04755);
    CHECK_EQ(umask(0), 027);
}

TEST(permissions_bind_an_ordinary_user) {
    become_nobody();
    int fd = open("f", O_CREAT | O_RDWR, 0400);
    CHECK_EQ(write(fd, "a", 1), 1);
    CHECK_EQ(stat_of("f").st_uid, geteuid());
    CHECK_ERRNO(open("f", O_WRONLY), EACCES);
    CHECK_ERRNO(open("f", O_RDONLY | O_TRUNC), EACCES);
    CHECK_ERRNO(access("f", R_OK | W_OK), EACCES);
    CHECK_EQ(access("f", R_OK), 0);
    CHECK_ERRNO(access("f", 8), EINVAL);
    CHECK_ERRNO(chown("f", 0, -1), EPERM);
    CHECK_ERRNO(chmod("/usr", 0777), EPERM);
    CHECK_ERRNO(utime("/usr", NULL), EACCES);
    CHECK_ERRNO(chroot("."), EPERM);
    CHECK_EQ(mkdir("d", 0700) | rename("f", "d/f") | chmod("d", 0500), 0);
    CHECK_ERRNO(unlink("d/f"), EACCES);
    CHECK_ERRNO(mkdir("d/e", 0700), EACCES);
    CHECK_EQ(chmod("d", 0600), 0);
    CHECK_ERRNO(access("d/f", F_OK), EACCES);
    CHECK_ERRNO(chdir("d"), EACCES);
    CHECK_EQ(chmod("d", 0700), 0);
}

TEST(root_gives_files_away_and_a_sticky_directory_guards_them) {
    if (geteuid() != 0) return;
    CHECK_EQ(mkdir("d", 0) | chown("d", 0, 77) | chmod("d", 03777) | mkdir("d/sub", 0755), 0);
    CHECK_EQ(stat_of("d/sub").st_mode & S_ISGID, S_ISGID);
    int fd = make_file("d/f", "");
    CHECK_EQ(stat_of("d/f").st_gid, 77);
    CHECK_ERRNO(access("d/f", X_OK), EACCES);
    CHECK_EQ(fchmod(fd, 04755) | fchown(fd, 55, -1), 0);
    CHECK_EQ(stat_of("d/f").st_uid, 55);
    CHECK_EQ(stat_of("d/f").st_mode, S_IFREG | 0755);
    become_nobody();
    CHECK_ERRNO(unlink("d/f"), EPERM);
    CHECK_ERRNO(rename("d/f", "d/g"), EPERM);
}

TEST(times_are_set_by_hand_and_by_writing) {
    int fd = make_file("f", "");
    CHECK_EQ(futimens(fd, (struct timespec[]){{100, 1}, {-200, 2}}), 0);
    CHECK_EQ(utimensat(AT_FDCWD, "f", (struct timespec[]){{300, 3}, {0, UTIME_OMIT}}, 0), 0);
    struct stat status = stat_of("f");
    CHECK(status.st_atim.tv_sec == 300 && status.st_atim.tv_nsec == 3);
    CHECK(status.st_mtim.tv_sec == -200 && status.st_mtim.tv_nsec == 2);
    CHECK_ERRNO(futimens(fd, (struct timespec[]){{0, 1000000000}, {0, 0}}), EINVAL);
    CHECK_EQ(syscall(SYS_utimes, "f", (struct timeval[]){{1, 2}, {3, 4}}), 0);
    CHECK_EQ(stat_of("f").st_mtim.tv_nsec, 4000);
    CHECK_EQ(syscall(SYS_utime, ".", &(struct utimbuf){5, 6}), 0);
    CHECK_EQ(stat_of(".").st_mtime, 6);
    time_t before = time(NULL);
    CHECK_EQ(write(fd, "a", 1), 1);
    CHECK_EQ(link("f", "g"), 0);
    CHECK(stat_of("f").st_mtime >= before - 1 && stat_of(".").st_mtime >= before - 1);
}

TEST(statx_agrees_with_stat) {
    int fd = make_file("f", "abc");
    struct statx status;
    CHECK_EQ(statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status), 0);
    CHECK_EQ(status.stx_mask & STATX_BASIC_STATS, STATX_BASIC_STATS);
    CHECK_EQ(status.stx_size, 3);
    CHECK_EQ(status.stx_ino, stat_of("f").st_ino);
    CHECK_EQ(status.stx_mtime.tv_nsec, stat_of("f").st_mtim.tv_nsec);
    CHECK_ERRNO(statx(fd, "", 0, STATX_BASIC_STATS, &status), ENOENT);
    CHECK_ERRNO(statx(AT_FDCWD, "f", 1, STATX_BASIC_STATS, &status), EINVAL);
    CHECK_ERRNO(syscall(SYS_stat, "f", bad_pointer), EFAULT);
}

TEST(extended_attributes_are_kept_by_name) {
    char value[64];
    int fd = make_file("f", "");
    CHECK_ERRNO(getxattr("f", "user.a", value, sizeof value), ENODATA);
    CHECK_ERRNO(setxattr("f", "user.a", "one", 3, XATTR_REPLACE), ENODATA);
    CHECK_EQ(fsetxattr(fd, "user.a", "one", 3, 0), 0);
    CHECK_ERRNO(setxattr("f", "user.a", "two", 3, XATTR_CREATE), EEXIST);
    CHECK_ERRNO(setxattr("f", "unknown.a", "", 0, 0), EOPNOTSUPP);
    CHECK_EQ(getxattr("f", "user.a", NULL, 0), 3);
    CHECK_ERRNO(getxattr("f", "user.a", value, 2), ERANGE);
    CHECK(memmem(value, flistxattr(fd, value, sizeof value), "user.a", 7));
    CHECK_EQ(removexattr("f", "user.a"), 0);
    CHECK_ERRNO(removexattr("f", "user.a"), ENODATA);
}

TEST(an_outsider_cannot_make_a_file_that_runs_as_the_directorys_group) {
    if (geteuid() != 0) return;
    umask(0);
    CHECK_EQ(mkdir("d", 0777) | chown("d", 0, 4242) | chmod("d", 02777), 0);
    CHECK_EQ(stat_of_fd(creat("d/by_root", 02755)).st_mode & 07777, 02755);
    become_nobody();
    CHECK_EQ(stat_of_fd(creat("d/program", 02755)).st_mode & 07777, 0755);
    CHECK_EQ(stat_of_fd(creat("d/data", 02644)).st_mode & 07777, 02644);
}

TEST(a_store_through_a_mapping_changes_the_time) {
    int fd = make_file("f", "x");
    CHECK_EQ(futimens(fd, (struct timespec[]){{1, 0}, {1, 0}}), 0);
    volatile char *memory = mmap(NULL, 1, PROT_READ, MAP_SHARED, fd, 0);
    CHECK(*memory == 'x' && stat_of_fd(fd).st_mtime == 1);
    CHECK_EQ(munmap((void *)memory, 1), 0);
    memory = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    *memory = 'y';
    CHECK_EQ(munmap((void *)memory, 1), 0);
    CHECK(stat_of_fd(fd).st_mtime > 1);
}

TEST(reading_changes_an_old_access_time) {
    struct statvfs system;
    CHECK_EQ(statvfs(".", &system), 0);
    int fd = make_file("f", "x");
    CHECK_EQ(futimens(fd, (struct timespec[]){{1, 0}, {2, 0}}), 0);
    CHECK_EQ(read(open("f", O_RDONLY | O_NOATIME), &(char){0}, 1), 1);
    CHECK_EQ(stat_of_fd(fd).st_atime, 1);
    CHECK_EQ(read(fd, &(char){0}, 1), 1);
    CHECK(stat_of_fd(fd).st_atime > 1 || system.f_flag & ST_NOATIME);
}

TEST(a_program_that_is_changed_no_longer_runs_as_its_owner) {
    become_nobody();
    int fd = make_file("program", "text");
    for (int way = 0; way < 4; way++) {
        CHECK(!fchmod(fd, 06755) && (stat_of_fd(fd).st_mode & 07777) == 06755);
        CHECK((way == 0 ? write(fd, "x", 1) : way == 1 ? ftruncate(fd, 1) : way == 2 ? fallocate(fd, 0, 0, 9) : creat("program", 0)) >= 0);
        CHECK_EQ(stat_of_fd(fd).st_mode & 07777, 0755);
    }
}
