// Helpers for the tests of the file system. Each case starts in an empty directory of its own.
#pragma once
#include "check.h"

#include <dirent.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define NOBODY 65534

// Volatile, so that the compiler doesn't see through it.
static void *volatile bad_pointer = (void *)8;

static inline void await_child(pid_t child) { CHECK_EQ(outcome_of(child), 0); }

// Leaves the case as a user with no privileges, in a directory that it may write.
static inline void become_nobody(void) {
    if (geteuid() != 0) return;
    CHECK_EQ(chmod(".", 0777), 0);
    CHECK_EQ(setgid(NOBODY), 0);
    CHECK_EQ(setuid(NOBODY), 0);
}

// Creates a file with this text, and returns it open at its start.
static inline int make_file(const char *path, const char *text) {
    int fd = open(path, O_RDWR | O_CREAT | O_EXCL, 0644);
    CHECK(fd >= 0);
    CHECK_EQ(pwrite(fd, text, strlen(text), 0), (long)strlen(text));
    return fd;
}

// A whole file, terminated, and valid until the next call.
static inline char *text_of(const char *path) {
    static char text[1 << 16];
    long length = 0, count;
    int fd = open(path, O_RDONLY);
    CHECK(fd >= 0);
    while ((count = read(fd, text + length, sizeof text - 1 - length)) > 0) length += count;
    CHECK_EQ(count, 0);
    close(fd);
    text[length] = 0;
    return text;
}

static inline char *target_of(const char *path) {
    static char target[4096];
    long length = readlink(path, target, sizeof target - 1);
    CHECK(length > 0);
    target[length] = 0;
    return target;
}

static inline struct stat stat_of(const char *path) {
    struct stat status;
    CHECK_EQ(lstat(path, &status), 0);
    return status;
}

static inline struct stat stat_of_fd(int fd) {
    struct stat status;
    CHECK_EQ(fstat(fd, &status), 0);
    return status;
}

static inline int count_entries(const char *path) {
    int count = 0;
    DIR *directory = opendir(path);
    CHECK(directory);
    while (readdir(directory)) count++;
    closedir(directory);
    return count;
}

#define CHECK_TEXT(actual, expected) CHECK(!strcmp(actual, expected))
