/* Changes its memory at random, in every way that it can, and shows what it then sees there.
 *
 *     shuffle_memory SEED ROUNDS
 *
 * To show its memory, a process prints its thread id and its number of regions, then each region's
 * address, length and bytes, and waits for a byte of input. Numbers are 64 bits. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, REGIONS = 8, CHANGES = 40, ANY_ACCESS = PROT_READ | PROT_WRITE };
enum kind { PRIVATE, SHARED, PRIVATE_FILE, SHARED_FILE, KINDS };

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), _exit(1)))

static struct region {
    unsigned char *start;
    size_t length;
    enum kind kind;
} regions[REGIONS];
static int file;
static const size_t FILE_SIZE = 3 << 20;

static size_t below(size_t limit) { return random() % limit; }

/* Often small, and sometimes more than the 2 MiB in which the image places pages. */
static size_t some_length(void) { return PAGE * (1 + below(below(4) ? 24 : 700)); }

static void map(struct region *region) {
    region->kind = below(2) ? PRIVATE : below(KINDS);
    region->length = some_length();
    int has_file = region->kind >= PRIVATE_FILE, is_shared = region->kind == SHARED || region->kind == SHARED_FILE;
    int flags = (is_shared ? MAP_SHARED : MAP_PRIVATE) | (has_file ? 0 : MAP_ANONYMOUS);
    off_t offset = has_file ? PAGE * below((FILE_SIZE - region->length) / PAGE) : 0;
    region->start = mmap(NULL, region->length, ANY_ACCESS, flags, has_file ? file : -1, offset);
    MUST(region->start != MAP_FAILED);
}

static void *sprinkle(void *argument) {
    struct region *region = argument;
    for (int count = 1 + below(200); count > 0; count--) region->start[below(region->length)] = below(3) * 100;
    return NULL;
}

static void change(void) {
    struct region *region = &regions[below(REGIONS)];
    size_t offset = PAGE * below(region->length / PAGE), length = PAGE * (1 + below((region->length - offset) / PAGE));
    unsigned char *part = region->start + offset;
    pthread_t thread;
    switch (below(11)) {
    case 0:
        MUST(munmap(region->start, region->length) == 0);
        return map(region);
    case 1:
        length = region->kind == PRIVATE ? some_length() : length;
        region->start = mremap(region->start, region->length, length, MREMAP_MAYMOVE);
        region->length = length;
        return MUST(region->start != MAP_FAILED);
    case 2:
        part = mmap(NULL, region->length, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        region->start = mremap(region->start, region->length, region->length, MREMAP_MAYMOVE | MREMAP_FIXED, part);
        return MUST(region->start == part);
    case 3:
        return MUST(madvise(part, length, MADV_DONTNEED) == 0);
    case 4:
        return MUST(mprotect(part, length, PROT_READ) == 0 && mprotect(part, length, ANY_ACCESS) == 0);
    case 5:
        return (void)memset(part + 7, below(256), length - 7);
    case 6:
        return MUST(region->kind == SHARED_FILE || pread(file, part + 9, length - 9, below(PAGE)) > 0);
    case 7:
        return MUST(region->kind == SHARED_FILE || pwrite(file, part, length, below(FILE_SIZE - length)) > 0);
    case 8:
        /* The fork lands among another thread's writes. */
        MUST(pthread_create(&thread, NULL, sprinkle, region) == 0);
        if (fork() == 0) _exit(0);
        return MUST(wait(NULL) > 0 && pthread_join(thread, NULL) == 0);
    default:
        sprinkle(region);
    }
}

static void print(const void *bytes, size_t length) {
    /* The program's own loads, and not the kernel's, must read the region. */
    static unsigned char copy[1 << 16];
    for (size_t done = 0, step; done < length; done += step) {
        step = length - done < sizeof copy ? length - done : sizeof copy;
        memcpy(copy, (const unsigned char *)bytes + done, step);
        MUST(write(1, copy, step) == (ssize_t)step);
    }
}

static void show(void) {
    print((uint64_t[]){gettid(), REGIONS}, 16);
    for (struct region *region = regions; region < regions + REGIONS; region++) {
        print((uint64_t[]){(uint64_t)region->start, region->length}, 16);
        print(region->start, region->length);
    }
    MUST(read(0, &(char){0}, 1) == 1);
}

static void play(int rounds, int depth) {
    for (int round = 0; round < rounds; round++) {
        for (int i = 0; i < CHANGES; i++) change();
        show();
        int go[2], status;
        if (depth == 2 || below(3)) continue;
        /* The parent changes its memory first, which the child must not see in its private regions. */
        MUST(pipe(go) == 0);
        if (fork() == 0) {
            MUST(read(go[0], &(char){0}, 1) == 1);
            srandom(random() + 1);
            play(2, depth + 1);
            _exit(0);
        }
        for (int i = 0; i < CHANGES; i++) change();
        MUST(write(go[1], "", 1) == 1 && wait(&status) > 0 && status == 0);
        MUST(close(go[0]) == 0 && close(go[1]) == 0);
    }
}

int main(int count, char **arguments) {
    MUST(count == 3);
    srandom(atoi(arguments[1]));
    file = open("/tmp", O_TMPFILE | O_RDWR, 0600);
    MUST(file >= 0 && ftruncate(file, FILE_SIZE) == 0);
    for (int i = 0; i < REGIONS; i++) map(&regions[i]);
    play(atoi(arguments[2]), 0);
}
