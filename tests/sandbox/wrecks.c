/* Attacks on the sandbox's own kernel and stub. They may end the sandbox, and must do nothing else.
 *
 * ATTEMPT counts from zero, and a case says "that was all" when it has no such attempt. */
#include "escapes.h"
#include "keys.h"

#include <pthread.h>
#include <sys/socket.h>
#include <ucontext.h>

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
    enum { CALLS = sizeof calls / sizeof *calls };
    unsigned char *sites[16];
    int count = 0;
    for (unsigned char *site = NULL; (site = call_site_after(site));) sites[count++] = site;
    CHECK(count >= 7);
    int attempt = attempt_of(count * CALLS);
    outcome_of(IN_CHILD(die_soon(); jump_to(sites[attempt / CALLS], calls[attempt % CALLS])));
}

/* Writes noise over some of the kernel's memory, a word between every few calls. */
static void scribble(unsigned long start, unsigned long length) {
    volatile unsigned long *words = (unsigned long *)(kernel() + start);
    unsigned long noise = attempt_of(6);
    take_every_key();
    for (int round = 0; round < 3000; round++) {
        noise = noise * 6364136223846793005 + 1442695040888963407;
        words[(noise >> 33) % (length / 8)] = round % 2 ? noise : noise >> 56;
        dprintf(1, "%d\n", close(open("/tmp/file", O_CREAT | O_RDWR, 0600)));
    }
}

TEST(scribbling_on_the_heap) { scribble(1 << 30, 256 << 10); }
TEST(scribbling_on_requests) { scribble(832 << 20, 256); }
TEST(scribbling_on_the_carriers) { scribble((576 << 20) + (64 << 10), 512); }

static void *scribble_on_stack(void *top) {
    take_every_key();
    enum { FRAME_AND_CALLS = 2 * PAGE };
    for (unsigned long noise = attempt_of(10);;) {
        noise = noise * 6364136223846793005 + 1442695040888963407;
        ((volatile unsigned long *)top)[-1 - (long)((noise >> 33) % (FRAME_AND_CALLS / 8))] = noise;
    }
}

/* Another thread changes the frames while the host and the kernel use them. Writable code is never patched. */
TEST(scribbling_on_the_signal_frames) {
    attempt_of(10);
    long (*traps)(void) = mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(traps, "\xb8\x6e\x00\x00\x00\x0f\x05\xc3", 8); /* getppid */
    char *top = carrier_stack(kernel(), 0);
    die_soon();
    CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, scribble_on_stack, top), 0);
    for (;;) traps();
}

static void spin(void) {
    for (;;) __asm__ volatile("");
}

/* Returns through the stub from a forged frame, which blocks the host's signals, and then never stops. */
TEST(deafening_the_stub) {
    unsigned char *returns = memmem(stub(), PAGE, "\xb8\x0f\x00\x00\x00\x0f\x05", 7);
    CHECK(returns);
    attempt_of(1);
    static ucontext_t forged;
    forged.uc_mcontext.gregs[REG_RIP] = (greg_t)spin;
    forged.uc_mcontext.gregs[REG_RSP] = (greg_t)__builtin_frame_address(0);
    forged.uc_mcontext.gregs[REG_CSGSFS] = 0x002b000000000033;
    memset(&forged.uc_sigmask, 0xff, 8);
    IN_CHILD({
        forged.uc_flags = 0;
        for (volatile int warm = 0; warm < 1; warm++) (void)*(volatile char *)spin;
        __asm__ volatile("mov %0, %%rsp; jmp *%1" : : "r"(&forged), "r"(returns) : "memory");
    });
    for (int i = 0; i < 20; i++) {
        usleep(5000);
        dprintf(1, "output, which can be released only when every thread has stopped\n");
    }
}

TEST(ending_the_host_process_of_a_sleeping_parent) {
    void (*exits)(void) = memmem(stub(), PAGE, "\xb8\xe7\x00\x00\x00\x0f\x05", 7);
    CHECK(exits);
    attempt_of(1);
    if (vfork() == 0) exits();
    puts("it went on");
}
