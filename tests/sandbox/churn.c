/* Answers each byte of input with a dot. Before that, a `w` writes to all pages of its heap, a `t` or a `u` opens a
 * port of TCP or UDP, and a `c` closes that. */
#include <netinet/in.h>
#include <unistd.h>

static volatile char heap[100 << 20];

int main(void) {
    struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int port = -1;
    for (char order; read(0, &order, 1) == 1;) {
        for (size_t at = 0; order == 'w' && at < sizeof heap; at += 4096) heap[at]++;
        if (order == 't' || order == 'u') {
            port = socket(AF_INET, order == 't' ? SOCK_STREAM : SOCK_DGRAM, 0);
            if (bind(port, (void *)&any, sizeof any) || (order == 't' && listen(port, 1))) return 1;
        }
        if (order == 'c') close(port);
        if (write(1, ".", 1) != 1) return 1;
    }
}
