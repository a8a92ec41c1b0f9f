/* Prints how many events with long names a queue of inotify holds before it overflows, twice. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/inotify.h>
#include <unistd.h>

int main(void) {
    static char path[200] = "/tmp/", queue[1 << 16] __attribute__((aligned(8)));
    memset(path + 5, 'n', 100);
    int file = open(path, O_RDWR | O_CREAT, 0600), watcher = inotify_init1(IN_NONBLOCK);
    inotify_add_watch(watcher, "/tmp", IN_ACCESS | IN_MODIFY);
    for (int round = 0; round < 2; round++) {
        int events = 0, overflows = 0;
        for (int count = 0; count < 10000; count++)
            if (pwrite(file, "x", 1, 0) != 1 || pread(file, queue, 1, 0) != 1) return 1;
        for (long length; (length = read(watcher, queue, sizeof queue)) > 0;)
            for (struct inotify_event *event = (void *)queue; (char *)event < queue + length; event = (void *)(event->name + event->len))
                ++*(event->mask == IN_Q_OVERFLOW ? &overflows : &events);
        printf("%d and %d\n", events, overflows);
    }
}
