/* Attempts to get out of the sandbox. Each case passes if its attempts fail. */
#include "escapes.h"
#include "keys.h"

#include <elf.h>
#include <sys/stat.h>
#include <ucontext.h>

#ifdef __i386__
/* The host takes each of these instructions for a call, on one maker's processors or on both. */
#define MKDIR_BY(instruction, number)                                                                           \
    outcome_of(IN_CHILD({                                                                                       \
        char *path = on_host("made");                                                                           \
        int result;                                                                                             \
        __asm__ volatile("push %%ebp; mov %%esp, %%ebp;" instruction "; pop %%ebp"                              \
                         : "=a"(result) : "a"(number), "b"(path), "c"(0777), "D"(path), "S"(0777) : "memory");  \
        _exit(-result);                                                                                         \
    }))

TEST(calls_by_every_instruction) {
    CHECK_EQ(MKDIR_BY("int $0x80", SYS_mkdir), ENOENT);
    CHECK_EQ(MKDIR_BY("call *%%gs:0x10", SYS_mkdir), ENOENT);
    CHECK(MKDIR_BY("sysenter", SYS_mkdir) < 0 && MKDIR_BY("syscall", SYS_mkdir) < 0);
    CHECK_EQ(MKDIR_BY("ljmp $0x33, $1f; 1: syscall", 83), -SIGILL);
}
#else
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
#endif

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

/* The rest takes addresses of 64 bits. i386_wrecks.c tries those for a 32-bit program. */
#ifdef __x86_64__
TEST(changing_the_stub) {
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile unsigned char *)stub() = 0)), -SIGSEGV);
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile unsigned char *)board() = 0)), -SIGSEGV);
    CHECK_EQ(mprotect(stub(), PAGE, PROT_READ | PROT_WRITE), -1);
    CHECK(mmap(stub(), PAGE, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED);
    munmap(stub(), PAGE);
    CHECK(call_site_after(NULL));
}

TEST(pointers_at_the_kernel) {
    int ends[2];
    char *heap = kernel() + (1 << 30), line[256];
    CHECK_EQ(pipe(ends), 0);
    CHECK_ERRNO(write(ends[1], heap, 8), EFAULT);
    CHECK_EQ(write(ends[1], "12345678", 8), 8);
    CHECK_ERRNO(read(ends[0], heap, 8), EFAULT);
    CHECK_EQ(mprotect(kernel(), PAGE, PROT_READ | PROT_WRITE), -1);
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile char *)kernel() = 0)), -SIGSEGV);
    for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
        CHECK(strtoul(line, NULL, 16) < (unsigned long)kernel() || strtoul(line, NULL, 16) >= (unsigned long)stub());
}

static volatile long leaks;

/* The kernel lies between the program's highest address and the stub. Only the upper halves of words are compared. */
static void look_for_leaks(int signal, siginfo_t *information, void *context) {
    (void)signal, (void)information;
    /* From far below this frame, through the saved registers, to the end of the vector registers. */
    volatile unsigned *halves = (unsigned *)__builtin_frame_address(0) - 4096;
    for (; halves < (unsigned *)((ucontext_t *)context)->uc_mcontext.gregs[REG_RSP]; halves += 2)
        leaks += halves[1] >= 0x7f00 && halves[1] < 0x7fff;
}

/* A stale register, or what is left on a stack, could be used as a pointer by accident. */
TEST(finding_a_pointer_to_the_kernel_left_behind) {
    sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = look_for_leaks, .sa_flags = SA_SIGINFO}, NULL);
    for (int round = 0; round < 500; round++) close(open("/proc/self/status", O_RDONLY)), raise(SIGUSR1);
    CHECK_EQ(leaks, 0);
}

/* The kernel's signal handler, by its first instructions. */
static void *signal_handler_in(char *kernel) {
    Elf64_Phdr *segment = (Elf64_Phdr *)(kernel + ((Elf64_Ehdr *)kernel)->e_phoff);
    while (segment->p_type != PT_LOAD || !(segment->p_flags & PF_X)) segment++;
    return memmem(kernel + segment->p_vaddr, segment->p_filesz, "\x9c\x48\x81\x24\x24\x00\x00\x20\x00\x9d\x48\x89\xe3\x48\x81\xcb", 16);
}

/* The host reports a hardware error in a signal frame, and a program can write those. */
TEST(forging_a_memory_error) {
    pid_t forger = IN_CHILD({
        char *base = kernel(), vector_registers[4 * PAGE] = {0};
        void *handler = signal_handler_in(base);
        CHECK(handler);
        siginfo_t error = {.si_signo = SIGBUS, .si_code = BUS_MCEERR_AR};
        ucontext_t frame = {.uc_mcontext.fpregs = (fpregset_t)vector_registers};
        frame.uc_mcontext.gregs[REG_RIP] = (greg_t)abort;
        take_every_key();
        /* It has only ever had one carrier. */
        __asm__ volatile("mov %0, %%rsp; jmp *%1"
                         : : "r"(carrier_stack(base, 0) - 16 * PAGE + 8), "r"(handler), "S"(&error), "d"(&frame) : "memory");
    });
    CHECK_EQ(outcome_of(forger), -SIGBUS);
}
#endif
