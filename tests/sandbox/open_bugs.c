// Cases that hold on Linux, and not yet in the sandbox.
#include "sleepers.h"

static int ends[2];
static char byte;

TEST(a_datagram_socket_that_is_shut_has_no_end) {
    CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) && !shutdown(ends[0], SHUT_RD));
    CHECK_ERRNO(recv(ends[0], &byte, 1, MSG_DONTWAIT), EAGAIN);
}

TEST(a_datagram_socket_that_is_refused_drops_its_queue) {
    CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) && write(ends[1], "x", 1) == 1 && !close(ends[1]));
    CHECK_ERRNO(write(ends[0], "x", 1), ECONNREFUSED);
    CHECK_ERRNO(recv(ends[0], &byte, 1, MSG_DONTWAIT), EAGAIN);
}

TEST(a_reset_comes_before_the_packets_that_wait) {
    CHECK(!socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
    put(ends[0], "x"), put(ends[1], "x"), close(ends[1]);
    CHECK_ERRNO(read(ends[0], &byte, 1), ECONNRESET);
}

TEST(a_name_with_a_slash_is_never_created) {
    make_file("file", "");
    CHECK_ERRNO(open("file/", O_CREAT, 0600), EISDIR);
}

TEST(a_file_is_not_exchanged_by_a_name_with_a_slash) {
    make_file("file", "");
    CHECK_ERRNO(renameat2(AT_FDCWD, "file", AT_FDCWD, "file/", RENAME_EXCHANGE), ENOTDIR);
}
