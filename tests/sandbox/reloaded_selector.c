/* A 32-bit program that reads fs back, loads it again, and uses an offset that is itself a mapped address. */
#include <asm/ldt.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
    static const char *const words[] = {"without its base", "with its base"};
    struct user_desc segment = {-1, sizeof *words, 0xfffff, .seg_32bit = 1, .limit_in_pages = 1};
    if (syscall(SYS_set_thread_area, &segment)) return 1;
    const char *found;
    __asm__ volatile("mov %1, %%fs; push %%fs; pop %%fs; mov %%fs:(%2), %0"
                     : "=r"(found) : "r"(segment.entry_number << 3 | 3), "r"(words) : "memory");
    puts(found);
}
