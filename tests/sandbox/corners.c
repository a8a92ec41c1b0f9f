/* What holds on Linux, and not yet in the sandbox. */
#include "check.h"

#include <sys/mman.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE };

TEST(a_page_that_was_given_its_own_bytes_stays_through_a_cut) {
    int file = open("file", O_RDWR | O_CREAT, 0600);
    CHECK_EQ(write(file, memset(malloc(PAGE), 'a', PAGE), PAGE), PAGE);
    volatile char *memory = mmap(NULL, PAGE, RW, MAP_PRIVATE, file, 0);
    memory[0] = 'a';
    CHECK_EQ(ftruncate(file, 5), 0);
    CHECK_EQ(memory[5], 'a');
}

TEST(a_pipe_takes_the_pages_before_a_bad_one) {
    int ends[2];
    char *memory = mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(!pipe(ends) && !munmap(memory + PAGE, PAGE));
    CHECK_EQ(write(ends[1], memory, 2 * PAGE), PAGE);
}
