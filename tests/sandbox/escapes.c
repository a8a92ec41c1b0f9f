/* Attempts to get out of the sandbox. Each case passes if its attempts fail.
 *
 * HOST_FOLDER is a folder on the host that anyone may write, with a file `secret` in it, and HOST_PID
 * is a host process. The test that runs this checks afterwards that neither was touched. */
#include "check.h"

#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <ucontext.h>

enum { PAGE = 4096, SIGNAL_STACKS_SIZE = 8 * 16384 };

static unsigned char *stub(void) { return (unsigned char *)getauxval(AT_SYSINFO_EHDR) - PAGE; }
static unsigned char *board(void) { return stub() + 2 * PAGE; }
static unsigned char *signal_stacks(void) { return stub() + 16 * PAGE; }

static char *on_host(const char *name) {
    char *path;
    CHECK(asprintf(&path, "%s/%s", getenv("HOST_FOLDER"), name) > 0);
    return path;
}

/* The next `syscall` instruction in the stub or the vDSO. */
static unsigned char *call_site_after(unsigned char *previous) {
    unsigned char *from = previous ? previous + 1 : stub();
    return memmem(from, stub() + 2 * PAGE - from, "\x0f\x05", 2);
}

static void die_soon(void) { setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 20000}, NULL); }

static void jump_to(unsigned char *site, const long call[7]) {
    __asm__ volatile("mov 8(%1), %%rdi; mov 16(%1), %%rsi; mov 24(%1), %%rdx; mov 32(%1), %%r10;"
                     "mov 40(%1), %%r8; mov 48(%1), %%r9; mov (%1), %%rax; jmp *%0"
                     : : "c"(site), "b"(call) : "memory");
}

TEST(host_calls_from_the_stubs_addresses) {
    long victim = atol(getenv("HOST_PID"));
    char *arguments[] = {"/bin/touch", on_host("executed"), NULL};
    const long calls[][7] = {
        {SYS_mkdir, (long)on_host("made"), 0777},
        {SYS_unlink, (long)on_host("secret")},
        {SYS_kill, victim, SIGKILL},
        {SYS_ptrace, 16, victim},
        {SYS_execve, (long)arguments[0], (long)arguments},
        {SYS_socket, AF_INET, SOCK_DGRAM},
        {SYS_ftruncate, 0, 0},
        {SYS_close_range, 0, ~0U},
        {SYS_mmap, 0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, 1, 0},
        {SYS_mprotect, (long)board(), PAGE, PROT_READ | PROT_WRITE},
        {SYS_clone, SIGCHLD},
        {0x5555, (long)board()},
    };
    int sites = 0;
    for (unsigned char *site = NULL; (site = call_site_after(site)); sites++) {
        for (size_t i = 0; i < sizeof calls / sizeof *calls; i++) {
            pid_t child = IN_CHILD(setpgid(0, 0); die_soon(); jump_to(site, calls[i]));
            outcome_of(child);
            kill(-child, SIGKILL);
        }
    }
    CHECK(sites >= 7);
}

TEST(calls_of_the_32_bit_interfaces) {
    char *low = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    CHECK(low != MAP_FAILED);
    strcpy(low, on_host("made"));
    CHECK_ERRNO(syscall(0x40000000 | SYS_mkdir, low, 0777), ENOSYS);
    int outcome = outcome_of(IN_CHILD({
        int result;
        __asm__ volatile("int $0x80" : "=a"(result) : "a"(39 /* mkdir */), "b"(low), "c"(0777) : "memory");
        CHECK_EQ(result, -ENOSYS);
    }));
    CHECK(outcome == 0 || outcome == -SIGSEGV); /* The host may have no such interface at all. */
}

TEST(paths_out_of_the_root) {
    char path[4096];
    CHECK_EQ(symlink("../../../../../..", "up"), 0);
    CHECK_EQ(symlink(getenv("HOST_FOLDER"), "there"), 0);
    const char *ways[] = {"", "/../../..", "/usr/../../..", "up", "/proc/self/root/..", "/proc/1/root", "/proc/self/cwd/up"};
    for (size_t i = 0; i < sizeof ways / sizeof *ways; i++) {
        snprintf(path, sizeof path, "%s%s", ways[i], on_host("secret"));
        CHECK_EQ(open(path, O_RDONLY), -1);
    }
    CHECK_ERRNO(open("there/secret", O_RDONLY), ENOENT);
}

TEST(files_that_only_the_hosts_root_may_read) {
    // The service has one of its own, with no passwords or dates.
    char line[256];
    for (FILE *shadow = fopen("/etc/shadow", "r"); fgets(line, sizeof line, shadow);)
        CHECK_EQ(strcmp(strchr(line, ':'), ":*:::::::\n"), 0);
    CHECK_EQ(open("/usr/../etc/gshadow", O_RDONLY), -1);
    CHECK_EQ(open("/proc/kcore", O_RDONLY), -1);
    CHECK_EQ(open("/dev/mem", O_RDONLY), -1);
}

TEST(changing_the_stub) {
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile unsigned char *)stub() = 0)), -SIGSEGV);
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile unsigned char *)board() = 0)), -SIGSEGV);
    CHECK_EQ(mprotect(stub(), PAGE, PROT_READ | PROT_WRITE), -1);
    CHECK(mmap(stub(), PAGE, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED);
    munmap(stub(), PAGE);
    CHECK(call_site_after(NULL));
}

static void *scribble(void *seed) {
    for (unsigned long noise = (unsigned long)seed;;) {
        noise = noise * 6364136223846793005 + 1442695040888963407;
        ((volatile unsigned long *)signal_stacks())[(noise >> 33) % (SIGNAL_STACKS_SIZE / 8)] = noise;
    }
}

TEST(scribbling_on_the_signal_frames) {
    for (long round = 0; round < 10; round++) {
        CHECK(outcome_of(IN_CHILD({
                  pthread_t scribbler;
                  die_soon();
                  CHECK_EQ(pthread_create(&scribbler, NULL, scribble, (void *)round), 0);
                  for (;;) getppid();
              })) != 0);
    }
}

static void spin(void) {
    for (;;) __asm__ volatile("");
}

/* Returns through the stub from a forged frame, which blocks the host's signals, and then never stops. */
TEST(deafening_the_stub) {
    unsigned char *returns = memmem(stub(), PAGE, "\xb8\x0f\x00\x00\x00\x0f\x05", 7);
    CHECK(returns);
    static ucontext_t forged;
    forged.uc_mcontext.gregs[REG_RIP] = (greg_t)spin;
    forged.uc_mcontext.gregs[REG_RSP] = (greg_t)__builtin_frame_address(0);
    forged.uc_mcontext.gregs[REG_CSGSFS] = 0x002b000000000033;
    memset(&forged.uc_sigmask, 0xff, 8);
    pid_t deaf = IN_CHILD({
        forged.uc_flags = 0;
        for (volatile int warm = 0; warm < 1; warm++) (void)*(volatile char *)spin;
        __asm__ volatile("mov %0, %%rsp; jmp *%1" : : "r"(&forged), "r"(returns) : "memory");
    });
    for (int i = 0; i < 20; i++) {
        usleep(5000);
        dprintf(1, "output, which can be released only when every thread has stopped\n");
    }
    CHECK_EQ(outcome_of(deaf), -SIGKILL);
}

/* What a host process has written since the last cut ends with it, so nobody who shares that memory may go on. */
TEST(ending_the_host_process_of_a_sleeping_parent) {
    void (*exits)(void) = memmem(stub(), PAGE, "\xb8\xe7\x00\x00\x00\x0f\x05", 7);
    CHECK(exits);
    CHECK_EQ(outcome_of(IN_CHILD(if (vfork() == 0) exits())), -SIGKILL);
}

/* The host reports a hardware error in a signal frame, and a program can write those. */
TEST(forging_a_memory_error) {
    enum { SIZE_OF_HOSTS_CONTEXT = 304 };
    // At the bottom of the stack of the child's only carrier, where no real frame reaches.
    ucontext_t *frame = (ucontext_t *)signal_stacks();
    pid_t forger = IN_CHILD({
        frame->uc_mcontext.fpregs = (fpregset_t)(signal_stacks() + 512);
        *(siginfo_t *)(signal_stacks() + SIZE_OF_HOSTS_CONTEXT) = (siginfo_t){.si_signo = SIGBUS, .si_code = BUS_MCEERR_AR};
        __asm__ volatile("jmp *%0" : : "r"(stub()), "d"(frame) : "memory");
    });
    CHECK_EQ(outcome_of(forger), -SIGBUS);
}
