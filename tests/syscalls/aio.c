// Linux's own asynchronous I/O.
#include "sleepers.h"

#include <linux/aio_abi.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

static aio_context_t context;
static struct io_event events[4];

static long submit(struct iocb *request) { return syscall(SYS_io_submit, context, 1, &request); }

static void *collect_one(void *unused) {
    CHECK_EQ(syscall(SYS_io_getevents, context, 1, 4, events, NULL), 1);
    return unused;
}

TEST(a_write_and_a_read_complete) {
    static char written[5 << 20], found[sizeof written];
    int fd = open("file", O_RDWR | O_CREAT, 0600), counter = eventfd(0, 0);
    struct iocb request = {.aio_data = 7, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_offset = 3};
    request.aio_buf = (uintptr_t)memset(written, 'w', sizeof written), request.aio_nbytes = sizeof written;
    pthread_t collector;
    CHECK_EQ(syscall(SYS_io_setup, 4, &context), 0);
    CHECK_EQ(syscall(SYS_io_getevents, context, 1, 4, events, &(struct timespec){0, 1000}), 0);
    CHECK_EQ(pthread_create(&collector, NULL, collect_one, NULL), 0);
    CHECK_EQ(submit(&request), 1);
    CHECK_EQ(pthread_join(collector, NULL), 0);
    CHECK(events[0].data == 7 && events[0].obj == (uintptr_t)&request && events[0].res == sizeof written);

    request.aio_lio_opcode = IOCB_CMD_PREAD, request.aio_buf = (uintptr_t)found, request.aio_offset = 4;
    request.aio_flags = IOCB_FLAG_RESFD, request.aio_resfd = counter;
    eventfd_t count;
    CHECK(submit(&request) == 1 && eventfd_read(counter, &count) == 0 && count == 1);
    collect_one(NULL);
    CHECK(events[0].res == sizeof written - 1 && memcmp(written, found, sizeof written - 1) == 0);

    request.aio_fildes = 999;
    CHECK_ERRNO(submit(&request), EBADF);
    CHECK_EQ(syscall(SYS_io_destroy, context), 0);
    CHECK_ERRNO(submit(&request), EINVAL);
}

struct ring {
    unsigned id, slots, head, tail, magic, compatible_features, incompatible_features, header_length;
    struct io_event events[];
};

static int ends[2];

static volatile struct ring *set_up(unsigned capacity) {
    CHECK(syscall(SYS_io_setup, capacity, &context) == 0 && pipe(ends) == 0);
    return (struct ring *)context;
}

static struct iocb *request_for(int operation, int fd, uintptr_t argument, size_t length) {
    struct iocb *request = calloc(1, sizeof *request);
    *request = (struct iocb){.aio_lio_opcode = operation, .aio_fildes = fd, .aio_buf = argument, .aio_nbytes = length};
    return request;
}

static struct iocb *poll_of(int fd, int wanted) { return request_for(IOCB_CMD_POLL, fd, wanted, 0); }

static long long next_result(struct iocb *request) {
    CHECK_EQ(syscall(SYS_io_getevents, context, 1, 1, events, NULL), 1);
    CHECK(events[0].obj == (uintptr_t)request && events[0].data == request->aio_data);
    return events[0].res;
}

static long results_now(void) { return syscall(SYS_io_getevents, context, 1, 4, events, &(struct timespec){0}); }

// With no call, as a reactor does.
static struct io_event take_from(volatile struct ring *ring) {
    while (ring->head == ring->tail) continue;
    struct io_event event = ring->events[ring->head];
    ring->head = (ring->head + 1) % ring->slots;
    return event;
}

TEST(results_go_round_a_ring_that_the_program_and_the_call_both_take_from) {
    volatile struct ring *ring = set_up(4);
    CHECK(ring->magic == 0xa10a10a1 && ring->incompatible_features == 0 && ring->header_length == sizeof *ring);
    struct iocb *request = poll_of(ends[1], POLLOUT), **many = calloc(ring->slots, sizeof *many);
    for (unsigned i = 0; i < ring->slots; i++) many[i] = poll_of(ends[1], POLLOUT), many[i]->aio_data = i;
    struct io_event *all = calloc(ring->slots, sizeof *all);
    // Linux may keep some slots for its other CPUs.
    for (int round = 0; round < 5; round++) {
        long count = syscall(SYS_io_submit, context, ring->slots, many);
        CHECK(count >= 4 && count < ring->slots);
        CHECK(take_from(ring).data == 0 && next_result(many[1]) == POLLOUT && take_from(ring).data == 2);
        CHECK_ERRNO(syscall(SYS_io_getevents, context, 1, 1, bad_pointer, NULL), EFAULT);
        CHECK_EQ(syscall(SYS_io_getevents, context, count - 3, ring->slots, all, NULL), count - 3);
        for (int i = 3; i < count; i++) CHECK_EQ(all[i - 3].data, i);
    }
    CHECK(submit(request) == 1 && take_from(ring).res == POLLOUT && results_now() == 0);
    await_child(IN_CHILD(CHECK_ERRNO(submit(request), EINVAL)));
}

TEST(a_poll_ends_once_when_another_process_makes_its_file_ready) {
    volatile struct ring *ring = set_up(4);
    struct iocb *request = poll_of(ends[0], POLLIN);
    CHECK(submit(request) == 1 && results_now() == 0);
    pid_t writer = IN_CHILD(usleep(20000); CHECK_EQ(write(ends[1], "x", 1), 1));
    CHECK(take_from(ring).res & POLLIN);
    await_child(writer);
    CHECK(write(ends[1], "x", 1) == 1 && results_now() == 0);
    CHECK(submit(request) == 1 && next_result(request) == POLLIN);
}

TEST(timers_sockets_and_epolls_can_be_polled_and_counted) {
    volatile struct ring *ring = set_up(4);
    int timer = timerfd_create(CLOCK_MONOTONIC, 0), counter = eventfd(0, 0), epoll = epoll_create1(0);
    struct iocb *request = poll_of(timer, POLLIN);
    request->aio_flags = IOCB_FLAG_RESFD, request->aio_resfd = counter;
    const struct itimerspec soon = {.it_value = {0, 20000000}};
    eventfd_t count;
    CHECK(submit(request) == 1 && timerfd_settime(timer, 0, &soon, NULL) == 0);
    CHECK(eventfd_read(counter, &count) == 0 && count == 1 && next_result(request) & POLLIN);
    CHECK(timerfd_settime(timer, 0, &soon, NULL) == 0 && submit(request) == 1 && take_from(ring).res & POLLIN);

    struct sockaddr_in name = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    int door = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(door, (void *)&name, sizeof name) == 0 && listen(door, 1) == 0);
    CHECK_EQ(getsockname(door, (void *)&name, &(socklen_t){sizeof name}), 0);
    CHECK(submit(request = poll_of(door, POLLIN)) == 1 && results_now() == 0);
    CHECK(connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&name, sizeof name) == 0 && next_result(request) & POLLIN);

    CHECK_EQ(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){.events = EPOLLIN}), 0);
    CHECK(submit(request = poll_of(epoll, POLLIN)) == 1 && results_now() == 0);
    CHECK(write(ends[1], "x", 1) == 1 && next_result(request) & POLLIN);
}

TEST(a_poll_keeps_its_file_until_it_is_cancelled_or_its_context_ends) {
    set_up(4);
    struct iocb *request = poll_of(ends[1], POLLIN);
    struct pollfd reader = {ends[0], POLLIN, 0};
    CHECK(submit(request) == 1 && close(ends[1]) == 0 && poll(&reader, 1, 10) == 0);
    CHECK_ERRNO(syscall(SYS_io_cancel, context, request, events), EINPROGRESS);
    CHECK(next_result(request) == 0 && poll(&reader, 1, -1) == 1);
    CHECK_ERRNO(syscall(SYS_io_cancel, context, request, events), EINVAL);
    CHECK(submit(request = poll_of(ends[0], POLLPRI)) == 1 && next_result(request) == POLLHUP);

    CHECK(pipe(ends) == 0 && submit(poll_of(ends[1], POLLIN)) == 1 && close(ends[1]) == 0);
    CHECK(syscall(SYS_io_destroy, context) == 0 && read(ends[0], events, 1) == 0);
    context = 0;
    CHECK_EQ(pipe(ends), 0);
    await_child(IN_CHILD(CHECK(syscall(SYS_io_setup, 4, &context) == 0 && submit(poll_of(ends[1], POLLIN)) == 1)));
    CHECK(close(ends[1]) == 0 && read(ends[0], events, 1) == 0);
}

static char letters[4];
static struct iocb *pair[2];

static long submit_pair(void) { return syscall(SYS_io_submit, context, 2, pair); }

static void ignore(int signal) { (void)signal; }

TEST(a_read_of_a_pipe_waits_within_the_submission) {
    set_up(4);
    struct iovec pieces[] = {{letters, 1}, {letters + 2, 2}};
    pair[0] = request_for(IOCB_CMD_PWRITE, open("/dev/null", O_WRONLY), (uintptr_t)"abc", 3);
    pair[1] = request_for(IOCB_CMD_PREADV, ends[0], (uintptr_t)pieces, 2);
    struct caller *submitter = start_sleeper(submit_pair);
    CHECK(write(ends[1], "xy", 2) == 2 && result_of(submitter) == 2);
    CHECK(next_result(pair[0]) == 3 && next_result(pair[1]) == 2 && !memcmp(letters, "x\0y", 4));

    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL);
    submitter = start_sleeper(submit_pair);
    CHECK(pthread_kill(submitter->thread, SIGUSR1) == 0 && result_of(submitter) == 2);
    CHECK(next_result(pair[0]) == 3 && next_result(pair[1]) == -EINTR && results_now() == 0);
    CHECK(fcntl(ends[0], F_SETFL, O_NONBLOCK) == 0 && submit(pair[1]) == 1 && next_result(pair[1]) == -EAGAIN);
}

TEST(a_wait_for_results_can_let_a_signal_in) {
    set_up(4);
    sigset_t all, none;
    sigfillset(&all), sigemptyset(&none), signal(SIGUSR1, ignore);
    CHECK(sigprocmask(SIG_BLOCK, &all, NULL) == 0 && raise(SIGUSR1) == 0);
    struct { sigset_t *mask; size_t size; } during = {&all, 8};
    CHECK_EQ(syscall(SYS_io_pgetevents, context, 1, 1, events, &(struct timespec){0, 1000000}, &during), 0);
    during.mask = &none;
    CHECK_ERRNO(syscall(SYS_io_pgetevents, context, 1, 1, events, NULL, &during), EINTR);
    CHECK(sigpending(&none) == 0 && !sigismember(&none, SIGUSR1));
    CHECK(sigprocmask(SIG_BLOCK, NULL, &none) == 0 && sigismember(&none, SIGUSR1));
}

TEST(bad_requests_are_refused_and_leave_no_result) {
    set_up(4);
    int file = make_file("file", "");
    CHECK_ERRNO(submit(poll_of(ends[0], 0x10000)), EINVAL);
    CHECK_ERRNO(submit(request_for(IOCB_CMD_POLL, ends[0], POLLIN, 1)), EINVAL);
    CHECK_ERRNO(submit(poll_of(file, POLLPRI)), EINVAL);
    CHECK_ERRNO(submit(request_for(IOCB_CMD_FSYNC, file, 0, 1)), EINVAL);
    CHECK_ERRNO(submit(request_for(IOCB_CMD_FSYNC, ends[0], 0, 0)), EINVAL);
    CHECK_ERRNO(submit(request_for(IOCB_CMD_NOOP, file, 0, 0)), EINVAL);
    CHECK_ERRNO(submit(request_for(IOCB_CMD_PREAD, ends[1], (uintptr_t)letters, 1)), EBADF);
    CHECK_ERRNO(submit(request_for(IOCB_CMD_PREAD, open(".", O_RDONLY), (uintptr_t)letters, 1)), EINVAL);
    CHECK_ERRNO(submit(&(struct iocb){.aio_fildes = file, .aio_reserved2 = 1}), EINVAL);
    CHECK_ERRNO(submit(&(struct iocb){.aio_fildes = file, .aio_offset = -1}), EINVAL);
    CHECK_ERRNO(submit(&(struct iocb){.aio_fildes = file, .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = file}), EINVAL);
    CHECK_EQ(results_now(), 0);
    struct iocb *request = request_for(IOCB_CMD_FDSYNC, file, 0, 0);
    CHECK(submit(request) == 1 && next_result(request) == 0);
}
