// The names, times and peers of unix datagram sockets.
#include "streams.h"

#include <sys/un.h>

static struct sockaddr_un name = {AF_UNIX, "server"};

static int server(int kind) {
    int fd = socket(AF_UNIX, kind, 0);
    CHECK_EQ(bind(fd, ADDRESS(name)), 0);
    return fd;
}

TEST(a_sender_that_wants_credentials_can_be_answered) {
    struct sockaddr_un from;
    socklen_t length = sizeof from;
    int own = server(SOCK_DGRAM), client = socket(AF_UNIX, SOCK_DGRAM, 0);
    set_option(client, SOL_SOCKET, SO_PASSCRED, 1);
    CHECK_EQ(sendto(client, "?", 1, 0, ADDRESS(name)), 1);
    CHECK_EQ(recvfrom(own, &(char){0}, 1, 0, (struct sockaddr *)&from, &length), 1);
    CHECK_EQ(sendto(own, "!", 1, 0, (struct sockaddr *)&from, length), 1);
    expect(client, "!");
}

TEST(a_socket_that_wants_credentials_is_named_as_it_connects) {
    for (int kind = SOCK_STREAM; kind <= SOCK_DGRAM; kind++) {
        struct sockaddr_un own;
        socklen_t length = sizeof own;
        int client = socket(AF_UNIX, kind, 0);
        listen(server(kind), 1);
        set_option(client, SOL_SOCKET, SO_PASSCRED, 1);
        CHECK(!connect(client, ADDRESS(name)) && !getsockname(client, (struct sockaddr *)&own, &length) && !unlink("server"));
        CHECK_EQ(length, 8);
    }
}

TEST(a_datagram_has_the_time_when_it_was_sent) {
    int ends[2];
    struct timeval before, after;
    struct { struct cmsghdr header; struct timeval time; } control = {0};
    CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
    set_option(ends[0], SOL_SOCKET, SO_TIMESTAMP, 1);
    gettimeofday(&before, NULL), usleep(2000), put(ends[1], "x"), usleep(2000), gettimeofday(&after, NULL), usleep(2000);
    CHECK_EQ(recvmsg(ends[0], &(struct msghdr){.msg_control = &control, .msg_controllen = sizeof control}, 0), 0);
    CHECK_EQ(control.header.cmsg_type, SCM_TIMESTAMP);
    CHECK(timercmp(&before, &control.time, <) && timercmp(&control.time, &after, <));
}

TEST(each_kind_of_time_stamp_replaces_the_other) {
    int fd = socket(AF_UNIX, SOCK_DGRAM, 0);
    set_option(fd, SOL_SOCKET, SO_TIMESTAMP, 1), set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    CHECK(!get_option(fd, SOL_SOCKET, SO_TIMESTAMP) && get_option(fd, SOL_SOCKET, SO_TIMESTAMPNS));
    set_option(fd, SOL_SOCKET, SO_TIMESTAMP, 0);
    CHECK_EQ(get_option(fd, SOL_SOCKET, SO_TIMESTAMPNS), 0);
}

TEST(a_new_peer_ends_the_old_ones_messages) {
    int ends[2];
    server(SOCK_DGRAM);
    CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends), 0);
    put(ends[1], "old");
    CHECK_EQ(connect(ends[0], ADDRESS(name)), 0);
    CHECK_ERRNO(read(ends[0], &(char){0}, 1), EAGAIN);
    CHECK_EQ(get_option(ends[1], SOL_SOCKET, SO_ERROR), ECONNRESET);
}

TEST(a_first_peer_or_the_same_one_ends_no_messages) {
    int own = server(SOCK_DGRAM | SOCK_NONBLOCK);
    CHECK_EQ(sendto(own, "x", 1, 0, ADDRESS(name)), 1);
    CHECK(!connect(own, ADDRESS(name)) && !connect(own, ADDRESS(name)));
    expect(own, "x");
}
