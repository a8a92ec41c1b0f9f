/* A 32-bit server whose threads each have a segment of modify_ldt in fs, as with LinuxThreads. Each byte of its input is
   answered by a new thread with "y", or with "n" if that or the first has lost its segment. With a port, it serves that. */
#include <asm/ldt.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void load_segment(int entry, const int *base) {
    struct user_desc segment = {entry, (unsigned)base, sizeof *base, .seg_32bit = 1};
    if (syscall(SYS_modify_ldt, 1, &segment, sizeof segment)) perror("no segment"), _exit(1);
    __asm__ volatile("mov %0, %%fs" : : "r"(entry << 3 | 7) : "memory");
}

static int own_number(void) {
    int number;
    __asm__ volatile("mov %%fs:0, %0" : "=r"(number) : : "memory");
    return number;
}

static void *check_own_segment(void *entry) {
    int number = (int)entry;
    load_segment(number, &number);
    usleep(1000);
    return own_number() == (int)entry ? entry : NULL;
}

static void serve(int from, int to) {
    static int count;
    for (char letter; read(from, &letter, 1) == 1;) {
        pthread_t thread;
        void *outcome;
        if (pthread_create(&thread, NULL, check_own_segment, (void *)(1 + count++ % 500)) || pthread_join(thread, &outcome)) _exit(2);
        if (write(to, outcome && own_number() == 7 ? "y" : "n", 1) != 1 || !outcome || own_number() != 7) _exit(3);
    }
}

int main(int count, char **words) {
    static const int first = 7;
    load_segment(1000, &first);
    if (count == 1) return serve(0, 1), 0;
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(words[1]))};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 8)) return 1;
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) serve(client, client);
    return 1;
}
