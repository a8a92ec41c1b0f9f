// Heuristic overcommit: which requests for more memory than any machine has are refused.
#include "files.h"

#include <sys/shm.h>

#ifndef __i386__
#define ABSURD (16ul << 40)
#define WRITABLE (PROT_READ | PROT_WRITE)

static char *map(size_t length, int protection, int flags) { return mmap(NULL, length, protection, flags | MAP_ANONYMOUS, -1, 0); }

static void check_granted(void *mapped) { CHECK(mapped != MAP_FAILED && !munmap(mapped, ABSURD)); }

// A host may be set to grant everything.
static void require_heuristic(void) {
    const char *mode = text_of("/proc/sys/vm/overcommit_memory");
    if (strcmp(mode, "0\n") && !strstr(text_of("/proc/version"), "understudy")) exit(0);
}

TEST(an_absurd_writable_mapping_is_refused) {
    require_heuristic();
    int zero = open("/dev/zero", O_RDWR), file = make_file("f", "text");
    CHECK_ERRNO(map(ABSURD, WRITABLE, MAP_PRIVATE), ENOMEM);
    CHECK_ERRNO(map(ABSURD, PROT_NONE, MAP_SHARED), ENOMEM);
    CHECK_ERRNO(mmap(NULL, ABSURD, WRITABLE, MAP_SHARED, zero, 0), ENOMEM);
    CHECK_ERRNO(mmap(NULL, ABSURD, WRITABLE, MAP_PRIVATE, zero, 0), ENOMEM);
    CHECK_ERRNO(mmap(NULL, ABSURD, WRITABLE, MAP_PRIVATE, file, 0), ENOMEM);
    CHECK_ERRNO(shmget(IPC_PRIVATE, ABSURD, 0600), ENOMEM);
    CHECK_ERRNO(sbrk(ABSURD), ENOMEM);
    void *volatile block = malloc(ABSURD);
    CHECK(!block);
    CHECK_TEXT(text_of("/proc/sys/vm/overcommit_memory"), "0\n");
}

TEST(an_absurd_reservation_is_granted) {
    int file = make_file("f", "text"), segment = shmget(IPC_PRIVATE, ABSURD, 0600 | SHM_NORESERVE);
    CHECK(segment >= 0 && !shmctl(segment, IPC_RMID, NULL));
    check_granted(map(ABSURD, PROT_NONE, MAP_PRIVATE));
    check_granted(map(ABSURD, PROT_READ, MAP_PRIVATE));
    check_granted(map(ABSURD, WRITABLE, MAP_PRIVATE | MAP_NORESERVE));
    check_granted(map(ABSURD, WRITABLE, MAP_SHARED | MAP_NORESERVE));
    check_granted(mmap(NULL, ABSURD, WRITABLE, MAP_SHARED, file, 0));
}

TEST(a_reservation_becomes_writable_in_parts_or_with_noreserve) {
    require_heuristic();
    char *reserved = map(ABSURD, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE);
    await_child(IN_CHILD(CHECK_EQ(mprotect(reserved, ABSURD, WRITABLE), 0); reserved[ABSURD - 1] = 1));
    CHECK(mmap(reserved, ABSURD, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == reserved);
    CHECK_ERRNO(mprotect(reserved, ABSURD, WRITABLE), ENOMEM);
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile char *)reserved = 1)), -SIGSEGV);
    CHECK(!mprotect(reserved, ABSURD, PROT_READ) && !mprotect(reserved, 1 << 30, WRITABLE));
}

TEST(a_mapping_grows_absurdly_only_if_it_commits_nothing) {
    require_heuristic();
    char *block = map(4096, WRITABLE, MAP_PRIVATE);
    *block = 7;
    CHECK_ERRNO(mremap(block, 4096, ABSURD, MREMAP_MAYMOVE), ENOMEM);
    CHECK_EQ(*block, 7);
    check_granted(mremap(map(4096, PROT_NONE, MAP_PRIVATE), 4096, ABSURD, MREMAP_MAYMOVE));
    char *unreserved = mremap(map(4096, WRITABLE, MAP_PRIVATE | MAP_NORESERVE), 4096, ABSURD / 2, MREMAP_MAYMOVE);
    check_granted(mremap(unreserved, ABSURD / 2, ABSURD, MREMAP_MAYMOVE));
}
#endif

TEST(requests_are_not_added_up) {
    for (int count = 0; count < BY_WORD_SIZE(1024, 2); count++)
        CHECK(mmap(NULL, 1 << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
}
