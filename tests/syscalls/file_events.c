// inotify.
#include "files.h"

#include <poll.h>
#include <stdio.h>
#include <sys/inotify.h>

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
