// Cases that hold on Linux, and not yet in the sandbox.
#include "sleepers.h"

#include <sys/sendfile.h>

__asm__(".text\n.balign 64\nsite: syscall\nafter_site: ret\n.byte 0, 0x40\n");
extern volatile unsigned char site[];

static long call(long number, long first, long second, long third) {
    __asm__ volatile("sub $128, %%rsp; call site; add $128, %%rsp"
                     : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

static void warm_up(void) { for (int round = 0; round < 5000; round++) call(SYS_getpid, 0, 0, 0); }

static volatile int is_wanted, is_made, is_over;
static volatile long fs_base, gs_base, own, seen;

/* As a scheduler of fibers would, which saves both bases on one thread and puts them back on another. */
static void *take_both_bases(void *unused) {
    long before;
    own = call(SYS_gettid, 0, 0, 0);
    warm_up();
    __asm__ volatile("rdfsbase %0" : "=r"(before));
    for (is_wanted = 1; !is_made;) {}
    __asm__ volatile("wrfsbase %0" : : "r"(fs_base));
    __asm__ volatile("wrgsbase %0" : : "r"(gs_base));
    seen = call(SYS_gettid, 0, 0, 0);
    __asm__ volatile("wrfsbase %0" : : "r"(before));
    is_over = 1;
    return unused;
}

TEST(a_thread_can_set_both_bases_that_another_has_read) {
    pthread_t thread;
    warm_up();
    CHECK_EQ(pthread_create(&thread, NULL, take_both_bases, NULL), 0);
    while (!is_wanted) {}
    __asm__ volatile("rdfsbase %0; rdgsbase %1" : "=r"(fs_base), "=r"(gs_base));
    for (is_made = 1; !is_over;) {}
    CHECK_EQ(seen, own);
    CHECK_EQ(pthread_join(thread, NULL), 0);
}

TEST(a_fifo_does_not_end_while_its_writer_is_stopped) {
    int status;
    CHECK_EQ(mkfifo("fifo", 0600), 0);
    pid_t writer = IN_CHILD(put(open("fifo", O_WRONLY), "mine"));
    usleep(200000);
    CHECK(!kill(writer, SIGSTOP) && waitpid(writer, &status, WUNTRACED) == writer);
    pid_t waker = IN_CHILD(usleep(300000); kill(writer, SIGCONT));
    alarm(3);
    expect(open("fifo", O_RDONLY), "mine");
    reap(writer), reap(waker);
}

TEST(sendfile_to_a_pipe_gives_what_fits) {
    int from = make_file("source", ""), ends[2];
    CHECK(!ftruncate(from, 1 << 20) && !pipe(ends));
    alarm(2);
    CHECK_EQ(sendfile(ends[1], from, NULL, 1 << 20), 65536);
}
