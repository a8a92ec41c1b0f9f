// Several processes wait for one thing. Each that can go on does, whatever becomes of the others.
#include "sleepers.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/msg.h>

#define HERD 4
#define SLEEPING(work)                    \
    ({                                    \
        pid_t sleeper = IN_CHILD(work);   \
        await_sleep(sleeper), sleeper;    \
    })

static void await_all(pid_t *herd) {
    for (int i = 0; i < HERD; i++) CHECK_EQ(outcome_of(herd[i]), 0);
}

TEST(one_write_serves_every_reader_that_it_has_a_byte_for) {
    int ends[2];
    char byte;
    pid_t herd[HERD];
    CHECK_EQ(pipe(ends), 0);
    for (int i = 0; i < HERD; i++) herd[i] = SLEEPING(CHECK_EQ(read(ends[0], &byte, 1), 1));
    CHECK_EQ(write(ends[1], "abcd", HERD), HERD);
    await_all(herd);
}

TEST(a_reader_that_fails_or_is_stopped_leaves_the_byte_to_the_next) {
    int ends[2];
    char byte, *volatile nowhere = NULL;
    CHECK_EQ(pipe(ends), 0);
    pid_t stopped = SLEEPING(read(ends[0], &byte, 1));
    pid_t failing = SLEEPING(CHECK_ERRNO(read(ends[0], nowhere, 1), EFAULT));
    pid_t last = SLEEPING(CHECK_EQ(read(ends[0], &byte, 1), 1));
    CHECK(kill(stopped, SIGSTOP) == 0 && waitpid(stopped, NULL, WUNTRACED) == stopped);
    CHECK_EQ(write(ends[1], "a", 1), 1);
    CHECK_EQ(outcome_of(failing) | outcome_of(last), 0);
    CHECK(kill(stopped, SIGKILL) == 0 && outcome_of(stopped) == -SIGKILL);
}

TEST(every_poller_of_a_socket_sees_what_none_takes) {
    int server = socket(AF_INET, SOCK_DGRAM, 0), epoll = epoll_create1(0);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    struct epoll_event event = {EPOLLIN};
    pid_t polling[HERD], waiting[HERD];
    CHECK(bind(server, (void *)&address, size) == 0 && getsockname(server, (void *)&address, &size) == 0);
    CHECK_EQ(epoll_ctl(epoll, EPOLL_CTL_ADD, server, &event), 0);
    for (int i = 0; i < HERD; i++) {
        polling[i] = SLEEPING(CHECK_EQ(poll(&(struct pollfd){server, POLLIN}, 1, -1), 1));
        waiting[i] = SLEEPING(CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1));
    }
    CHECK_EQ(sendto(server, "a", 1, 0, (void *)&address, size), 1);
    await_all(polling), await_all(waiting);
}

TEST(a_sleeper_that_needs_more_keeps_nothing_from_the_next) {
    int server = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    char bytes[2];
    CHECK(bind(server, (void *)&address, size) == 0 && getsockname(server, (void *)&address, &size) == 0);
    CHECK(listen(server, 1) == 0 && connect(client, (void *)&address, size) == 0);
    int served = accept(server, NULL, NULL);
    pid_t greedy = SLEEPING(CHECK_EQ(recv(served, bytes, 2, MSG_PEEK | MSG_WAITALL), 2));
    pid_t modest = SLEEPING(CHECK_EQ(recv(served, bytes, 1, MSG_PEEK), 1));
    CHECK(write(client, "a", 1) == 1 && outcome_of(modest) == 0);
    CHECK(write(client, "b", 1) == 1 && outcome_of(greedy) == 0);
}

TEST(one_unlocking_frees_every_range_that_is_waited_for) {
    int file = fileno(tmpfile()), ends[2];
    char byte;
    pid_t herd[HERD];
    CHECK(pipe(ends) == 0 && lockf(file, F_LOCK, 0) == 0);
    pid_t behind = SLEEPING(CHECK_EQ(fcntl(file, F_SETLKW, &(struct flock){F_WRLCK, SEEK_SET, 100, 1}), 0));
    for (int i = 0; i < HERD; i++) {
        struct flock own = {F_WRLCK, SEEK_SET, i, 1};
        herd[i] = SLEEPING(CHECK(fcntl(file, F_SETLKW, &own) == 0 && write(ends[1], "a", 1) == 1 && pause()));
    }
    CHECK_EQ(lockf(file, F_ULOCK, 100), 0);
    for (int i = 0; i < HERD; i++) CHECK_EQ(read(ends[0], &byte, 1), 1);
    for (int i = 0; i < HERD; i++) CHECK(kill(herd[i], SIGKILL) == 0 && outcome_of(herd[i]) == -SIGKILL);
    CHECK(close(file) == 0 && outcome_of(behind) == 0);
}

TEST(a_message_goes_to_the_first_receiver_that_can_take_it) {
    struct { long kind; char text[8]; } message = {2, "job"};
    int queue = msgget(IPC_PRIVATE, 0600);
    pid_t other = SLEEPING(CHECK_ERRNO(msgrcv(queue, &message, 8, 1, 0), EIDRM));
    pid_t narrow = SLEEPING(CHECK_ERRNO(msgrcv(queue, &message, 1, 2, 0), E2BIG));
    pid_t taker = SLEEPING(CHECK_EQ(msgrcv(queue, &message, 8, 2, 0), 8));
    CHECK_EQ(msgsnd(queue, &message, 8, 0), 0);
    CHECK_EQ(outcome_of(narrow) | outcome_of(taker), 0);
    CHECK(msgctl(queue, IPC_RMID, NULL) == 0 && outcome_of(other) == 0);
}
