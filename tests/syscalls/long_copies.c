// Long copies between files, while other threads use the same descriptors.
#include "sleepers.h"

#include <sys/sendfile.h>

enum { SIZE = 1 << 20, LARGE = 16 << 20 };
static int words[LARGE / 4], got[LARGE / 4];
static int from, to, ends[2];

static void make_source(void) {
    for (int i = 0; i < LARGE / 4; i++) words[i] = i + 1;
    from = make_file("source", ""), to = make_file("copy", "");
    CHECK_EQ(pwrite(from, words, LARGE, 0), LARGE);
}

static void check_copy(void) {
    CHECK_EQ(stat_of_fd(to).st_size, LARGE);
    CHECK_EQ(pread(to, got, LARGE, 0), LARGE);
    CHECK(!memcmp(got, words, LARGE));
}

static long copy_all(void) { return copy_file_range(from, NULL, to, NULL, LARGE, 0); }
static long send_all(void) { return sendfile(to, from, NULL, LARGE); }

static struct caller *begin(long (*call)(void)) {
    make_source();
    struct caller *copier = start_call(call);
    while (stat_of_fd(to).st_size == 0) {}
    return copier;
}

static void seek_during(long (*call)(void)) {
    struct caller *copier = begin(call);
    CHECK_EQ(lseek(to, 0, SEEK_SET), 0);
    CHECK_EQ(result_of(copier), LARGE);
    check_copy();
}

static void append_during(long (*call)(void)) {
    struct caller *copier = begin(call);
    CHECK_EQ(fcntl(to, F_SETFL, O_APPEND), 0);
    CHECK_EQ(result_of(copier), LARGE);
    check_copy();
}

TEST(copy_file_range_is_not_torn_by_a_seek) { seek_during(copy_all); }
TEST(sendfile_to_a_file_is_not_torn_by_a_seek) { seek_during(send_all); }
TEST(copy_file_range_does_not_fail_half_way_for_o_append) { append_during(copy_all); }
TEST(sendfile_does_not_fail_half_way_for_o_append) { append_during(send_all); }

TEST(two_copies_between_the_same_descriptors_make_one_copy) {
    struct caller *copier = begin(copy_all);
    CHECK(copy_all() >= 0);
    CHECK(result_of(copier) >= 0);
    check_copy();
}

static long send_some(void) { return sendfile(ends[0], from, NULL, SIZE); }

TEST(sendfile_to_a_socket_ignores_a_late_o_append) {
    make_source();
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    struct caller *sender = start_sleeper(send_some);
    CHECK_EQ(fcntl(ends[0], F_SETFL, O_APPEND), 0);
    CHECK_EQ(setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){2}, sizeof(struct timeval)), 0);
    recv(ends[1], got, SIZE, MSG_WAITALL);
    CHECK_EQ(result_of(sender), SIZE);
}
