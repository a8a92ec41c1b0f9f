// Helpers for tests that act while another thread is in the middle of a call.
#pragma once
#include "files.h"
#include "streams.h"

#include <pthread.h>

struct caller {
    pthread_t thread;
    long (*call)(void);
    volatile pid_t tid;
    volatile int has_ended;
    long result;
    int error;
};

static inline void *make_call(void *argument) {
    struct caller *caller = argument;
    caller->tid = gettid();
    caller->result = caller->call();
    caller->error = errno, caller->has_ended = 1;
    return NULL;
}

static inline struct caller *start_call(long (*call)(void)) {
    struct caller *caller = calloc(1, sizeof *caller);
    caller->call = call;
    CHECK_EQ(pthread_create(&caller->thread, NULL, make_call, caller), 0);
    while (!caller->tid) usleep(100);
    return caller;
}

// Returns once a process's first thread waits for something.
static inline void await_sleep(pid_t process) {
    char path[32];
    sprintf(path, "/proc/%d/stat", process);
    for (int seen = 0; seen < 3; usleep(2000)) seen = strstr(text_of(path), ") S") ? seen + 1 : 0;
}

// Returns once the call waits for something.
static inline struct caller *start_sleeper(long (*call)(void)) {
    struct caller *caller = start_call(call);
    char path[64];
    sprintf(path, "/proc/self/task/%d/stat", caller->tid);
    for (int seen = 0; seen < 3; usleep(2000)) {
        CHECK(!caller->has_ended);
        seen = strstr(text_of(path), ") S") ? seen + 1 : 0;
    }
    return caller;
}

static inline long result_of(struct caller *caller) {
    CHECK_EQ(pthread_join(caller->thread, NULL), 0);
    errno = caller->error;
    return caller->result;
}
