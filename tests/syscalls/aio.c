// Linux's own asynchronous I/O.
#include "files.h"

#include <linux/aio_abi.h>
#include <pthread.h>
#include <sys/eventfd.h>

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
