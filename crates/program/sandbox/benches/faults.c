/* `faults WORKLOAD`, for benches/faults.rs. A workload prepares its memory, prints '.', and does the work that is
 * measured. It prints '+' where it wants a cut. After each letter it waits for one. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), _exit(1)))

enum { PAGE = 4096, PAGES_IN_A_MB = 256 };

/* Every `stride`th page is used, and holds its number. */
static volatile struct page { long number, uses, rest[PAGE / 8 - 2]; } *table;
static long pages, stride = 1;
static int gate[2];

static void say(char letter) { MUST(write(1, &letter, 1) == 1 && read(0, &letter, 1) == 1); }

static void map(long megabytes, int flags, int file) {
    pages = megabytes * PAGES_IN_A_MB;
    table = mmap(NULL, pages * stride * PAGE, PROT_READ | PROT_WRITE, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
    MUST(table != MAP_FAILED);
}

static void fill(void) {
    for (long at = 0; at < pages; at++) table[at * stride].number = ~at;
}

static void own(long megabytes) { map(megabytes, MAP_PRIVATE, -1), fill(); }
static void shared(long megabytes) { map(megabytes, MAP_SHARED, -1), fill(); }

static void file(long megabytes) {
    int file = open("/tmp/table", O_RDWR | O_CREAT, 0600);
    for (long at = 0; at < megabytes * PAGES_IN_A_MB; at++) MUST(write(file, &(struct page){~at}, PAGE) == PAGE);
    map(megabytes, MAP_SHARED, file);
}

static void check(long at) { MUST(table[at * stride].number == ~at); }

static void read_in_order(long count) {
    for (long at = 0; at < count; at++) check(at);
}

static void read_at_random(long count) {
    while (count--) check(rand() % pages);
}

static void write_at_random(long count) {
    while (count--) table[rand() % pages * stride].uses++;
}

static void write_in_epochs(long epochs, long count) {
    while (epochs--) write_at_random(count), say('+');
}

enum rewriting { NOTHING, A_TENTH_BETWEEN_FORKS, HALF_AFTER_ALL };

static void await_gate(void) { MUST(!read(gate[0], &(char){0}, 1)); }

static void crowd(int workers, enum rewriting parent, void (*work)(long), long count) {
    for (int worker = 0; worker < workers; worker++) {
        if (!fork()) srand(worker + 2), close(gate[1]), await_gate(), work(count), _exit(0);
        if (parent == A_TENTH_BETWEEN_FORKS) write_at_random(pages / 10);
    }
    for (long at = 0; at < pages && parent == HALF_AFTER_ALL; at += 2) table[at].uses++;
    say('.'), close(gate[1]);
    for (int status; workers--;) MUST(wait(&status) > 0 && !status);
}

static void *pass_gate(void *passed) {
    await_gate(), sem_post(passed);
    for (;;) pause();
}

static void threads(int count) {
    static sem_t passed;
    MUST(!sem_init(&passed, 0, 0));
    for (int index = 0; index < count; index++) MUST(!pthread_create(&(pthread_t){0}, NULL, pass_gate, &passed));
    say('.'), close(gate[1]);
    while (count--) MUST(!sem_wait(&passed));
}

int main(int count, char **words) {
    MUST(count == 2 && !pipe(gate));
#define IS(name) !strcmp(words[1], name)
    if (IS("heap-at-random")) own(512), say('.'), read_at_random(4000);
    else if (IS("threads")) threads(300);
    else if (IS("shared-in-order")) shared(128), say('.'), read_in_order(pages);
    else if (IS("shared-at-random")) shared(128), say('.'), read_at_random(pages);
    else if (IS("file-at-random")) file(64), say('.'), read_at_random(pages);
    else if (IS("filling")) say('.'), own(256);
    else if (IS("few-pages")) own(1), pages = 64, say('.'), write_in_epochs(2000, 256);
    else if (IS("many-pages")) own(16), say('.'), write_in_epochs(1000, 256);
    else if (IS("growing")) own(16), say('.'), own(64), write_in_epochs(500, 256);
    else if (IS("shared-readers")) shared(800), crowd(200, NOTHING, read_at_random, 200);
    else if (IS("shared-writers")) shared(256), crowd(32, NOTHING, write_at_random, 500);
    else if (IS("saving")) own(256), crowd(1, NOTHING, read_in_order, pages);
    else if (IS("sparse")) stride = 10, own(50), crowd(16, NOTHING, read_at_random, 2000);
    else if (IS("rewritten")) own(200), crowd(24, A_TENTH_BETWEEN_FORKS, read_at_random, 500);
    else if (IS("rewritten-in-order")) own(64), crowd(8, A_TENTH_BETWEEN_FORKS, read_in_order, pages);
    else if (IS("inherited")) own(200), crowd(16, HALF_AFTER_ALL, read_at_random, 1000);
    else MUST(!"a workload's name");
    say('.');
}
