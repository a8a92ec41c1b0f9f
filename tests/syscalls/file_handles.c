// Naming files by handle, as a file server does. Only root may open one.
#include "files.h"

static int mount_id;

static struct file_handle *handle_of(int from, const char *path, int flags) {
    struct file_handle *handle = calloc(1, sizeof *handle + MAX_HANDLE_SZ);
    handle->handle_bytes = MAX_HANDLE_SZ;
    CHECK_EQ(name_to_handle_at(from, path, handle, &mount_id, flags), 0);
    return handle;
}

static int are_equal(struct file_handle *one, struct file_handle *other) {
    return !memcmp(one, other, sizeof *one + one->handle_bytes);
}

TEST(a_handle_follows_its_file_through_renames_and_processes) {
    int fd = make_file("first", "text");
    struct file_handle *handle = handle_of(AT_FDCWD, "first", 0);
    CHECK(mkdir("folder", 0700) == 0 && rename("first", "folder/second") == 0 && link("folder/second", "third") == 0);
    CHECK(are_equal(handle, handle_of(AT_FDCWD, "third", 0)) && are_equal(handle, handle_of(fd, "", AT_EMPTY_PATH)));
    close(fd), close(make_file("first", "other"));
    CHECK(!are_equal(handle, handle_of(AT_FDCWD, "first", 0)));
    await_child(IN_CHILD(CHECK_EQ(write(open_by_handle_at(AT_FDCWD, handle, O_WRONLY | O_APPEND), "s", 1), 1)));
    CHECK_TEXT(text_of("third"), "texts");
    CHECK(open_by_handle_at(open(".", O_RDONLY), handle, O_RDWR | O_TRUNC) >= 0 && stat_of("third").st_size == 0);
    CHECK_ERRNO(open_by_handle_at(AT_FDCWD, handle, O_RDONLY | O_DIRECTORY), ENOTDIR);
}

// On ext4, Linux says ENOMEM while another process is making a file with that inode.
static int open_when_settled(struct file_handle *handle) {
    int fd;
    for (int tries = 0; (fd = open_by_handle_at(AT_FDCWD, handle, O_RDONLY)) < 0 && errno == ENOMEM && tries < 10000; tries++) usleep(1000);
    return fd;
}

TEST(a_handle_of_a_removed_file_names_no_later_one) {
    close(make_file("file", ""));
    struct file_handle *handle = handle_of(AT_FDCWD, "file", 0);
    CHECK_EQ(unlink("file"), 0);
    CHECK_ERRNO(open_when_settled(handle), ESTALE);
    close(make_file("file", ""));
    handle_of(AT_FDCWD, "file", 0);
    CHECK_ERRNO(open_when_settled(handle), ESTALE);
}

TEST(directories_and_links_have_handles) {
    CHECK(mkdir("folder", 0700) == 0 && symlink("folder", "link") == 0);
    close(make_file("folder/file", ""));
    struct file_handle *of_link = handle_of(AT_FDCWD, "link", 0), *of_folder = handle_of(AT_FDCWD, "link", AT_SYMLINK_FOLLOW);
    int folder = open_by_handle_at(AT_FDCWD, of_folder, O_RDONLY | O_DIRECTORY);
    CHECK(faccessat(folder, "file", F_OK, 0) == 0 && faccessat(folder, "../link", F_OK, 0) == 0);
    CHECK_ERRNO(open_by_handle_at(AT_FDCWD, of_folder, O_WRONLY), EISDIR);
    CHECK_ERRNO(open_by_handle_at(AT_FDCWD, of_link, O_RDONLY), ELOOP);
    char target[16];
    CHECK_EQ(readlinkat(open_by_handle_at(AT_FDCWD, of_link, O_PATH), "", target, sizeof target), 6);
}

TEST(a_handle_comes_with_its_mount) {
    char path[32], line[32];
    int fd = make_file("file", "");
    handle_of(fd, "", AT_EMPTY_PATH);
    sprintf(path, "/proc/self/fdinfo/%d", fd), sprintf(line, "mnt_id:\t%d\n", mount_id);
    CHECK(strstr(text_of(path), line));
}

TEST(bad_requests_for_handles_are_refused) {
    close(make_file("file", ""));
    struct file_handle *handle = handle_of(AT_FDCWD, "file", 0), small = {0};
    CHECK_ERRNO(name_to_handle_at(AT_FDCWD, "file", &small, &mount_id, 0), EOVERFLOW);
    CHECK_EQ(small.handle_bytes, handle->handle_bytes);
    CHECK_ERRNO(name_to_handle_at(AT_FDCWD, "none", handle, &mount_id, 0), ENOENT);
    CHECK_ERRNO(name_to_handle_at(AT_FDCWD, "file", handle, &mount_id, AT_SYMLINK_NOFOLLOW), EINVAL);
    CHECK_ERRNO(name_to_handle_at(AT_FDCWD, "/proc/stat", handle, &mount_id, 0), EOPNOTSUPP);
    CHECK_ERRNO(open_by_handle_at(999, handle, O_RDONLY), EBADF);
    small.handle_bytes = MAX_HANDLE_SZ + 1;
    CHECK_ERRNO(name_to_handle_at(AT_FDCWD, "file", &small, &mount_id, 0), EINVAL);
    CHECK_ERRNO(open_by_handle_at(AT_FDCWD, &small, O_RDONLY), EINVAL);
    become_nobody();
    CHECK_ERRNO(open_by_handle_at(AT_FDCWD, handle_of(AT_FDCWD, "file", 0), O_RDONLY), EPERM);
}
