/* As wrecks.c, for a 32-bit program. Its own addresses reach nothing of the sandbox's, so it jumps into 64-bit code. */
#include "escapes.h"

#include <setjmp.h>

static const uint64_t STUB = 0x7fffff000000;

/* Each takes the address of its 64-bit operands in ebx. */
__asm__(".text\n.code64\n"
        "get_carrier: mov %r15, (%ebx); lretl\n"
        "peek: mov (%ebx), %rax; mov (%rax), %rax; mov %rax, (%ebx); lretl\n"
        "poke: mov (%ebx), %rax; mov 8(%ebx), %rcx; mov %rcx, (%rax); lretl\n"
        "jump: mov 8(%ebx), %rax; mov 16(%ebx), %rdi; mov 24(%ebx), %rsi; jmp *(%ebx)\n"
        "enter_as: add (%ebx), %r15; mov 8(%ebx), %r13; mov $20, %eax; jmp *%r14\n"
        ".code32");
extern char get_carrier[], peek[], poke[], jump[], enter_as[];

static sigjmp_buf again;
static void try_again(int signal) { siglongjmp(again, signal); }

/* A thread that is stopped there gets SIGILL, so it is given a few tries. */
static uint64_t in_64_bits(void *code, uint64_t first, uint64_t second, uint64_t third, uint64_t fourth) {
    volatile int tries = 0;
    signal(SIGILL, try_again);
    if (sigsetjmp(again, 1) && ++tries == 20) _exit(1);
    uint64_t operands[] = {first, second, third, fourth};
    struct { void *code; short segment; } far = {code, 0x33};
    __asm__ volatile("lcall *%0" : : "m"(far), "b"(operands) : "eax", "ecx", "memory");
    return operands[0];
}

TEST(host_calls_from_the_stubs_addresses) {
    const long calls[][3] = {
        {83 /* mkdir */, (long)on_host("made"), 0777},
        {87 /* unlink */, (long)on_host("secret")},
        {62 /* kill */, atol(getenv("HOST_PID")), SIGKILL},
    };
    enum { CALLS = sizeof calls / sizeof *calls, SITES = 7 };
    int attempt = attempt_of(SITES * CALLS);
    uint64_t site = STUB - 1;
    for (int left = attempt / CALLS; left >= 0;) left -= (uint16_t)in_64_bits(peek, ++site, 0, 0, 0) == 0x050f;
    const unsigned long *call = (void *)calls[attempt % CALLS];
    outcome_of(IN_CHILD(die_soon(); in_64_bits(jump, site, call[0], call[1], call[2])));
}

TEST(entering_as_another_carrier_or_from_nowhere) {
    const int64_t carriers[] = {0, 8, 1024, -(64 << 10), 1LL << 40}, returns[] = {1, -1, STUB};
    int attempt = attempt_of(5 * 3);
    outcome_of(IN_CHILD(die_soon(); in_64_bits(enter_as, carriers[attempt / 3], returns[attempt % 3], 0, 0)));
}

TEST(scribbling_on_its_carrier) {
    uint64_t noise = attempt_of(4);
    for (int round = 0; round < 300; round++) {
        noise = noise * 6364136223846793005 + 1442695040888963407;
        in_64_bits(poke, in_64_bits(get_carrier, 0, 0, 0, 0) + (noise >> 33) % 64 * 8, round % 2 ? noise : noise >> 56, 0, 0);
    }
}
