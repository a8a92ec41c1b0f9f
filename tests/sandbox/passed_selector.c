/* A 32-bit thread reads a local segment's selector from fs, and another, with a local segment of its own, loads it.
   Each argument has one more thread load a segment before them. */
#include <asm/ldt.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static void load_new_segment(int entry, const char *const *base) {
    struct user_desc segment = {entry, (unsigned)base, sizeof *base, .seg_32bit = 1};
    if (syscall(SYS_modify_ldt, 1, &segment, sizeof segment)) perror("no segment"), _exit(1);
    __asm__ volatile("mov %0, %%fs" : : "r"(entry << 3 | 7));
}

static void *read_selector(void *selector) {
    static const char *const word = "the reader's";
    load_new_segment(1, &word);
    __asm__ volatile("mov %%fs, %0" : "=m"(*(unsigned short *)selector));
    return NULL;
}

static void *load_another(void *entry) {
    static const char *const word = "another's";
    load_new_segment((int)entry, &word);
    return NULL;
}

int main(int count, char **words __attribute__((unused))) {
    static const char *const word = "its own";
    unsigned short selector;
    pthread_t reader, other;
    while (--count)
        if (pthread_create(&other, NULL, load_another, (void *)(2 + count)) || pthread_join(other, NULL)) return 1;
    if (pthread_create(&reader, NULL, read_selector, &selector) || pthread_join(reader, NULL)) return 1;
    load_new_segment(2, &word);
    const char *found;
    __asm__ volatile("mov %1, %%fs; mov %%fs:0, %0" : "=r"(found) : "m"(selector));
    puts(found);
}
