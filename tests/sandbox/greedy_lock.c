// One thread lets go of a lock only to take it again. Prints how many of its rounds another needed to get it 20 times.

#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

enum { WINS = 20, CALLS_IN_A_ROUND = 2000, MAX_ROUNDS = 1000 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static atomic_int rounds, is_done;

static void *contend(void *unused) {
    for (int win = 0; win < WINS; win++) {
        for (int seen = rounds; rounds == seen;) usleep(100);
        pthread_mutex_lock(&lock);
        pthread_mutex_unlock(&lock);
    }
    is_done = 1;
    return unused;
}

int main(void) {
    pthread_t contender;
    pthread_create(&contender, NULL, contend, NULL);
    while (!is_done && rounds < MAX_ROUNDS) {
        pthread_mutex_lock(&lock);
        rounds++;
        for (int call = 0; call < CALLS_IN_A_ROUND; call++) getppid();
        pthread_mutex_unlock(&lock);
    }
    printf("%d\n", rounds);
}
