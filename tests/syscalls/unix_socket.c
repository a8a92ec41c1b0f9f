// Unix sockets: streams, datagrams, names, and what travels beside the data.
#include "streams.h"

#include <stddef.h>
#include <sys/stat.h>
#include <sys/un.h>

static int ends[2];
static char buffer[1 << 20];
static struct sockaddr_un path = {AF_UNIX, "socket"};

static void pair(int type) { CHECK_EQ(socketpair(AF_UNIX, type, 0, ends), 0); }

static int listener_at_path(int type, int backlog) {
    int fd = socket(AF_UNIX, type, 0);
    CHECK_EQ(bind(fd, ADDRESS(path)), 0);
    CHECK_EQ(listen(fd, backlog), 0);
    return fd;
}

static union {
    struct cmsghdr header;
    char bytes[128];
} control;

static long send_fds(int fd, const char *text, const int *fds, int count) {
    control.header = (struct cmsghdr){CMSG_LEN(count * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(&control.header), fds, count * sizeof(int));
    struct iovec data = {(void *)text, strlen(text)};
    return sendmsg(fd, &(struct msghdr){NULL, 0, &data, 1, &control, CMSG_SPACE(count * sizeof(int)), 0}, 0);
}

static struct msghdr received;

static long receive_with_control(int fd, size_t room, int flags) {
    static struct iovec data = {buffer, 100};
    received = (struct msghdr){NULL, 0, &data, 1, &control, room, 0};
    return recvmsg(fd, &received, flags);
}

static int received_fd(void) { return *(int *)CMSG_DATA(&control.header); }

TEST(a_stream_merges_writes_and_half_closes) {
    pair(SOCK_STREAM);
    put(ends[0], "one");
    put(ends[0], "two");
    CHECK_EQ(recv(ends[1], buffer, 4, MSG_PEEK), 4);
    CHECK_EQ(int_ioctl(ends[1], FIONREAD), 6);
    CHECK_EQ(shutdown(ends[0], SHUT_WR), 0);
    CHECK_EQ(events_now(ends[1]), POLLIN | POLLOUT | POLLRDHUP);
    expect(ends[1], "onetwo");
    expect(ends[1], "");
    CHECK_ERRNO(send(ends[0], "x", 1, MSG_NOSIGNAL), EPIPE);
    put(ends[1], "back");
    expect(ends[0], "back");
    close(ends[1]);
    CHECK_EQ(events_now(ends[0]), POLLIN | POLLOUT | POLLRDHUP | POLLHUP);
}

TEST(a_timeout_for_sending_counts_from_the_last_progress) {
    enum { PIECE = 1 << 16, PIECES = 16 };
    pair(SOCK_STREAM);
    set_option(ends[0], SOL_SOCKET, SO_SNDBUF, PIECE / 4);
    CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){2, 0}, sizeof(struct timeval)), 0);
    pid_t reader = IN_CHILD({
        close(ends[0]);
        do usleep(150000);
        while (recv(ends[1], buffer, PIECE, MSG_WAITALL) > 0);
    });
    CHECK_EQ(write(ends[0], buffer, PIECE * PIECES), PIECE * PIECES);
    close(ends[0]);
    reap(reader);
}

TEST(closing_with_unread_data_resets_the_peer) {
    pair(SOCK_STREAM);
    catch_signal(SIGPIPE, 0);
    put(ends[0], "unread");
    close(ends[1]);
    CHECK_ERRNO(read(ends[0], buffer, 1), ECONNRESET);
    expect(ends[0], "");
    CHECK_ERRNO(write(ends[0], "x", 1), EPIPE);
    CHECK_EQ(signals_caught, 1);
}

TEST(a_blocking_write_finishes) {
    pair(SOCK_STREAM);
    check_bulk_transfer(ends[0], ends[1], 700000);
}

TEST(every_type_pushes_back) {
    int types[] = {SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET};
    for (int i = 0; i < 3; i++) {
        pair(types[i] | SOCK_NONBLOCK);
        for (int sent = 0; write(ends[0], buffer, 30000) > 0; sent++) CHECK(sent < 100);
        CHECK_EQ(errno, EAGAIN);
        CHECK_EQ(events_now(ends[0]), 0);
        while (read(ends[1], buffer, sizeof buffer) > 0) {}
        CHECK_EQ(events_now(ends[0]), POLLOUT);
    }
}

TEST(messages_keep_their_boundaries) {
    for (int type = SOCK_DGRAM; type <= SOCK_SEQPACKET; type += SOCK_SEQPACKET - SOCK_DGRAM) {
        pair(type);
        put(ends[0], "first");
        CHECK_EQ(send(ends[0], "", 0, 0), 0);
        put(ends[0], "third");
        CHECK_EQ(recv(ends[1], buffer, 2, MSG_TRUNC), 5);
        expect(ends[1], "");
        expect(ends[1], "third");
        CHECK_ERRNO(write(ends[0], buffer, sizeof buffer), EMSGSIZE);
    }
}

TEST(a_path_names_a_listener) {
    struct sockaddr_un name;
    struct stat status;
    struct ucred peer;
    socklen_t length = sizeof name;
    int client = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK_ERRNO(connect(client, ADDRESS(path)), ENOENT);
    int listener = listener_at_path(SOCK_STREAM, 1);
    CHECK_EQ(stat("socket", &status), 0);
    CHECK(S_ISSOCK(status.st_mode));
    CHECK_ERRNO(bind(client, ADDRESS(path)), EADDRINUSE);
    CHECK_ERRNO(connect(socket(AF_UNIX, SOCK_DGRAM, 0), ADDRESS(path)), EPROTOTYPE);
    pid_t child = IN_CHILD({
        CHECK_EQ(connect(client, ADDRESS(path)), 0);
        put(client, "hello");
    });
    int server = accept(listener, (struct sockaddr *)&name, &length);
    CHECK_EQ(length, sizeof(sa_family_t));
    expect(server, "hello");
    CHECK_EQ(getsockopt(server, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}), 0);
    CHECK_EQ(peer.pid, child);
    reap(child);
    length = sizeof name;
    CHECK_EQ(getpeername(client, (struct sockaddr *)&name, &length), 0);
    CHECK_EQ(length, offsetof(struct sockaddr_un, sun_path) + sizeof "socket");
    CHECK(!strcmp(name.sun_path, "socket"));
    CHECK_ERRNO(connect(client, ADDRESS(path)), EISCONN);
    close(listener);
    CHECK_ERRNO(connect(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(path)), ECONNREFUSED);
}

TEST(a_full_backlog_makes_clients_wait) {
    int listener = listener_at_path(SOCK_STREAM, 0), first = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK_EQ(connect(first, ADDRESS(path)), 0);
    CHECK_ERRNO(connect(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), ADDRESS(path)), EAGAIN);
    pid_t child = IN_CHILD(CHECK_EQ(connect(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(path)), 0));
    usleep(10000);
    CHECK(accept(listener, NULL, NULL) >= 0);
    reap(child);
}

TEST(closing_a_listener_resets_waiting_clients) {
    int listener = listener_at_path(SOCK_SEQPACKET, 1), client = socket(AF_UNIX, SOCK_SEQPACKET, 0);
    CHECK_EQ(connect(client, ADDRESS(path)), 0);
    close(listener);
    CHECK_ERRNO(read(client, buffer, 1), ECONNRESET);
}

TEST(a_reset_comes_before_the_packets_that_wait) {
    for (int sends = 0; sends < 2; sends++) {
        pair(SOCK_SEQPACKET);
        put(ends[0], "x"), put(ends[1], "y"), close(ends[1]);
        CHECK_ERRNO(sends ? write(ends[0], "x", 1) : read(ends[0], buffer, 1), ECONNRESET);
        expect(ends[0], "y");
    }
}

TEST(a_datagram_socket_that_is_shut_has_no_end) {
    pair(SOCK_DGRAM);
    CHECK_EQ(shutdown(ends[0], SHUT_RD), 0);
    CHECK_ERRNO(recv(ends[0], buffer, 1, MSG_DONTWAIT), EAGAIN);
    CHECK_EQ(recv(ends[0], buffer, 1, 0), 0);
}

TEST(a_datagram_socket_that_is_refused_drops_its_queue) {
    pair(SOCK_DGRAM);
    put(ends[1], "x"), close(ends[1]);
    CHECK_ERRNO(write(ends[0], "x", 1), ECONNREFUSED);
    CHECK_ERRNO(recv(ends[0], buffer, 1, MSG_DONTWAIT), EAGAIN);
}

TEST(datagrams_carry_their_senders_abstract_name) {
    struct sockaddr_un names[2], from;
    socklen_t length = sizeof from;
    for (int i = 0; i < 2; i++) {
        ends[i] = socket(AF_UNIX, SOCK_DGRAM, 0);
        CHECK_EQ(bind(ends[i], (struct sockaddr *)&path, sizeof(sa_family_t)), 0);
        CHECK_EQ(getsockname(ends[i], (struct sockaddr *)&names[i], &length), 0);
        CHECK_EQ(length, 8);
    }
    CHECK_ERRNO(write(ends[0], "x", 1), ENOTCONN);
    CHECK_EQ(sendto(ends[0], "x", 1, 0, (struct sockaddr *)&names[1], 8), 1);
    CHECK_EQ(recvfrom(ends[1], buffer, 9, 0, (struct sockaddr *)&from, &length), 1);
    CHECK(!memcmp(&from, &names[0], 8));
    CHECK_EQ(connect(ends[0], (struct sockaddr *)&names[1], 8), 0);
    close(ends[1]);
    CHECK_ERRNO(write(ends[0], "x", 1), ECONNREFUSED);
    CHECK_EQ(bind(socket(AF_UNIX, SOCK_DGRAM, 0), (struct sockaddr *)&names[1], 8), 0);
}

TEST(a_descriptor_travels_and_ends_a_read) {
    int piped[2];
    pair(SOCK_STREAM);
    CHECK_EQ(pipe(piped), 0);
    put(ends[0], "a");
    CHECK_EQ(send_fds(ends[0], "b", &piped[1], 1), 1);
    put(ends[0], "c");
    close(piped[1]);
    CHECK_EQ(receive_with_control(ends[1], sizeof control, MSG_CMSG_CLOEXEC), 2);
    CHECK_EQ(received.msg_controllen, CMSG_SPACE(sizeof(int)));
    CHECK_EQ(fcntl(received_fd(), F_GETFD), FD_CLOEXEC);
    put(received_fd(), "through");
    close(received_fd());
    expect(piped[0], "through");
    expect(piped[0], "");
    expect(ends[1], "c");
}

TEST(descriptors_that_do_not_fit_are_closed) {
    int piped[2];
    pair(SOCK_DGRAM);
    CHECK_EQ(pipe(piped), 0);
    CHECK_ERRNO(send_fds(ends[0], "x", (int[]){piped[1], 99}, 2), EBADF);
    CHECK_EQ(send_fds(ends[0], "x", (int[]){piped[0], piped[1]}, 2), 1);
    close(piped[1]);
    CHECK_EQ(receive_with_control(ends[1], CMSG_LEN(sizeof(int)), 0), 1);
    CHECK_EQ(received.msg_flags, MSG_CTRUNC);
    expect(received_fd(), "");
}

TEST(sockets_that_only_hold_each_other_are_collected) {
    int piped[2];
    pair(SOCK_STREAM);
    CHECK_EQ(pipe2(piped, O_NONBLOCK), 0);
    CHECK_EQ(send_fds(ends[0], "x", (int[]){ends[1], piped[1]}, 2), 1);
    close(piped[1]);
    close(ends[0]);
    CHECK_ERRNO(read(piped[0], buffer, 1), EAGAIN);
    close(ends[1]);
    // Linux looks for garbage when some unix socket is destroyed.
    while (read(piped[0], buffer, 1) != 0) close(socket(AF_UNIX, SOCK_STREAM, 0)), usleep(1000);
}

TEST(a_long_chain_of_sockets_in_flight_closes) {
    int piped[2];
    CHECK_EQ(pipe(piped), 0);
    int held = piped[1];
    for (int i = 0; i < 200; i++) {
        pair(SOCK_DGRAM);
        CHECK_EQ(send_fds(ends[0], "x", &held, 1), 1);
        close(held);
        close(ends[0]);
        held = ends[1];
    }
    CHECK_EQ(events_now(piped[0]), 0);
    close(held);
    expect(piped[0], "");
}

TEST(credentials_come_to_those_who_ask) {
    pair(SOCK_STREAM);
    set_option(ends[1], SOL_SOCKET, SO_PASSCRED, 1);
    pid_t child = IN_CHILD(put(ends[0], "child"));
    reap(child);
    put(ends[0], "parent");
    CHECK_EQ(receive_with_control(ends[1], sizeof control, 0), 5);
    CHECK_EQ(control.header.cmsg_type, SCM_CREDENTIALS);
    CHECK_EQ(((struct ucred *)CMSG_DATA(&control.header))->pid, child);
}

TEST(batches_of_messages) {
    struct iovec data[3] = {{buffer, 1}, {buffer, 2}, {buffer, 3}};
    struct mmsghdr batch[3] = {0};
    pair(SOCK_DGRAM);
    for (int i = 0; i < 3; i++) batch[i].msg_hdr = (struct msghdr){.msg_iov = &data[i], .msg_iovlen = 1};
    CHECK_EQ(sendmmsg(ends[0], batch, 2, 0), 2);
    CHECK_EQ(batch[1].msg_len, 2);
    CHECK_EQ(recvmmsg(ends[1], batch, 3, MSG_WAITFORONE, NULL), 2);
    CHECK_ERRNO(recvmmsg(ends[1], batch, 3, MSG_DONTWAIT, NULL), EAGAIN);
    pid_t writer = IN_CHILD(put(ends[0], "a"), usleep(10000), put(ends[0], "bc"));
    CHECK_EQ(recvmmsg(ends[1], batch, 2, 0, NULL), 2);
    reap(writer);
}

TEST(bad_arguments_are_refused) {
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK_ERRNO(socket(AF_UNIX, SOCK_STREAM, 7), EPROTONOSUPPORT);
    CHECK_ERRNO(socketpair(AF_UNIX, SOCK_STREAM, 0, unmapped), EFAULT);
    CHECK_ERRNO(listen(fd, 1), EINVAL);
    CHECK_ERRNO(accept(fd, NULL, NULL), EINVAL);
    CHECK_ERRNO(read(fd, buffer, 1), EINVAL);
    CHECK_ERRNO(write(fd, buffer, 1), ENOTCONN);
    CHECK_ERRNO(bind(fd, (struct sockaddr *)&path, 1), EINVAL);
    CHECK_ERRNO(bind(fd, unmapped, 16), EFAULT);
    CHECK_ERRNO(sendmsg(fd, unmapped, 0), EFAULT);
    CHECK_ERRNO(sendmsg(fd, &(struct msghdr){.msg_iovlen = 5000}, 0), EMSGSIZE);
    pair(SOCK_STREAM);
    control.header.cmsg_len = 500;
    CHECK_ERRNO(sendmsg(ends[0], &(struct msghdr){.msg_control = &control, .msg_controllen = 24}, 0), EINVAL);
}

TEST(a_mode_that_is_set_before_binding_goes_to_the_file) {
    struct stat status;
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    umask(022);
    CHECK_EQ(fchmod(fd, 0660) | bind(fd, (void *)&path, sizeof path) | stat(path.sun_path, &status), 0);
    CHECK_EQ(status.st_mode, S_IFSOCK | 0640);
}

TEST(a_batch_ends_at_the_first_message_after_its_timeout) {
    struct mmsghdr batch[2] = {0};
    struct timespec timeout = {0, 1};
    pair(SOCK_DGRAM);
    put(ends[0], "x");
    alarm(60);
    CHECK_EQ(recvmmsg(ends[1], batch, 2, 0, &timeout), 1);
    CHECK_EQ(timeout.tv_nsec, 0);
}

TEST(a_small_write_to_a_nearly_full_stream_is_not_split) {
    for (long size = 3001, written; size < 30000; size *= 3) {
        pair(SOCK_STREAM | SOCK_NONBLOCK);
        while ((written = write(ends[0], buffer, size)) > 0) CHECK_EQ(written, size);
        CHECK_EQ(errno, EAGAIN);
    }
}

TEST(an_accepted_stream_has_none_of_its_listeners_limits) {
    int listener = listener_at_path(SOCK_STREAM, 1), client = socket(AF_UNIX, SOCK_STREAM, 0);
    struct timeval timeout = {5, 0};
    CHECK_EQ(setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
    set_option(listener, SOL_SOCKET, SO_RCVLOWAT, 100);
    set_option(listener, SOL_SOCKET, SO_PASSCRED, 1);
    CHECK_EQ(connect(client, ADDRESS(path)), 0);
    int server = accept(listener, NULL, NULL);
    CHECK_EQ(get_option(server, SOL_SOCKET, SO_RCVLOWAT), 1);
    CHECK_EQ(get_option(server, SOL_SOCKET, SO_PASSCRED), 1);
    CHECK_EQ(getsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &timeout, &(socklen_t){sizeof timeout}), 0);
    CHECK_EQ(timeout.tv_sec, 0);
}

TEST(a_peek_at_a_stream_waits_for_no_more_than_there_is) {
    pair(SOCK_STREAM);
    alarm(10);
    set_option(ends[1], SOL_SOCKET, SO_RCVLOWAT, 100);
    put(ends[0], "abc");
    CHECK_EQ(recv(ends[1], buffer, 200, MSG_PEEK), 3);
    CHECK_EQ(recv(ends[1], buffer, 200, MSG_PEEK | MSG_WAITALL), 3);
}
