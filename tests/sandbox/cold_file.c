/* Writes a file of 128 MB, maps it, reads one page in 32, and stays. */
#include <assert.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGES = 128 << 8 };

int main(void) {
    static int words[1024];
    int file = open("/tmp/table", O_CREAT | O_RDWR, 0600);
    for (words[0] = 1; words[0] <= PAGES; words[0]++) assert(write(file, words, sizeof words) == sizeof words);
    volatile int(*table)[1024] = mmap(0, PAGES * sizeof words, PROT_READ, MAP_SHARED, file, 0);
    for (int page = 0; page < PAGES; page += 32) assert(table[page][0] == page + 1);
    assert(write(1, ".", 1) == 1);
    pause();
}
