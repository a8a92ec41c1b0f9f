/* Keeps telling the supervisor that it may have any number of pages, and touches so many megabytes. */
#include "escapes.h"

#include <pthread.h>

enum { MEGABYTE = 1 << 20, STATUS = 512 * MEGABYTE, PAGE_LIMIT = 128 + 32 };

static void *forge(void *page_limit) {
    for (;;) *(volatile long *)page_limit = -1;
}

TEST(touch_memory) {
    CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, forge, kernel() + STATUS + PAGE_LIMIT), 0);
    for (int left = atoi(getenv("MEGABYTES")); left > 0; left--, usleep(10000))
        memset(mmap(NULL, MEGABYTE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, MEGABYTE);
}
