/* A store that speaks the load's share of Redis's protocol, as a server of the 1990s would, with nine system calls a request.
 * It has a thread for each connection, or a process. It builds for x86-64 and for i386.
 *
 *     store threads|forks MEGABYTES */
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <unistd.h>

enum { PORT = 6379, BUCKETS = 1 << 20, LONGEST = 4096, IDLE_SECONDS = 3600 };

struct text {
    uint32_t length;
    char bytes[LONGEST + 2];
};

/* Links are offsets from the start of the store, so that it is as large for either size of pointer. */
struct entry {
    uint32_t next, key_length, value_length;
    char key_and_value[];
};

static struct {
    pthread_mutex_t lock;
    uint32_t used, size, buckets[BUCKETS];
} *store;

static uint32_t *bucket_of(const struct text *key) {
    uint32_t hash = 0;
    for (uint32_t at = 0; at < key->length; at++) hash = (hash + key->bytes[at]) * 2654435761u, hash ^= hash >> 15;
    return &store->buckets[hash % BUCKETS];
}

static struct entry *at(uint32_t offset) { return offset ? (void *)((char *)store + offset) : NULL; }

/* Gives a key's value, if it has one, and then sets it unless `new` is null. */
static int exchange(const struct text *key, struct text *old, const struct text *new) {
    pthread_mutex_lock(&store->lock);
    uint32_t *bucket = bucket_of(key);
    struct entry *entry = at(*bucket);
    while (entry && (entry->key_length != key->length || memcmp(entry->key_and_value, key->bytes, key->length)))
        entry = at(entry->next);
    int was_there = entry != NULL;
    if (entry) memcpy(old->bytes, entry->key_and_value + key->length, old->length = entry->value_length);
    if (new && (!entry || entry->value_length != new->length)) {
        uint32_t place = store->used;
        store->used += (sizeof *entry + key->length + new->length + 3) & ~3;
        if (store->used > store->size) abort();
        *(entry = at(place)) = (struct entry){*bucket, key->length, new->length};
        memcpy(entry->key_and_value, key->bytes, key->length);
        *bucket = place;
    }
    if (new) memcpy(entry->key_and_value + key->length, new->bytes, new->length);
    pthread_mutex_unlock(&store->lock);
    return was_there;
}

/* Reads a line like `*3` or `$5`. Gives -1 at the end. */
static int read_count(FILE *input) {
    char line[32];
    return fgets(line, sizeof line, input) ? atoi(line + 1) : -1;
}

static int read_text(FILE *input, struct text *text) {
    text->length = read_count(input);
    return text->length <= LONGEST && fread(text->bytes, text->length + 2, 1, input) == 1;
}

/* Says whether the connection goes on. */
static int answer(FILE *input, int words) {
    struct text command, key, value, old;
    char head[32] = "+OK";
    int has_text = 0;
    if (!read_text(input, &command)) return 0;
    command.bytes[command.length] = 0;
    if (!strcmp(command.bytes, "PING")) {
        strcpy(head, "+PONG");
    } else if (!strcmp(command.bytes, "ECHO")) {
        if (!(has_text = read_text(input, &old))) return 0;
    } else if (!strcmp(command.bytes, "GET")) {
        if (!read_text(input, &key)) return 0;
        has_text = exchange(&key, &old, NULL), strcpy(head, "$-1");
    } else if (!strcmp(command.bytes, "SET") || !strcmp(command.bytes, "MSET")) {
        /* A word that is left over is GET. */
        for (; words >= 3; words -= 2) {
            if (!read_text(input, &key) || !read_text(input, &value)) return 0;
            has_text = exchange(&key, &old, &value) && words == 4;
        }
        if (words == 2 && read_text(input, &value)) strcpy(head, "$-1");
    } else {
        while (--words > 0) read_text(input, &value);
        strcpy(head, "-ERR unknown command");
    }
    if (has_text) sprintf(head, "$%u\r\n", old.length);
    struct iovec parts[] = {{head, strlen(head)}, {old.bytes, has_text ? old.length : 0}, {"\r\n", 2}};
    return writev(fileno(input), parts, 3) > 0;
}

static void *serve(void *client) {
    FILE *input = fdopen((intptr_t)client, "r");
    sigset_t all, before;
    sigfillset(&all);
    setsockopt(fileno(input), IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    for (int words, goes_on = 1; goes_on && (words = read_count(input)) > 0;) {
        struct sockaddr_in peer;
        alarm(IDLE_SECONDS);
        getpeername(fileno(input), (struct sockaddr *)&peer, &(socklen_t){sizeof peer});
        poll(&(struct pollfd){fileno(input), POLLOUT}, 1, -1);
        pthread_sigmask(SIG_BLOCK, &all, &before);
        goes_on = answer(input, words);
        pthread_sigmask(SIG_SETMASK, &before, NULL);
        times(&(struct tms){0}), getpid();
    }
    fclose(input);
    return NULL;
}

int main(int count, char **arguments) {
    if (count != 3) return 2;
    int forks = !strcmp(arguments[1], "forks"), listener = socket(AF_INET, SOCK_STREAM, 0);
    uint32_t size = sizeof *store + ((uint32_t)atoi(arguments[2]) << 20);
    store = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (forks ? MAP_SHARED : MAP_PRIVATE), -1, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    if (store == MAP_FAILED || bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 4096)) return 1;

    pthread_mutexattr_t shared;
    pthread_mutexattr_init(&shared), pthread_mutexattr_setpshared(&shared, forks);
    pthread_mutex_init(&store->lock, &shared);
    store->used = sizeof *store, store->size = size;
    signal(SIGCHLD, SIG_IGN), signal(SIGPIPE, SIG_IGN);
    for (intptr_t client; (client = accept(listener, NULL, NULL)) >= 0;) {
        pthread_t thread;
        if (!forks && !pthread_create(&thread, NULL, serve, (void *)client)) pthread_detach(thread);
        else if (forks && fork() == 0) serve((void *)client), _exit(0);
        else close(client);
    }
    return 1;
}
