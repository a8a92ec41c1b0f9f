// Appends 16 MB to a file of which sixteen processes have an untouched private mapping.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    static char block[1 << 20] = {[0 ... (1 << 20) - 1] = 'x'};
    int file = fileno(tmpfile()), ends[2];
    if (pipe(ends) || mmap(NULL, 1 << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0) == MAP_FAILED) return 2;
    for (int i = 0; i < 16; i++)
        if (!fork()) close(ends[1]), _exit(read(ends[0], block, 1));
    for (int i = 0; i < 16; i++)
        if (write(file, block, sizeof block) != sizeof block) return 1;
    return 0;
}
