/* A small test framework for programs that must behave alike on Linux and in the sandbox.
 *
 *     program --list    prints the name of each case
 *     program NAME      runs one case, in a fresh directory under /tmp, and exits 0 if it holds
 */
#pragma once
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __i386__
#define REG_RIP REG_EIP
#define REG_RAX REG_EAX
#define BY_WORD_SIZE(wide, narrow) narrow
#pragma GCC diagnostic ignored "-Wpointer-to-int-cast"
#else
#define BY_WORD_SIZE(wide, narrow) wide
#endif

static struct {
    const char *name;
    void (*run)(void);
} cases[256];
static int case_count;

#define TEST(title)                                                \
    static void test_##title(void);                                \
    __attribute__((constructor)) static void add_##title(void) {   \
        cases[case_count].name = #title;                           \
        cases[case_count++].run = test_##title;                    \
    }                                                              \
    static void test_##title(void)

#define FAIL(...)                                                  \
    do {                                                           \
        int failed_with = errno;                                   \
        dprintf(2, "%s:%d: ", __FILE__, __LINE__);                 \
        dprintf(2, __VA_ARGS__);                                   \
        dprintf(2, " (errno: %s)\n", strerror(failed_with));       \
        _exit(1);                                                  \
    } while (0)

#define CHECK(condition)                                           \
    do {                                                           \
        if (!(condition)) FAIL("%s is false", #condition);         \
    } while (0)

#define CHECK_EQ(actual, expected)                                                       \
    do {                                                                                 \
        long long got_ = (long long)(actual), wanted_ = (long long)(expected);           \
        if (got_ != wanted_) FAIL("%s is %lld, not %lld", #actual, got_, wanted_);       \
    } while (0)

#define CHECK_ERRNO(call, expected)                                                                     \
    do {                                                                                                \
        errno = 0;                                                                                      \
        long long got_ = (long long)(call);                                                             \
        if (got_ != -1 || errno != (expected)) FAIL("%s gave %lld, not %s", #call, got_, #expected);    \
    } while (0)

/* Waits for a child, and gives its exit code, or minus the signal that killed it. */
static inline int outcome_of(pid_t child) {
    int status;
    while (waitpid(child, &status, 0) != child) CHECK_EQ(errno, EINTR);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

/* Runs statements in a child, and gives its pid. */
#define IN_CHILD(...)              \
    ({                             \
        pid_t child_ = fork();     \
        CHECK(child_ >= 0);        \
        if (child_ == 0) {         \
            __VA_ARGS__;           \
            _exit(0);              \
        }                          \
        child_;                    \
    })

static int remove_entry(const char *path, const struct stat *stat, int type, struct FTW *walk) {
    (void)stat, (void)type, (void)walk;
    remove(path);
    return 0;
}

int main(int count, char **arguments) {
    for (int i = 0; count == 2 && i < case_count; i++) {
        if (strcmp(arguments[1], "--list") == 0) puts(cases[i].name);
        if (strcmp(arguments[1], cases[i].name) != 0) continue;
        char directory[] = "/tmp/check-XXXXXX";
        CHECK(mkdtemp(directory) && chdir(directory) == 0);
        cases[i].run();
        nftw(directory, remove_entry, 16, FTW_DEPTH | FTW_PHYS);
        return 0;
    }
    return count == 2 && strcmp(arguments[1], "--list") == 0 ? 0 : 2;
}
