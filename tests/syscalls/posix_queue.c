// POSIX message queues.
#include "streams.h"

#include <mqueue.h>
#include <sys/random.h>

static char name[32];

static mqd_t fresh_queue(void) {
    uint64_t number;
    CHECK_EQ(getrandom(&number, sizeof number, 0), sizeof number);
    snprintf(name, sizeof name, "/%lx", number);
    mqd_t queue = mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, &(struct mq_attr){.mq_maxmsg = 3, .mq_msgsize = 8});
    CHECK(queue >= 0);
    return queue;
}

static mqd_t nameless_queue(void) {
    mqd_t queue = fresh_queue();
    CHECK_EQ(mq_unlink(name), 0);
    return queue;
}

static void expect_message(mqd_t queue, char wanted, unsigned wanted_priority) {
    char text[8];
    unsigned priority;
    CHECK_EQ(mq_receive(queue, text, sizeof text, &priority), 1);
    CHECK(text[0] == wanted && priority == wanted_priority);
}

TEST(messages_come_by_priority_and_then_by_age) {
    mqd_t queue = fresh_queue(), reader = mq_open(name, O_RDONLY | O_NONBLOCK);
    struct mq_attr attributes;
    char text[8];
    CHECK_EQ(mq_unlink(name), 0);
    CHECK_ERRNO(mq_open(name, O_RDONLY), ENOENT);
    CHECK_ERRNO(mq_receive(reader, text, sizeof text, NULL), EAGAIN);
    CHECK_ERRNO(mq_send(reader, "a", 1, 0), EBADF);
    CHECK_ERRNO(mq_send(queue, "far too long", 12, 0), EMSGSIZE);
    CHECK(mq_send(queue, "a", 1, 0) == 0 && mq_send(queue, "b", 1, 7) == 0 && mq_send(queue, "c", 1, 7) == 0);
    CHECK_ERRNO(mq_timedsend(queue, "d", 1, 0, &(struct timespec){1, 0}), ETIMEDOUT);
    CHECK(mq_getattr(reader, &attributes) == 0 && attributes.mq_curmsgs == 3 && attributes.mq_flags == O_NONBLOCK);
    CHECK_EQ(events_now(queue), POLLIN);
    expect_message(reader, 'b', 7);
    expect_message(reader, 'c', 7);
    expect_message(reader, 'a', 0);
}

TEST(a_sender_and_a_receiver_wait_for_each_other) {
    mqd_t queue = nameless_queue();
    pid_t sender = IN_CHILD(for (char letter = 'a'; letter < 'k'; letter++) CHECK_EQ(mq_send(queue, &letter, 1, 0), 0));
    for (char letter = 'a'; letter < 'k'; letter++) expect_message(queue, letter, 0);
    reap(sender);
}

static void report_to(union sigval pipe_end) { put(pipe_end.sival_int, "told"); }

TEST(one_listener_is_told_once_of_a_first_message) {
    mqd_t queue = nameless_queue();
    int ends[2];
    struct sigevent by_signal = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    catch_signal(SIGUSR1, 0);
    CHECK_EQ(mq_notify(queue, &by_signal), 0);
    CHECK_ERRNO(mq_notify(queue, &by_signal), EBUSY);
    for (int round = 0; round < 2; round++) {
        CHECK(mq_send(queue, "a", 1, 0) == 0 && signals_caught == 1);
        expect_message(queue, 'a', 0);
    }
    CHECK_EQ(pipe(ends), 0);
    struct sigevent by_thread = {.sigev_notify = SIGEV_THREAD, .sigev_value.sival_int = ends[1]};
    by_thread.sigev_notify_function = report_to;
    CHECK(mq_notify(queue, &by_thread) == 0 && mq_send(queue, "b", 1, 0) == 0);
    expect(ends[0], "told");
}
