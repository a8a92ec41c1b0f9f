/* Damages its own sandbox on request. It answers each letter on its input with one letter. */
#define _GNU_SOURCE
#include "../sandbox/keys.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <string.h>
#include <sys/auxv.h>
#include <unistd.h>

enum { PAGE = 4096, HEAP_SEARCHED = 64 << 20 };

/* No input is known that makes the kernel fail, so this leaves through the stub, behind the kernel's back. */
static void *way_out(void) {
    char *stub = (char *)getauxval(AT_SYSINFO_EHDR) - PAGE;
    return memmem(stub, PAGE, "\xb8\xe7\x00\x00\x00\x0f\x05", 7);
}

/* Once a call site is patched, the gs base points into this. Each sandbox has it at a random address. */
static unsigned long carriers_area(void) {
    unsigned long base;
    __asm__ volatile("rdgsbase %0" : "=r"(base));
    return base & -(1ul << 20);
}

static unsigned long await_carriers_area(void) {
    unsigned long area;
    do close(-1);
    while (!(area = carriers_area()));
    return area;
}

static char *kernels_heap(void) {
    return (char *)await_carriers_area() + (272 << 20) + (1 << 30);
}

/* Fails on an `f`, and leaves it unread. A cut can come just after any call, so what an earlier sandbox saw doesn't count. */
static void fail_at_sight(int client, void (*end_the_host_process)(void)) {
    for (char letter;;) {
        unsigned long area = await_carriers_area();
        if (recv(client, &letter, 1, MSG_PEEK) != 1 || letter != 'f') return;
        if (carriers_area() == area) end_the_host_process();
    }
}

/* Changes the first letter of a text, wherever the kernel has it, unless that faults. */
static void stray_onto(const char *text) {
    char *at = kernels_heap(), *end = at + HEAP_SEARCHED;
    signal(SIGSEGV, jump_back);
    if (sigsetjmp(faulted, 1) == 0)
        while ((at = memmem(at, end - at, text, strlen(text)))) *at = '?';
}

/* In MiB from the kernel's base: its code and statics, and the start of each of its mail's buffers. */
static const long statics_and_mail[4][2] = {{0, 258}, {513, 514}, {832, 833}, {896, 897}}, stacks[4][2] = {{384, 448}};

/* Counts the pages that can be written there. */
static char count_open_pages(const long parts[4][2]) {
    static volatile long part, at, open;
    char *base = kernels_heap() - (1 << 30);
    signal(SIGSEGV, jump_back);
    for (part = 0; part < 4; part++)
        for (at = parts[part][0] << 20; at < parts[part][1] << 20; at += 16 * PAGE)
            if (sigsetjmp(faulted, 1) == 0) {
                __asm__ volatile("lock orb $0, %0" : "+m"(base[at]) : : "memory");
                open++;
            }
    return '0' + (open < 9 ? open : 9);
}

/* Has the kernel keep a text in a pipe, a TCP socket or its cache of files. Gives what to read it from. */
static int entrust(char place, const char *text) {
    struct sockaddr_in address = {AF_INET, htons(7001), {htonl(INADDR_LOOPBACK)}};
    int ends[2];
    if (place == 'p' && pipe(ends)) _exit(1);
    if (place == 'c') ends[1] = creat("/kept", 0600), ends[0] = open("/kept", O_RDONLY);
    if (place == 't') {
        int listener = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) _exit(1);
        if (connect(ends[1] = socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr *)&address, sizeof address)) _exit(1);
        ends[0] = accept(listener, NULL, NULL);
    }
    if (write(ends[1], text, strlen(text)) < 0 || poll(&(struct pollfd){ends[0], POLLIN}, 1, -1) != 1) _exit(1);
    if (place == 'c' && pread(ends[0], &place, 1, 0) != 1) _exit(1);
    return ends[0];
}

/* Serves two clients of port 7000 in one process. A worker's parent keeps the listener, and does nothing with it. */
static int serve_alone(const char *how, void (*end_the_host_process)(void)) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 8)) return 1;
    if (!strcmp(how, "worker") && fork()) for (;;) pause();
    struct pollfd clients[2];
    for (int i = 0; i < 2; i++) clients[i] = (struct pollfd){accept(listener, NULL, NULL), POLLIN};
    for (char letter; poll(clients, 2, -1) > 0;) {
        int client = clients[!clients[0].revents].fd;
        /* By then the input is committed. */
        if (!strcmp(how, "late")) usleep(200000), fail_at_sight(client, end_the_host_process);
        if (read(client, &letter, 1) != 1) break;
        if (letter == 'f') end_the_host_process();
        write(client, &letter, 1);
    }
    return 1;
}

int main(int count, char **arguments) {
    static const char kept[] = "kept for the program, by the kernel";
    void (*end_the_host_process)(void) = way_out();
    if (count > 1) return serve_alone(arguments[1], end_the_host_process);
    int source = -1;
    for (char letter; read(0, &letter, 1) == 1; write(1, &letter, 1)) {
        if (letter == 'f') end_the_host_process();
        if (letter == 'p' || letter == 't' || letter == 'c') source = entrust(letter, kept), take_every_key(), stray_onto(kept);
        /* A record is saved whole at its next change. */
        if (letter == 's' && symlink(kept, "/link") == 0) stray_onto(kept), lchown("/link", 0, 0);
        if (letter == 'o') letter = count_open_pages(statics_and_mail);
        if (letter == 'k') letter = count_open_pages(stacks);
        if (letter == 'r' && (source < 0 ? readlink("/link", &letter, 1) : read(source, &letter, 1)) != 1) return 1;
    }
}
