// What a signal's information says for each source, in a `siginfo_t` and through a signalfd.
#include "streams.h"

#include <mqueue.h>
#include <setjmp.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

// All but the signal's number, which is `ssi_signo`. What is left out is zero.
typedef struct signalfd_siginfo Expected;
enum { FOR_READING = POLLIN | POLLRDNORM, FOR_WRITING = POLLOUT | POLLWRNORM | POLLWRBAND };

static int is_by_signalfd;

// The members of a `siginfo_t` overlap, so those that are expected to be zero are not looked at.
static void compare(const siginfo_t *found, Expected it) {
    CHECK_EQ(found->si_signo, it.ssi_signo);
    CHECK_EQ(found->si_code, it.ssi_code);
    CHECK_EQ(found->si_errno, it.ssi_errno);
    if (it.ssi_pid || it.ssi_code == SI_KERNEL) CHECK(found->si_pid == (int)it.ssi_pid && found->si_uid == it.ssi_uid);
    if (it.ssi_status) CHECK_EQ(found->si_status, it.ssi_status);
    if (it.ssi_int) CHECK_EQ(found->si_int, it.ssi_int);
    if (it.ssi_band) CHECK_EQ(found->si_band, it.ssi_band);
    if (it.ssi_band) CHECK_EQ(found->si_fd, it.ssi_fd);
    if (it.ssi_tid) CHECK_EQ(found->si_timerid, it.ssi_tid);
    if (it.ssi_addr) CHECK_EQ((uintptr_t)found->si_addr, it.ssi_addr);
    if (it.ssi_arch) CHECK(found->si_arch == it.ssi_arch && found->si_syscall == it.ssi_syscall);
}

static void take(int line, int number, Expected it) {
    sigset_t set = {0};
    siginfo_t info;
    Expected found;
    sigaddset(&set, it.ssi_signo = number);
    dprintf(1, "line %d\n", line);
    if (!is_by_signalfd) return syscall(SYS_rt_sigtimedwait, &set, &info, NULL, 8), compare(&info, it);
    int fd = signalfd(-1, &set, 0);
    CHECK(read(fd, &found, sizeof found) == sizeof found && !close(fd));
    it.ssi_ptr = it.ssi_int, it.ssi_utime = found.ssi_utime, it.ssi_stime = found.ssi_stime;
    for (unsigned word = 0; word < sizeof it / sizeof(int); word++)
        if (((int *)&found)[word] != ((int *)&it)[word]) FAIL("word %d is %d, not %d", word, ((int *)&found)[word], ((int *)&it)[word]);
}

#define TAKE(number, code, ...) take(__LINE__, number, (Expected){.ssi_code = code, __VA_ARGS__})
#define FROM(pid) .ssi_pid = pid, .ssi_uid = getuid()

// Runs a case with each way of taking signals, as a user whose id is not zero.
#define IN_BOTH_WAYS(title)                                                      \
    static void title(void);                                                     \
    TEST(title) {                                                                \
        sigset_t all;                                                            \
        CHECK(!sigfillset(&all) && !sigprocmask(SIG_BLOCK, &all, NULL) && !chmod(".", 0777)); \
        for (; is_by_signalfd < 2; is_by_signalfd++) reap(IN_CHILD(CHECK(getuid() || !setuid(1234)); title())); \
    }                                                                            \
    static void title(void)

IN_BOTH_WAYS(a_signal_from_a_process_names_it) {
    pid_t own = getpid(), child = IN_CHILD(kill(own, SIGUSR1));
    TAKE(SIGUSR1, SI_USER, FROM(child));
    raise(SIGUSR1), TAKE(SIGUSR1, SI_TKILL, FROM(own));
    sigqueue(own, SIGRTMIN, (union sigval){.sival_ptr = (void *)7}), TAKE(SIGRTMIN, SI_QUEUE, FROM(own), .ssi_int = 7);
    int process = syscall(SYS_pidfd_open, own, 0);
    syscall(SYS_pidfd_send_signal, process, SIGSEGV, NULL, 0), TAKE(SIGSEGV, SI_USER, FROM(own));
    CHECK_ERRNO(syscall(SYS_pidfd_send_signal, process, SIGUSR1, &(siginfo_t){.si_signo = SIGUSR2, .si_code = SI_QUEUE}, 0), EINVAL);
}

static void queue(int number, siginfo_t info) { CHECK_EQ(syscall(SYS_rt_sigqueueinfo, getpid(), number, &info), 0); }

IN_BOTH_WAYS(the_code_of_a_queued_signal_says_which_members_count) {
    queue(SIGUSR1, (siginfo_t){.si_code = SI_ASYNCIO, .si_errno = 3, ._sifields._rt = {4, 5, {.sival_ptr = (void *)6}}});
    TAKE(SIGUSR1, SI_ASYNCIO, .ssi_errno = 3, .ssi_pid = 4, .ssi_uid = 5, .ssi_int = 6);
    queue(SIGUSR1, (siginfo_t){.si_code = SI_USER, ._sifields._rt = {4, 0, {.sival_ptr = (void *)6}}}), TAKE(SIGUSR1, SI_USER, .ssi_pid = 4);
    queue(SIGUSR1, (siginfo_t){.si_code = 20, .si_pid = 4, .si_uid = 5}), TAKE(SIGUSR1, 20, .ssi_pid = 4, .ssi_uid = 5);
    queue(SIGUSR1, (siginfo_t){.si_code = SI_SIGIO, .si_band = 4, .si_fd = 5}), TAKE(SIGUSR1, SI_SIGIO, .ssi_band = 4, .ssi_fd = 5);
    queue(SIGFPE, (siginfo_t){.si_code = FPE_INTDIV, .si_addr = (void *)4}), TAKE(SIGFPE, FPE_INTDIV, .ssi_addr = 4);
    queue(SIGBUS, (siginfo_t){.si_code = BUS_MCEERR_AO, .si_addr = (void *)4, .si_addr_lsb = 12});
    TAKE(SIGBUS, BUS_MCEERR_AO, .ssi_addr = 4, .ssi_addr_lsb = 12);
    queue(SIGSYS, (siginfo_t){.si_code = 1, .si_call_addr = (void *)4, .si_syscall = 5, .si_arch = 6});
    TAKE(SIGSYS, 1, .ssi_call_addr = 4, .ssi_syscall = 5, .ssi_arch = 6);
}

IN_BOTH_WAYS(a_childs_signal_says_what_became_of_it) {
    pid_t child = IN_CHILD(_exit(3));
    TAKE(SIGCHLD, CLD_EXITED, FROM(child), .ssi_status = 3);
    child = IN_CHILD(for (;;) pause());
    kill(child, SIGSTOP), TAKE(SIGCHLD, CLD_STOPPED, FROM(child), .ssi_status = SIGSTOP);
    kill(child, SIGCONT), TAKE(SIGCHLD, CLD_CONTINUED, FROM(child), .ssi_status = SIGCONT);
    kill(child, SIGKILL), TAKE(SIGCHLD, CLD_KILLED, FROM(child), .ssi_status = SIGKILL);
    siginfo_t info = {.si_utime = 77};
    CHECK(!waitid(P_PID, child, &info, WEXITED) && info.si_utime == 77);
    compare(&info, (Expected){SIGCHLD, 0, CLD_KILLED, FROM(child), .ssi_status = SIGKILL});
}

IN_BOTH_WAYS(the_signal_for_a_parents_death_names_the_parent) {
    int ends[2];
    CHECK(!pipe(ends) && !prctl(PR_SET_CHILD_SUBREAPER, 1));
    reap(IN_CHILD({
        pid_t parent = getpid();
        IN_CHILD(prctl(PR_SET_PDEATHSIG, SIGUSR1), put(ends[1], "x"), TAKE(SIGUSR1, SI_USER, FROM(parent)));
        expect(ends[0], "x");
    }));
    int status;
    CHECK(wait(&status) > 0 && status == 0);
}

IN_BOTH_WAYS(a_timers_signal_names_it) {
    int timer;
    struct sigevent event = {.sigev_signo = SIGRTMIN, .sigev_value.sival_ptr = (void *)9};
    for (int count = 0; count < 2; count++) CHECK_EQ(syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer), 0);
    CHECK_EQ(syscall(SYS_timer_settime, timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL), 0);
    TAKE(SIGRTMIN, SI_TIMER, .ssi_tid = timer, .ssi_int = 9);
    CHECK(!syscall(SYS_timer_create, CLOCK_MONOTONIC, NULL, &timer) && !syscall(SYS_timer_settime, timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL));
    TAKE(SIGALRM, SI_TIMER, .ssi_tid = timer, .ssi_int = timer);
    ualarm(1, 0), TAKE(SIGALRM, SI_KERNEL);
}

IN_BOTH_WAYS(a_refused_write_signals_as_if_from_the_writer) {
    int ends[2], file = creat("f", 0600);
    CHECK(!pipe(ends) && !close(ends[0]) && write(ends[1], "x", 1) < 0);
    TAKE(SIGPIPE, SI_USER, FROM(getpid()));
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !close(ends[0]) && write(ends[1], "x", 1) < 0);
    TAKE(SIGPIPE, SI_USER, FROM(getpid()));
    CHECK(!setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 20, 1 << 20}) && pwrite(file, "x", 1, 1 << 20) < 0);
    TAKE(SIGXFSZ, SI_USER, FROM(getpid()));
}

IN_BOTH_WAYS(a_message_queues_signal_names_the_sender) {
    char name[32];
    sprintf(name, "/information-%d", getpid());
    mqd_t queue = mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
    CHECK(!mq_unlink(name) && !mq_notify(queue, &(struct sigevent){.sigev_signo = SIGUSR1, .sigev_value.sival_ptr = (void *)5}));
    pid_t child = IN_CHILD(mq_send(queue, "", 1, 0));
    TAKE(SIGUSR1, SI_MESGQ, FROM(child), .ssi_int = 5);
}

IN_BOTH_WAYS(a_terminals_signals_are_the_kernels) {
    int master = posix_openpt(O_RDWR | O_NOCTTY);
    CHECK(!unlockpt(master) && setsid() > 0 && open(ptsname(master), O_RDWR) >= 0);
    put(master, "\3"), TAKE(SIGINT, SI_KERNEL);
    ioctl(master, TIOCSWINSZ, &(struct winsize){.ws_row = 7}), TAKE(SIGWINCH, SI_KERNEL);
    close(master), TAKE(SIGHUP, SI_KERNEL), TAKE(SIGCONT, SI_KERNEL);
}

static int drive(int fd, int number) {
    CHECK(!fcntl(fd, F_SETOWN, getpid()) && !fcntl(fd, F_SETSIG, number) && !fcntl(fd, F_SETFL, O_ASYNC));
    return fd;
}

IN_BOTH_WAYS(a_files_signal_names_its_descriptor_and_its_news) {
    int ends[2], fd;
    CHECK_EQ(pipe(ends), 0);
    drive(ends[0], 0), put(ends[1], "x"), TAKE(SIGIO, SI_KERNEL);
    drive(ends[0], SIGIO), put(ends[1], "x"), TAKE(SIGIO, POLL_IN, .ssi_fd = ends[0], .ssi_band = FOR_READING);
    drive(ends[0], SIGCHLD), put(ends[1], "x"), TAKE(SIGCHLD, SI_SIGIO, .ssi_fd = ends[0], .ssi_band = FOR_READING);
    drive(ends[1], SIGUSR1), expect(ends[0], "xxx"), TAKE(SIGUSR1, POLL_OUT, .ssi_fd = ends[1], .ssi_band = FOR_WRITING);
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    drive(ends[0], SIGRTMIN), put(ends[1], "x"), TAKE(SIGRTMIN, POLL_IN, .ssi_fd = ends[0], .ssi_band = FOR_READING);
    shutdown(ends[1], SHUT_WR), TAKE(SIGRTMIN, POLL_IN, .ssi_fd = ends[0], .ssi_band = FOR_READING);
    close(ends[1]), TAKE(SIGRTMIN, POLL_HUP, .ssi_fd = ends[0], .ssi_band = POLLHUP | POLLERR);
    inotify_add_watch(fd = drive(inotify_init(), SIGUSR2), ".", IN_ATTRIB);
    close(creat("f", 0600)), chmod("f", 0600), TAKE(SIGUSR2, POLL_IN, .ssi_fd = fd, .ssi_band = FOR_READING);
    int directory = open(".", O_RDONLY);
    CHECK(!fcntl(directory, F_SETSIG, SIGRTMAX) && !fcntl(fd = dup(directory), F_NOTIFY, DN_DELETE) && !unlink("f"));
    TAKE(SIGRTMAX, POLL_MSG, .ssi_fd = fd, .ssi_band = FOR_READING | POLLMSG);
}

IN_BOTH_WAYS(a_files_signal_names_the_descriptor_that_asked_for_signals) {
    int ends[2];
    CHECK_EQ(pipe(ends), 0);
    int asker = drive(dup(ends[0]), 0);
    drive(ends[0], SIGRTMIN), put(ends[1], "x"), TAKE(SIGRTMIN, POLL_IN, .ssi_fd = asker, .ssi_band = FOR_READING);
    CHECK(!fcntl(asker, F_SETFL, 0) && !ioctl(asker = dup(ends[0]), FIOASYNC, &(int){1}));
    put(ends[1], "x"), TAKE(SIGRTMIN, POLL_IN, .ssi_fd = asker, .ssi_band = FOR_READING);
}

IN_BOTH_WAYS(a_network_sockets_signal_names_its_news) {
    struct sockaddr_in address;
    int listener = drive(tcp_listener(&address), SIGRTMIN), client = socket(AF_INET, SOCK_STREAM, 0), server;
    CHECK_EQ(connect(client, ADDRESS(address)), 0);
    TAKE(SIGRTMIN, POLL_IN, .ssi_fd = listener, .ssi_band = FOR_READING);
    server = drive(accept(listener, NULL, NULL), SIGRTMIN + 1);
    put(client, "x"), TAKE(SIGRTMIN + 1, POLL_IN, .ssi_fd = server, .ssi_band = FOR_READING), expect(server, "x");
    drive(server, SIGRTMIN + 2), send(client, "!", 1, MSG_OOB), TAKE(SIGURG, SI_KERNEL);
    TAKE(SIGRTMIN + 2, POLL_PRI, .ssi_fd = server, .ssi_band = POLLPRI | POLLRDBAND);
    drive(client, SIGRTMIN + 3), shutdown(server, SHUT_WR), TAKE(SIGRTMIN + 3, POLL_IN, .ssi_fd = client, .ssi_band = FOR_READING);
    int receiver = drive(bound_socket(SOCK_DGRAM, &address), SIGRTMIN + 4), sender = drive(socket(AF_INET, SOCK_DGRAM, 0), SIGRTMIN + 5);
    CHECK_EQ(connect(sender, ADDRESS(address)), 0);
    put(sender, "x"), TAKE(SIGRTMIN + 4, POLL_IN, .ssi_fd = receiver, .ssi_band = FOR_READING);
    close(receiver), put(sender, "x"), TAKE(SIGRTMIN + 5, POLL_ERR, .ssi_fd = sender, .ssi_band = POLLERR);
}

static sigjmp_buf faulted;
static siginfo_t fault;
static uintptr_t faulting_instruction;

static void note_fault(int number, siginfo_t *info, void *context) {
    fault = *info, faulting_instruction = ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    siglongjmp(faulted, number);
}

#define FAULTS(statement, number, code, address)                                                             \
    do {                                                                                                     \
        sigaction(number, &(struct sigaction){.sa_sigaction = note_fault, .sa_flags = SA_SIGINFO}, NULL);    \
        if (!sigsetjmp(faulted, 1)) {                                                                        \
            statement;                                                                                       \
            FAIL("no fault");                                                                                \
        }                                                                                                    \
        CHECK(fault.si_signo == number && fault.si_code == code && fault.si_addr == (void *)(address));      \
        signal(number, SIG_DFL);                                                                             \
    } while (0)

TEST(a_fault_says_its_cause_and_its_address) {
    static volatile char *file, *closed;
    file = mmap(NULL, 4096, PROT_READ, MAP_SHARED, memfd_create("empty", 0), 0);
    closed = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    FAULTS(*(volatile char *)unmapped = 1, SIGSEGV, SEGV_MAPERR, unmapped);
    FAULTS((void)closed[5], SIGSEGV, SEGV_ACCERR, closed + 5);
    FAULTS((void)file[5], SIGBUS, BUS_ADRERR, file + 5);
    FAULTS(file[5] = 1, SIGSEGV, SEGV_ACCERR, file + 5);
    FAULTS(__asm__ volatile("hlt"), SIGSEGV, SI_KERNEL, NULL);
    FAULTS(__asm__ volatile("int3"), SIGTRAP, SI_KERNEL, NULL);
    FAULTS(__asm__ volatile("ud2"), SIGILL, ILL_ILLOPN, faulting_instruction);
    FAULTS(__asm__ volatile("xor %%ecx, %%ecx; div %%ecx" : : : "eax", "ecx", "edx"), SIGFPE, FPE_INTDIV, faulting_instruction);
}
