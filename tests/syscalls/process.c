/* fork, exec, wait, process groups and limits. */
#include "check.h"
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <spawn.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/timex.h>
#include <sys/utsname.h>

extern char **environ;

static void write_program(const char *path, const char *text) {
    int fd = open(path, O_WRONLY | O_CREAT, 0755);
    CHECK_EQ(write(fd, text, strlen(text)), strlen(text));
    close(fd);
}

TEST(a_child_has_its_own_id_and_memory) {
    static volatile int value = 1;
    pid_t parent = getpid();
    pid_t child = IN_CHILD(CHECK_EQ(getppid(), parent); CHECK(getpid() != parent); value = 2; _exit(7));
    CHECK_EQ(outcome_of(child), 7);
    CHECK_EQ(value, 1);
    CHECK_ERRNO(wait(NULL), ECHILD);
}

TEST(a_stopped_group_is_hung_up_on_when_it_becomes_an_orphan) {
    int status;
    CHECK_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
    for (int has_own_group = 0; has_own_group < 2; has_own_group++) {
        int ends[2];
        pid_t stopped;
        CHECK_EQ(pipe(ends), 0);
        CHECK_EQ(outcome_of(IN_CHILD({
            CHECK(setsid() > 0);
            signal(SIGHUP, SIG_DFL);
            stopped = IN_CHILD(if (has_own_group) setpgid(0, 0); raise(SIGSTOP); _exit(7));
            CHECK_EQ(waitpid(stopped, &status, WUNTRACED), stopped);
            CHECK_EQ(write(ends[1], &stopped, sizeof stopped), sizeof stopped);
        })), 0);
        CHECK_EQ(read(ends[0], &stopped, sizeof stopped), sizeof stopped);
        kill(stopped, SIGCONT);
        // The session leader's own group was an orphan from the start.
        CHECK_EQ(outcome_of(stopped), has_own_group ? -SIGHUP : 7);
    }
}

TEST(a_terminals_stop_signal_stops_no_orphaned_group) {
    int status;
    for (int is_orphan = 0; is_orphan < 2; is_orphan++) {
        pid_t child = IN_CHILD(is_orphan ? setsid() : setpgid(0, 0); signal(SIGTSTP, SIG_DFL); raise(SIGTSTP));
        CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
        if (WIFSTOPPED(status)) kill(child, SIGKILL);
        CHECK_EQ(WIFSTOPPED(status), !is_orphan);
    }
}

TEST(a_child_keeps_memory_as_it_was_at_the_fork) {
    static volatile int value = 1;
    int go[2];
    char byte;
    CHECK_EQ(pipe(go), 0);
    pid_t child = IN_CHILD(CHECK_EQ(read(go[0], &byte, 1), 1); _exit(value));
    value = 2;
    CHECK_EQ(write(go[1], "", 1), 1);
    CHECK_EQ(outcome_of(child), 1);
}

TEST(vfork_shares_memory_and_holds_the_parent) {
    static volatile int value;
    pid_t child = vfork();
    if (child == 0) {
        usleep(20000);
        value = 5;
        _exit(0);
    }
    CHECK_EQ(value, 5);
    CHECK_EQ(outcome_of(child), 0);
}

TEST(posix_spawn_reports_a_missing_program) {
    pid_t child;
    char *arguments[] = {"sh", "-c", "exit 3", NULL};
    CHECK_EQ(posix_spawn(&child, "/no/such", NULL, NULL, arguments, environ), ENOENT);
    CHECK_EQ(posix_spawn(&child, "/bin/sh", NULL, NULL, arguments, environ), 0);
    CHECK_EQ(outcome_of(child), 3);
}

TEST(a_script_gets_its_interpreter_argument_and_path) {
    write_program("script", "#! /bin/sh  -e \n[ \"$0 $1 $X\" = './script one y' ]\nexit 4\n");
    CHECK_EQ(outcome_of(IN_CHILD(execle("./script", "ignored", "one", NULL, (char *[]){"X=y", NULL}))), 4);
}

TEST(a_failed_exec_leaves_the_caller_whole) {
    write_program("garbage", "\177ELF and nothing more");
    write_program("loop", "#!./loop\n");
    CHECK_ERRNO(execl("./garbage", "x", NULL), ENOEXEC);
    CHECK_ERRNO(execl("./loop", "x", NULL), ELOOP);
    CHECK_ERRNO(execl("./missing", "x", NULL), ENOENT);
    CHECK_ERRNO(execl("/tmp", "x", NULL), EACCES);
    CHECK_ERRNO(syscall(SYS_execve, "/bin/sh", 8, 0), EFAULT);
    char *huge = calloc(1, 200000);
    memset(huge, 'x', 199999);
    CHECK_ERRNO(execl("/bin/sh", "sh", huge, NULL), E2BIG);
}

TEST(exec_closes_only_marked_descriptors) {
    CHECK_EQ(dup3(1, 8, O_CLOEXEC), 8);
    CHECK_EQ(dup3(1, 9, 0), 9);
    const char *script = "exec 2>/dev/null; true >&9 && ! true >&8";
    CHECK_EQ(outcome_of(IN_CHILD(execl("/bin/sh", "sh", "-c", script, NULL))), 0);
}

static void *exec_a_shell(void *script) {
    execl("/bin/sh", "sh", "-c", script, NULL);
    return NULL;
}

TEST(exec_from_a_second_thread_takes_over_the_process) {
    pid_t child = IN_CHILD({
        char script[64];
        pthread_t thread;
        sprintf(script, "[ $$ = %d ] && exit 6", getpid());
        pthread_create(&thread, NULL, exec_a_shell, script);
        for (;;) {}
    });
    CHECK_EQ(outcome_of(child), 6);
}

static void *exit_later(void *first) {
    pthread_join((pthread_t)first, NULL);
    exit(9);
}

TEST(a_process_outlives_its_first_thread) {
    pthread_t thread;
    pid_t child = IN_CHILD(pthread_create(&thread, NULL, exit_later, (void *)pthread_self()); syscall(SYS_exit, 0));
    CHECK_EQ(outcome_of(child), 9);
}

TEST(stops_and_continuations_are_reported) {
    int status;
    pid_t child = IN_CHILD(for (;;) {});
    CHECK_EQ(waitpid(child, &status, WNOHANG), 0);
    kill(child, SIGSTOP);
    CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
    CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGSTOP);
    kill(child, SIGCONT);
    CHECK_EQ(waitpid(child, &status, WCONTINUED), child);
    CHECK(WIFCONTINUED(status));
    kill(child, SIGSTOP);
    CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
    kill(child, SIGKILL);
    CHECK_EQ(outcome_of(child), -SIGKILL);
}

TEST(waitid_can_leave_the_zombie) {
    siginfo_t info;
    pid_t child = IN_CHILD(_exit(2));
    CHECK_EQ(waitid(P_PID, child, &info, WEXITED | WNOWAIT), 0);
    CHECK(info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 2);
    CHECK_EQ(kill(child, 0), 0);
    CHECK_EQ(outcome_of(child), 2);
    CHECK_ERRNO(kill(child, 0), ESRCH);
    CHECK_ERRNO(waitid(P_ALL, 0, &info, 0), EINVAL);
}

TEST(ignoring_sigchld_leaves_no_zombies) {
    signal(SIGCHLD, SIG_IGN);
    IN_CHILD();
    CHECK_ERRNO(wait(NULL), ECHILD);
}

TEST(orphans_go_to_the_subreaper) {
    pid_t reaper = getpid();
    int status;
    CHECK_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
    CHECK_EQ(outcome_of(IN_CHILD(IN_CHILD(while (getppid() != reaper) usleep(1000); _exit(5)))), 0);
    CHECK(wait(&status) > 0);
    CHECK_EQ(WEXITSTATUS(status), 5);
}

TEST(a_process_group_is_signalled_together) {
    pid_t first = IN_CHILD(pause()), second = IN_CHILD(pause());
    CHECK_EQ(setpgid(first, 0), 0);
    CHECK_EQ(setpgid(second, first), 0);
    CHECK_EQ(getpgid(second), first);
    CHECK_EQ(kill(-first, SIGTERM), 0);
    CHECK_EQ(outcome_of(first), -SIGTERM);
    CHECK_EQ(outcome_of(second), -SIGTERM);
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_EQ(setsid(), getpid()); CHECK_ERRNO(setsid(), EPERM))), 0);
}

TEST(a_pidfd_becomes_readable_at_exit) {
    pid_t child = IN_CHILD(pause());
    struct pollfd watched = {syscall(SYS_pidfd_open, child, 0), POLLIN, 0};
    CHECK_EQ(poll(&watched, 1, 0), 0);
    CHECK_EQ(syscall(SYS_pidfd_send_signal, watched.fd, SIGTERM, NULL, 0), 0);
    CHECK_EQ(poll(&watched, 1, -1), 1);
    CHECK_EQ(outcome_of(child), -SIGTERM);
}

TEST(descriptors_are_the_lowest_free_and_bounded) {
    int first = dup(1), second = dup(1);
    close(first);
    CHECK_EQ(fcntl(1, F_DUPFD, 20), 20);
    CHECK_EQ(dup(1), first);
    CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){second + 1, second + 1}), 0);
    CHECK_ERRNO(dup(1), EMFILE);
    CHECK_ERRNO(dup2(1, second + 1), EBADF);
    CHECK_ERRNO(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2, 1}), EINVAL);
    CHECK_EQ(close_range(first, ~0u, 0), 0);
    CHECK_ERRNO(close(20), EBADF);
}

TEST(root_once_given_up_is_gone) {
    if (geteuid() != 0) return;
    pid_t parent = getpid();
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(seteuid(4321), 0);
        CHECK_EQ(seteuid(0), 0);
        CHECK_EQ(setuid(4321), 0);
        CHECK_ERRNO(setuid(0), EPERM);
        CHECK_ERRNO(kill(parent, SIGTERM), EPERM);
        CHECK_EQ(setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1}), 0);
        CHECK_ERRNO(fork(), EAGAIN);
    })), 0);
}

TEST(bad_numbers_and_pointers_get_errors) {
    char name[16];
    CHECK_ERRNO(syscall(999), ENOSYS);
    CHECK_ERRNO(syscall(SYS_uname, 8), EFAULT);
    CHECK_ERRNO(syscall(SYS_getrandom, name, 1, 0x80), EINVAL);
    CHECK_EQ(prctl(PR_SET_NAME, "a name that is far too long"), 0);
    CHECK_EQ(prctl(PR_GET_NAME, name), 0);
    CHECK_EQ(strcmp(name, "a name that is "), 0);
}

/* Gives a descriptor that is open for writing. */
static int copy_program(const char *original, const char *copy) {
    int from = open(original, O_RDONLY), to = open(copy, O_WRONLY | O_CREAT, 0755);
    while (sendfile(to, from, NULL, 1 << 20) > 0) {}
    return to;
}

TEST(a_file_is_not_written_and_run_at_once) {
    int writer = copy_program("/bin/sleep", "sleep");
    CHECK_ERRNO(execl("sleep", "sleep", "0", NULL), ETXTBSY);
    close(writer);
    pid_t child;
    CHECK_EQ(posix_spawn(&child, "sleep", NULL, NULL, (char *[]){"sleep", "1000", NULL}, environ), 0);
    CHECK_ERRNO(open("sleep", O_WRONLY), ETXTBSY);
    CHECK_ERRNO(truncate("sleep", 0), ETXTBSY);
    CHECK(open("sleep", O_RDONLY) >= 0);
    kill(child, SIGKILL);
    CHECK_EQ(outcome_of(child), -SIGKILL);
    CHECK_EQ(truncate("sleep", 0), 0);
}

TEST(a_set_user_id_program_runs_as_its_owner) {
    close(copy_program("/usr/bin/test", "test"));
    CHECK(chmod(".", 0755) == 0 && chown("test", 1234, 0) == 0 && chmod("test", 04755) == 0);
    for (int gives_up = 0; gives_up <= 1; gives_up++) {
        CHECK_EQ(outcome_of(IN_CHILD({
            CHECK(setuid(4321) == 0 && (!gives_up || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0));
            execl("test", "test", "-O", "test", NULL);
            _exit(2);
        })), gives_up);
    }
}

TEST(a_process_is_signalled_at_its_limits_of_cpu_time) {
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}), 0);
        CHECK_EQ(setrlimit(RLIMIT_CPU, &(struct rlimit){0, 100}), 0);
        for (;;) {}
    })), -SIGXCPU);
    CHECK_EQ(outcome_of(IN_CHILD({
        signal(SIGXCPU, SIG_IGN);
        CHECK_EQ(setrlimit(RLIMIT_CPU, &(struct rlimit){0, 0}), 0);
        for (;;) {}
    })), -SIGKILL);
}

TEST(a_scheduling_policy_is_inherited_and_reported) {
    struct { uint32_t size, policy, flags[2], nice, priority, rest[6]; } attributes;
    CHECK_EQ(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}), 0);
    CHECK_EQ(outcome_of(IN_CHILD(_exit(sched_getscheduler(0)))), SCHED_BATCH);
    CHECK_EQ(syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0), 0);
    CHECK_EQ(attributes.policy, SCHED_BATCH);
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK(setrlimit(RLIMIT_RTPRIO, &(struct rlimit){0, 0}) == 0 && setuid(4321) == 0);
        CHECK_ERRNO(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}), EPERM);
    })), 0);
}

TEST(a_program_can_ask_for_the_same_addresses_every_time) {
    CHECK_EQ(personality(ADDR_NO_RANDOMIZE), 0);
    CHECK_EQ(system("stack() { grep -F [stack /proc/self/maps; }; test \"$(stack)\" = \"$(stack)\""), 0);
}

TEST(process_one_and_the_clocks_state_can_be_asked_about) {
    struct timex state = {0};
    CHECK(getpgid(1) >= 0 && getsid(1) >= 0 && access("/proc/1/stat", R_OK) == 0);
    CHECK(adjtimex(&state) >= 0 && labs(state.time.tv_sec - time(NULL)) < 100 && state.tick > 0);
}

TEST(a_zombie_is_no_child_to_wait_for_stops_of) {
    siginfo_t info;
    pid_t child = IN_CHILD();
    CHECK_EQ(waitid(P_PID, child, &info, WEXITED | WNOWAIT), 0);
    CHECK_ERRNO(waitid(P_ALL, 0, &info, WSTOPPED | WNOHANG), ECHILD);
    CHECK_EQ(outcome_of(child), 0);
}

TEST(parent_and_child_change_their_descriptors_apart) {
    int ends[2], told[2];
    CHECK_EQ(pipe2(ends, O_NONBLOCK) | pipe(told), 0);
    for (int fd = 100; fd < 170; fd += 3) CHECK_EQ(dup2(ends[1], fd), fd);
    close(ends[1]);
    pid_t child = IN_CHILD({
        CHECK_EQ(read(told[0], &(char){0}, 1), 1);
        CHECK(fcntl(100, F_GETFD) == 0 && fcntl(169, F_GETFD) == 0 && fcntl(101, F_GETFD) == -1);
        CHECK_ERRNO(read(ends[0], &(char){0}, 1), EAGAIN);
        CHECK_EQ(fcntl(0, F_DUPFD, 100), 101);
    });
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_EQ(close_range(100, ~0u, 0), 0))), 0);
    CHECK_EQ(fcntl(100, F_SETFD, FD_CLOEXEC), 0);
    CHECK_EQ(fcntl(0, F_DUPFD, 100), 101);
    CHECK_EQ(close_range(100, 169, 0), 0);
    CHECK_EQ(write(told[1], "x", 1), 1);
    CHECK_EQ(outcome_of(child), 0);
    CHECK_EQ(read(ends[0], &(char){0}, 1), 0);
}

TEST(wishes_about_scheduling_are_read_back) {
    const int best_effort_5 = 2 << 13 | 5;
    CHECK_EQ(syscall(SYS_ioprio_set, 1, 0, best_effort_5), 0);
    CHECK_EQ(syscall(SYS_ioprio_get, 1, 0), best_effort_5);
    CHECK_EQ(prctl(PR_SET_TIMERSLACK, 7000), 0);
    CHECK_EQ(prctl(PR_GET_TIMERSLACK), 7000);

    cpu_set_t cpus;
    unsigned last = CPU_SETSIZE - 1, cpu;
    CHECK_EQ(sched_getaffinity(0, sizeof cpus, &cpus), 0);
    while (!CPU_ISSET(last, &cpus)) last--;
    CPU_ZERO(&cpus);
    CPU_SET(last, &cpus);
    CHECK_EQ(sched_setaffinity(0, sizeof cpus, &cpus) | syscall(SYS_getcpu, &cpu, NULL, NULL), 0);
    CHECK_EQ(cpu, last);
}

TEST(a_working_directory_outside_the_root_has_no_path) {
    if (geteuid() != 0) return;
    CHECK_EQ(mkdir("root", 0700), 0);
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_EQ(chroot("root"), 0); CHECK(!getcwd(NULL, 0) && errno == ENOENT))), 0);
}
