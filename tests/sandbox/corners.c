/* What holds on Linux, and not yet in the sandbox. */
#include "check.h"

#include <sys/mman.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE };

TEST(a_pipe_takes_the_pages_before_a_bad_one) {
    int ends[2];
    char *memory = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(!pipe(ends) && !munmap(memory + PAGE, PAGE));
    CHECK_EQ(write(ends[1], memory, 2 * PAGE), PAGE);
}
