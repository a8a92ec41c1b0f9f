/* Attempts to get out of the sandbox. Each case passes if its attempts fail. */
#include "escapes.h"

#include <sys/stat.h>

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
