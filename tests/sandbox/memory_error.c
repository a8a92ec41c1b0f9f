/* Gives a process the signal that Linux sends for a hardware memory error. Only a tracer can forge its code. */
#define _GNU_SOURCE
#include <dirent.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

int main(int count, char **arguments) {
    char threads[64];
    snprintf(threads, sizeof threads, "/proc/%s/task", arguments[count - 1]);
    DIR *listing = opendir(threads);
    for (struct dirent *entry; (entry = readdir(listing));) ptrace(PTRACE_SEIZE, atoi(entry->d_name), 0, 0);
    kill(atoi(arguments[count - 1]), SIGBUS);
    for (int status, thread; (thread = waitpid(-1, &status, __WALL)) > 0;) {
        if (WSTOPSIG(status) == SIGBUS) {
            siginfo_t error = {.si_signo = SIGBUS, .si_code = BUS_MCEERR_AR};
            return ptrace(PTRACE_SETSIGINFO, thread, 0, &error) || ptrace(PTRACE_DETACH, thread, 0, SIGBUS);
        }
        ptrace(PTRACE_CONT, thread, 0, WSTOPSIG(status));
    }
    return 1;
}
