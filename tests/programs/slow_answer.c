// Answers each byte at once, and again after 10 s in which it sends nothing and changes little.
// With the argument "steps" it sleeps a second at a time. Otherwise it naps, computes, and sleeps once.
#include <netinet/in.h>
#include <time.h>
#include <unistd.h>

static long millis(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int main(int count, char **arguments) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) return 1;
    int client = accept(listener, NULL, NULL);
    for (char byte; read(client, &byte, 1) == 1 && write(client, &byte, 1) == 1;) {
        if (count > 1) {
            for (int step = 0; step < 10; step++) sleep(1);
        } else {
            long end = millis() + 2000;
            usleep(200000);
            while (millis() < end) {}
            sleep(8);
        }
        if (write(client, &byte, 1) != 1) return 1;
    }
}
