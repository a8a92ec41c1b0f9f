/* Sends back what comes on port 7000, with a process for each connection. */
#include <netinet/in.h>
#include <signal.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 4096)) return 1;
    signal(SIGCHLD, SIG_IGN);
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        if (fork() != 0) continue;
        char bytes[64];
        for (ssize_t count; (count = read(client, bytes, sizeof bytes)) > 0;) write(client, bytes, count);
        _exit(0);
    }
    return 1;
}
