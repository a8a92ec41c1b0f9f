// inotify.
#include "files.h"

#include <poll.h>
#include <stdio.h>
#include <sys/inotify.h>
#include <sys/utsname.h>

static char events[4096] __attribute__((aligned(8)));
static long next, end;

static struct inotify_event *expect_event(int fd, int watch, unsigned mask, const char *name) {
    if (next == end) next = 0, end = read(fd, events, sizeof events);
    CHECK(end > 0);
    struct inotify_event *event = (void *)(events + next);
    next += sizeof *event + event->len;
    CHECK_EQ(event->wd, watch);
    CHECK_EQ(event->mask, mask);
    CHECK_TEXT(event->len ? event->name : "", name);
    return event;
}

TEST(a_watched_directory_reports_the_life_of_a_file) {
    int fd = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(fd, ".", IN_ALL_EVENTS);
    CHECK_ERRNO(read(fd, events, sizeof events), EAGAIN);
    CHECK_EQ(close(make_file("a", "text")) | chmod("a", 0600) | rename("a", "b") | unlink("b") | mkdir("d", 0700), 0);
    CHECK_ERRNO(read(fd, events, 8), EINVAL);
    expect_event(fd, watch, IN_CREATE, "a");
    expect_event(fd, watch, IN_OPEN, "a");
    expect_event(fd, watch, IN_MODIFY, "a");
    expect_event(fd, watch, IN_CLOSE_WRITE, "a");
    expect_event(fd, watch, IN_ATTRIB, "a");
    unsigned cookie = expect_event(fd, watch, IN_MOVED_FROM, "a")->cookie;
    CHECK_EQ(expect_event(fd, watch, IN_MOVED_TO, "b")->cookie, cookie);
    expect_event(fd, watch, IN_DELETE, "b");
    expect_event(fd, watch, IN_CREATE | IN_ISDIR, "d");
    CHECK_EQ(inotify_rm_watch(fd, watch), 0);
    expect_event(fd, watch, IN_IGNORED, "");
    CHECK_ERRNO(inotify_rm_watch(fd, watch), EINVAL);
}

TEST(a_watch_wakes_a_poller_and_ends_with_its_file) {
    close(make_file("f", ""));
    int fd = inotify_init(), watch = inotify_add_watch(fd, "f", IN_DELETE_SELF);
    CHECK_ERRNO(inotify_add_watch(fd, "f", IN_MODIFY | IN_ONLYDIR), ENOTDIR);
    pid_t remover = IN_CHILD(CHECK_EQ(unlink("f"), 0));
    CHECK_EQ(poll(&(struct pollfd){fd, POLLIN, 0}, 1, -1), 1);
    expect_event(fd, watch, IN_DELETE_SELF, "");
    expect_event(fd, watch, IN_IGNORED, "");
    await_child(remover);
}

TEST(a_file_is_reported_under_the_name_by_which_it_was_reached) {
    CHECK(!mkdir("store", 0700) && !mkdir("inbox", 0700) && !close(make_file("store/blob", "")) && !link("store/blob", "inbox/job"));
    int wanted = IN_OPEN | IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE, fd = inotify_init1(IN_NONBLOCK);
    int store = inotify_add_watch(fd, "store", wanted), inbox = inotify_add_watch(fd, "inbox", wanted);
    int job = open("inbox/job", O_WRONLY), blob = open("store/blob", O_WRONLY);
    CHECK(write(job, "x", 1) == 1 && !chmod("inbox/job", 0600) && !truncate("inbox/job", 0));
    CHECK(!rename("inbox/job", "inbox/done") && !fchmod(job, 0644) && !close(job) && !close(blob));
    expect_event(fd, inbox, IN_OPEN, "job");
    expect_event(fd, store, IN_OPEN, "blob");
    expect_event(fd, inbox, IN_MODIFY, "job");
    expect_event(fd, inbox, IN_ATTRIB, "job");
    expect_event(fd, inbox, IN_MODIFY, "job");
    expect_event(fd, inbox, IN_ATTRIB, "done");
    expect_event(fd, inbox, IN_CLOSE_WRITE, "done");
    expect_event(fd, store, IN_CLOSE_WRITE, "blob");
}

TEST(reserving_room_setting_one_time_and_listing_are_reported) {
    int file = make_file("f", "text"), fd = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(fd, ".", IN_ACCESS | IN_MODIFY | IN_ATTRIB);
    struct timespec times[] = {{.tv_sec = 1}, {.tv_nsec = UTIME_OMIT}, {.tv_sec = 1}};
    CHECK(!fallocate(file, 0, 0, 1) && !futimens(file, times) && !futimens(file, times + 1) && count_entries(".") == 3);
    expect_event(fd, watch, IN_MODIFY, "f");
    expect_event(fd, watch, IN_ACCESS, "f");
    expect_event(fd, watch, IN_MODIFY, "f");
    expect_event(fd, watch, IN_ACCESS | IN_ISDIR, "");
}

TEST(a_file_is_opened_before_it_is_emptied) {
    close(make_file("f", "text"));
    int fd = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(fd, "f", IN_OPEN | IN_MODIFY);
    CHECK(open("f", O_WRONLY | O_TRUNC) >= 0);
    // Older kernels of Linux have the other order.
    struct utsname system;
    CHECK_EQ(uname(&system), 0);
    if (!strstr(system.release, "understudy") && atoi(system.release) < 7) return;
    expect_event(fd, watch, IN_OPEN, ""), expect_event(fd, watch, IN_MODIFY, "");
}

TEST(a_watched_fifo_reports_its_use) {
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    int fd = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(fd, "fifo", IN_ALL_EVENTS), fifo = open("fifo", O_RDWR);
    CHECK(write(fifo, "x", 1) == 1 && read(fifo, &(char){0}, 1) == 1);
    expect_event(fd, watch, IN_OPEN, "");
    expect_event(fd, watch, IN_MODIFY, "");
    expect_event(fd, watch, IN_ACCESS, "");
}

TEST(a_file_that_has_lost_its_name_is_reported_unless_a_watch_excludes_it) {
    int file = make_file("f", ""), all = inotify_init1(IN_NONBLOCK), named = inotify_init1(IN_NONBLOCK);
    int watch = inotify_add_watch(all, ".", IN_MODIFY);
    CHECK(inotify_add_watch(named, ".", IN_MODIFY | IN_EXCL_UNLINK) > 0 && !unlink("f") && write(file, "x", 1) == 1);
    CHECK_ERRNO(read(named, events, sizeof events), EAGAIN);
    expect_event(all, watch, IN_MODIFY, "f");
}

static void expect_no_event(int fd) {
    CHECK_EQ(next, end);
    CHECK_ERRNO(read(fd, events, sizeof events), EAGAIN);
}

static const char *link_to(int file) {
    static char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    return path;
}

static void expect_link_to_end_in(int file, const char *ending) {
    char path[4096] = {0};
    long length = readlink(link_to(file), path, sizeof path - 1);
    CHECK(length >= (long)strlen(ending));
    CHECK_TEXT(path + length - strlen(ending), ending);
}

TEST(an_open_file_keeps_its_lost_name_though_it_has_another) {
    CHECK(!mkdir("a", 0700) && !mkdir("b", 0700));
    int first = make_file("a/x", ""), fd = inotify_init1(IN_NONBLOCK);
    CHECK(!link("a/x", "b/y") && !unlink("a/x"));
    int second = open("b/y", O_WRONLY), again = open(link_to(first), O_WRONLY);
    int a = inotify_add_watch(fd, "a", IN_MODIFY), b = inotify_add_watch(fd, "b", IN_MODIFY);
    CHECK(write(first, "x", 1) == 1 && write(second, "x", 1) == 1 && write(again, "x", 1) == 1);
    expect_event(fd, a, IN_MODIFY, "x"), expect_event(fd, b, IN_MODIFY, "y"), expect_event(fd, a, IN_MODIFY, "x");
    expect_link_to_end_in(second, "/b/y");
    CHECK(!link("b/y", "a/x") && !rename("a/x", "a/z"));
    expect_link_to_end_in(first, "/a/x (deleted)"), expect_link_to_end_in(again, "/a/x (deleted)");
}

TEST(a_lost_name_in_shared_memory_is_reported_too) {
    char folder[] = "/dev/shm/events-XXXXXX";
    CHECK_EQ(chdir(mkdtemp(folder)), 0);
    int file = make_file("f", ""), fd = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(fd, ".", IN_MODIFY | IN_CLOSE_WRITE);
    CHECK(!unlink("f") && write(file, "x", 1) == 1 && !close(file) && !rmdir(folder));
    expect_event(fd, watch, IN_MODIFY, "f"), expect_event(fd, watch, IN_CLOSE_WRITE, "f");
}

TEST(no_watch_excludes_a_change_of_length_or_time) {
    int file = make_file("f", "text"), fd = inotify_init1(IN_NONBLOCK);
    int watch = inotify_add_watch(fd, ".", IN_MODIFY | IN_ACCESS | IN_EXCL_UNLINK);
    CHECK(!unlink("f") && !ftruncate(file, 1) && !futimens(file, (struct timespec[]){{.tv_sec = 1}, {.tv_nsec = UTIME_OMIT}}));
    expect_event(fd, watch, IN_MODIFY, "f"), expect_event(fd, watch, IN_ACCESS, "f");
}

TEST(a_removed_directory_lasts_while_a_file_of_it_is_open) {
    CHECK_EQ(mkdir("d", 0700), 0);
    int file = make_file("d/f", ""), fd = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(fd, "d", IN_CLOSE_WRITE | IN_DELETE_SELF);
    CHECK(!unlink("d/f") && !rmdir("d"));
    expect_no_event(fd);
    close(file);
    expect_event(fd, watch, IN_CLOSE_WRITE, "f"), expect_event(fd, watch, IN_DELETE_SELF, "");
}

static void check_that_removed_directories_outlast(const char *path) {
    CHECK(!mkdir("a", 0700) && !mkdir("a/b", 0700) && !mkdir("a/b/c", 0700) && !close(make_file("a/b/c/f", "")));
    int held = open(path, O_RDONLY), fd = inotify_init1(IN_NONBLOCK);
    int outer = inotify_add_watch(fd, "a", IN_DELETE_SELF), inner = inotify_add_watch(fd, "a/b/c", IN_DELETE_SELF);
    CHECK(!unlink("a/b/c/f") && !rmdir("a/b/c") && !rmdir("a/b") && !rmdir("a"));
    expect_no_event(fd);
    close(held);
    expect_event(fd, inner, IN_DELETE_SELF, ""), expect_event(fd, inner, IN_IGNORED, "");
    expect_event(fd, outer, IN_DELETE_SELF, ""), expect_event(fd, outer, IN_IGNORED, "");
}

TEST(removed_directories_last_above_an_open_file) { check_that_removed_directories_outlast("a/b/c/f"); }
TEST(removed_directories_last_above_an_open_directory) { check_that_removed_directories_outlast("a/b/c"); }

TEST(a_directory_that_is_watched_later_lasts_above_a_removed_file) {
    CHECK_EQ(mkdir("a", 0700), 0);
    int file = make_file("a/f", ""), fd = inotify_init1(IN_NONBLOCK);
    CHECK_EQ(unlink("a/f"), 0);
    int watch = inotify_add_watch(fd, "a", IN_DELETE_SELF);
    CHECK_EQ(rmdir("a"), 0);
    expect_no_event(fd);
    close(file);
    expect_event(fd, watch, IN_DELETE_SELF, "");
}

TEST(a_replaced_working_directory_keeps_its_removed_parent) {
    struct stat before, after;
    int top = open(".", O_RDONLY);
    CHECK(!mkdir("a", 0700) && !mkdir("a/b", 0700) && !mkdir("new", 0700) && !stat("a", &before) && !chdir("a/b"));
    CHECK(!renameat(top, "new", top, "a/b") && !unlinkat(top, "a/b", AT_REMOVEDIR) && !unlinkat(top, "a", AT_REMOVEDIR));
    CHECK(!stat("..", &after) && after.st_ino == before.st_ino && after.st_nlink == 0);
}
