// What programs and C libraries of an earlier time ask for.
#include "check.h"

#include <dlfcn.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/utsname.h>

TEST(a_program_can_ask_to_see_an_old_machine) {
    struct utsname name;
    CHECK_EQ(personality(PER_LINUX32 | UNAME26 | ADDR_COMPAT_LAYOUT), 0);
    CHECK(!uname(&name) && !strcmp(name.machine, "i686") && !strncmp(name.release, "2.6.", 4));
    CHECK_EQ(system("case $(uname -rm) in 2.6.*i686) ;; *) exit 1; esac"), 0);
    CHECK_EQ(personality(PER_LINUX), PER_LINUX32 | UNAME26 | ADDR_COMPAT_LAYOUT);
    CHECK(!uname(&name) && !strcmp(name.machine, "x86_64"));
}

TEST(readable_memory_can_be_made_executable_until_the_next_program) {
    CHECK_EQ(personality(READ_IMPLIES_EXEC), 0);
    unsigned char *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *code = 0xc3;
    ((void (*)(void))code)();
    CHECK_EQ(system("! grep -q rwx /proc/self/maps"), 0);
}

#ifdef __x86_64__
TEST(the_vdso_has_its_functions_under_their_plain_names_too) {
    void *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
    CHECK(vdso && dlsym(vdso, "__vdso_gettimeofday"));
    CHECK(dlvsym(vdso, "gettimeofday", "LINUX_2.6") == dlsym(vdso, "__vdso_gettimeofday"));
    CHECK(dlvsym(vdso, "clock_gettime", "LINUX_2.6") == dlsym(vdso, "__vdso_clock_gettime"));
}
#endif

static void leave_with_7(int number) { (void)number, _exit(7); }
static int sleep_for_ever(void *unused) { for ((void)unused;;) syscall(SYS_pause); return 0; }
static int run_true(void *unused) { return (void)unused, execl("/bin/true", "true", NULL); }

// As LinuxThreads made its threads.
static pid_t start_sharing(int (*work)(void *)) {
    return clone(work, (char *)malloc(1 << 16) + (1 << 16), CLONE_VM | CLONE_SIGHAND | SIGCHLD, NULL);
}

TEST(processes_can_share_their_handlers) {
    pid_t sleepers[] = {start_sharing(sleep_for_ever), start_sharing(sleep_for_ever)};
    int signals[] = {SIGUSR1, SIGUSR2};
    for (int i = 0; i < 2; i++) {
        signal(signals[i], leave_with_7);
        CHECK_EQ(outcome_of(start_sharing(run_true)), 0);
        kill(sleepers[i], signals[i]);
        CHECK_EQ(outcome_of(sleepers[i]), 7);
    }
}
