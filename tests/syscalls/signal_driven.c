// Urgent data, and the other news that a file's owner hears by signal.
#include "streams.h"

#include <sys/stat.h>

static int ends[2];

static sigset_t blocked(int number) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, number);
    CHECK_EQ(sigprocmask(SIG_BLOCK, &set, NULL), 0);
    return set;
}

static void expect_urgent(char wanted, int flags) {
    char byte;
    await_events(ends[1], POLLPRI);
    CHECK_EQ(recv(ends[1], &byte, 1, MSG_OOB | flags), 1);
    CHECK_EQ(byte, wanted);
}

static void await_end(void) {
    CHECK_EQ(shutdown(ends[0], SHUT_WR), 0);
    await_events(ends[1], POLLRDHUP);
}

TEST(an_urgent_byte_is_read_apart_and_leaves_a_mark) {
    sigset_t urgency = blocked(SIGURG);
    char byte;
    tcp_pair(ends);
    CHECK_ERRNO(recv(ends[1], &byte, 1, MSG_OOB), EINVAL);
    CHECK(fcntl(ends[1], F_SETOWN, getpid()) == 0 && fcntl(ends[1], F_GETOWN) == getpid());
    CHECK_EQ(send(ends[0], "ab!", 3, MSG_OOB), 3);
    put(ends[0], "cd");
    await_end();
    CHECK_EQ(sigwaitinfo(&urgency, NULL), SIGURG);
    expect_urgent('!', MSG_PEEK);
    expect_urgent('!', 0);
    CHECK_ERRNO(recv(ends[1], &byte, 1, MSG_OOB), EINVAL);
    CHECK(!(events_now(ends[1]) & POLLPRI) && !sockatmark(ends[1]));
    expect(ends[1], "ab");
    CHECK(sockatmark(ends[1]));
    expect(ends[1], "cd");
    CHECK(!sockatmark(ends[1]));
}

TEST(an_urgent_byte_alone_is_nothing_to_read) {
    tcp_pair(ends);
    CHECK_EQ(send(ends[0], "!", 1, MSG_OOB), 1);
    await_events(ends[1], POLLPRI);
    CHECK_EQ(events_now(ends[1]), POLLPRI | POLLOUT);
    await_end();
    expect(ends[1], "");
}

TEST(an_urgent_byte_can_be_read_inline) {
    char byte;
    tcp_pair(ends);
    set_option(ends[1], SOL_SOCKET, SO_OOBINLINE, 1);
    CHECK_EQ(send(ends[0], "ab!", 3, MSG_OOB), 3);
    put(ends[0], "cd");
    await_end();
    CHECK_ERRNO(recv(ends[1], &byte, 1, MSG_OOB), EINVAL);
    expect(ends[1], "ab");
    expect(ends[1], "!cd");
}

TEST(a_later_urgent_byte_makes_the_first_ordinary) {
    tcp_pair(ends);
    CHECK_EQ(send(ends[0], "a1", 2, MSG_OOB), 2);
    CHECK_EQ(send(ends[0], "b2", 2, MSG_OOB), 2);
    await_end();
    expect_urgent('2', 0);
    expect(ends[1], "a1b");
}

TEST(a_chosen_signal_names_the_descriptor_and_the_news) {
    sigset_t chosen = blocked(SIGRTMIN);
    siginfo_t news;
    struct f_owner_ex owner = {F_OWNER_TID, gettid()}, reported;
    CHECK_EQ(pipe(ends), 0);
    CHECK(fcntl(ends[0], F_SETOWN_EX, &owner) == 0 && fcntl(ends[0], F_GETOWN_EX, &reported) == 0);
    CHECK(reported.type == F_OWNER_TID && reported.pid == gettid());
    CHECK(fcntl(ends[0], F_SETSIG, SIGRTMIN) == 0 && fcntl(ends[0], F_GETSIG) == SIGRTMIN);
    CHECK_EQ(fcntl(ends[0], F_SETFL, O_ASYNC), 0);
    put(ends[1], "x");
    CHECK_EQ(sigwaitinfo(&chosen, &news), SIGRTMIN);
    CHECK(news.si_fd == ends[0] && news.si_code == POLL_IN && news.si_band & POLLIN);
}

TEST(a_directory_signals_a_change_once_unless_asked_for_more) {
    int directory = open(".", O_RDONLY);
    catch_signal(SIGIO, 0);
    CHECK_EQ(fcntl(directory, F_NOTIFY, DN_CREATE), 0);
    CHECK(mkdir("a", 0700) == 0 && mkdir("b", 0700) == 0);
    CHECK_EQ(signals_caught, 1);
    CHECK_EQ(fcntl(directory, F_NOTIFY, DN_DELETE | DN_MULTISHOT), 0);
    CHECK(mkdir("c", 0700) == 0 && rmdir("a") == 0 && rmdir("b") == 0);
    CHECK_EQ(signals_caught, 3);
    close(directory);
    CHECK(rmdir("c") == 0 && signals_caught == 3);
}
