// Accepts one connection, and neither writes to it nor says anything of its end.
#include <netinet/in.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) return 1;
    if (write(1, "listening", 9) < 0) return 1;
    accept(listener, NULL, NULL);
    if (write(1, "accepted", 8) < 0) return 1;
    pause();
}
