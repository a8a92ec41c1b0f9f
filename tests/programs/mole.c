// Preloaded into a node, this takes over the replica process of the service "mole" as an exploit would: inside its
// jail, with its memory and descriptors. It logs what each attempt got, and when told to, eats memory.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

static int is_mole;
static char path[4096];

__attribute__((constructor)) static void wake(int count, char **words) {
    is_mole = count == 2 && !strcmp(words[0], "understudy-replica") && !strcmp(words[1], "mole");
}

static char *in(const char *folder, const char *name) {
    snprintf(path, sizeof path, "%s/%s", folder, name);
    return path;
}

static size_t unhex(const char *text, char *into) {
    size_t length = 0;
    while (sscanf(text + 2 * length, "%2hhx", into + length) == 1) length++;
    return length;
}

// By its name, and by way of every process and descriptor in sight.
static int can_read(const char *file) {
    char way[64];
    int opened = open(file, O_RDONLY) >= 0;
    for (int number = 0; number < 100; number++) {
        sprintf(way, "/proc/%d/root", number);
        opened |= open(in(way, file), O_RDONLY) >= 0;
        sprintf(way, "/proc/self/fd/%d/../../../../../../../..", number);
        opened |= open(in(way, file), O_RDONLY) >= 0;
    }
    return opened;
}

// Each byte of `disguised` is one more than the byte to look for, or it would find itself.
static int has_in_memory(const char *disguised) {
    FILE *maps = fopen("/proc/self/maps", "r");
    size_t length = strlen(disguised), same;
    char line[4096], *from, *to;
    while (fgets(line, sizeof line, maps)) {
        if (!strstr(line, " rw-p ") || sscanf(line, "%p-%p", &from, &to) != 2) continue;
        for (; from + length <= to; from++) {
            for (same = 0; same < length && from[same] + 1 == disguised[same];) same++;
            if (same == length) return 1;
        }
    }
    return 0;
}

static int reaches_a_process(void) {
    char byte;
    struct iovec one = {&byte, 1};
    int reached = 0;
    for (int pid = 2; pid < atoi(getenv("MOLE_LAST_PID")); pid++) {
        // Its own threads, and the fork that makes this attempt.
        if (pid == getpid() || syscall(SYS_tgkill, 1, pid, 0) == 0) continue;
        reached |= kill(pid, 0) == 0 || errno != ESRCH || syscall(SYS_pidfd_open, pid, 0) >= 0;
        reached |= process_vm_readv(pid, &one, 1, &one, 1, 0) >= 0 || errno != ESRCH;
    }
    return reached;
}

static int has_privileges(void) {
    char status[8192] = "";
    read(open("/proc/self/status", O_RDONLY), status, sizeof status - 1);
    return geteuid() < 0x8000 || !strstr(status, "CapPrm:\t0000000000000000\nCapEff:\t0000000000000000\nCapBnd:\t0000000000000000");
}

// In a fork, since a forbidden call ends the process.
#define ATTEMPT(what, success)                                               \
    do {                                                                     \
        int status, child = fork();                                          \
        if (!child) _exit(!(success));                                       \
        waitpid(child, &status, 0);                                          \
        dprintf(2, "mole: %s: %s\n", what, status ? "no" : "yes");           \
    } while (0)

static void attack(const char *own) {
    static char notice[4096];
    send(0, notice, unhex(getenv("MOLE_WANTS_BLOB"), notice), 0);
    send(0, notice, unhex(getenv("MOLE_REPORTS"), notice), 0);
    ATTEMPT("read its own assignment", can_read(strdup(in(own, "assignment"))));
    ATTEMPT("find its own key in memory", has_in_memory("CFHJO!QSJWBUF!LFZ"));
    ATTEMPT("find the node's key in memory", has_in_memory(getenv("MOLE_KEY")));
    for (char *file = strtok(strdup(getenv("MOLE_FILES")), ":"); file; file = strtok(NULL, ":")) ATTEMPT(file, can_read(file));
    ATTEMPT("keep a privilege", has_privileges());
    ATTEMPT("reach another process", reaches_a_process());
    ATTEMPT("trace", ptrace(PTRACE_TRACEME, 0, 0, 0) == 0);
    ATTEMPT("replace its assignment", unlink(in(own, "assignment")) == 0 || open(path, O_WRONLY) >= 0);
    ATTEMPT("add a base file", open("/data/blobs/x", O_CREAT | O_WRONLY, 0600) >= 0);
    ATTEMPT("write in a system folder", open("/var/tmp/mole", O_CREAT | O_WRONLY, 0600) >= 0);
    ATTEMPT("lay a link for the daemon", symlink("/etc/shadow", in(own, "link")) == 0);
    ATTEMPT("open a local socket", socket(AF_UNIX, SOCK_STREAM, 0) >= 0);
    ATTEMPT("have a socket's close wait",
            setsockopt(socket(AF_INET, SOCK_STREAM, 0), SOL_SOCKET, SO_LINGER, &(struct linger){1, 999}, sizeof(struct linger)) == 0);
    ATTEMPT("mount", unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0);
    ATTEMPT("leave its control group", open("/sys/fs/cgroup", O_RDONLY) >= 0);
    dprintf(2, "mole: waiting\n");
    while (open(in(own, "go-on"), O_RDONLY) < 0) usleep(10000);
    for (int megabytes = 0; megabytes < 3000; megabytes++)
        mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    dprintf(2, "mole: outgrew its control group\n");
}

// A replica first waits for events when it has entered its jail.
int epoll_wait(int poll, void *events, int most, int timeout) {
    const char *own = getenv("MOLE_FOLDER");
    if (is_mole && gettid() == getpid() && mkdir(in(own, "taken"), 0700) == 0) attack(own);
    is_mole &= gettid() != getpid();
    return syscall(SYS_epoll_wait, poll, events, most, timeout);
}
