/* `table_workers KIND MEGABYTES WORKERS`: forked workers take a client each on port 7000. For each byte that it sends,
   they use four pages of a table, and answer '+' if those were right. The table is
   - "sparse": their parent's, which has written one page in ten;
   - "diverged": their parent's, which rewrites a tenth of it between forks;
   - "shared": common to all. They write every page that they use, and in the others only now and then. */
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile struct page { int number; unsigned char version, uses[4091]; } *table;
static long pages, stride;
static int is_shared;
static unsigned char *versions;

static void serve(int client, int worker) {
    unsigned char *uses = calloc(pages, 1);
    srand(worker);
    for (char letter; read(client, &letter, 1) == 1; write(client, &letter, 1)) {
        letter = '+';
        for (int count = 0; count < 4; count++) {
            int at = rand() % pages;
            volatile struct page *page = table + at * stride;
            if (page->number != ~at || page->version != versions[at] || page->uses[worker] != uses[at]) letter = '-';
            if (is_shared || rand() % 64 == 0) page->uses[worker] = ++uses[at];
        }
    }
    _exit(0);
}

int main(int count, char **words) {
    int on = 1, listener = socket(AF_INET, SOCK_STREAM, 0), workers = atoi(words[3]);
    is_shared = !strcmp(words[1], "shared"), stride = strcmp(words[1], "sparse") ? 1 : 10;
    pages = atol(words[2]) << 8, versions = calloc(pages, 1);
    int flags = MAP_ANONYMOUS | (is_shared ? MAP_SHARED : MAP_PRIVATE);
    table = mmap(0, pages * stride * sizeof *table, PROT_READ | PROT_WRITE, flags, -1, 0);
    for (int at = 0; at < pages; at++) table[at * stride].number = ~at;

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 4096)) return 1;
    for (int worker = 0; worker < workers; worker++) {
        if (!fork()) {
            int client = accept(listener, NULL, NULL);
            setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
            serve(client, worker);
        }
        for (int at = 0; at < pages && !strcmp(words[1], "diverged"); at++)
            if (rand() % 10 == 0) table[at].version = ++versions[at];
    }
    write(1, "ready\n", 6);
    pause();
}
