// What /proc and /sys say of the machine. These cases only read, since on Linux it is the real one.
#include "files.h"

#include <cpuid.h>
#include <linux/magic.h>
#include <sched.h>
#include <stdarg.h>
#include <sys/sysinfo.h>
#include <sys/timex.h>
#include <sys/vfs.h>
#include <time.h>

#define CPUS "/sys/devices/system/cpu"

static char *text_at(const char *form, ...) {
    char path[256];
    va_list arguments;
    va_start(arguments, form);
    vsnprintf(path, sizeof path, form, arguments);
    va_end(arguments);
    return text_of(path);
}

static int is_listed(int cpu, char *list) {
    for (char *next = list; *next != '\n'; next += *next == ',') {
        long first = strtol(next, &next, 10), last = *next == '-' ? strtol(next + 1, &next, 10) : first;
        if (first <= cpu && cpu <= last) return 1;
    }
    return 0;
}

static int is_in_mask(int cpu, const char *mask) {
    const char *end = strchr(mask, '\n');
    char digit[] = {end[-1 - cpu / 4 - cpu / 32], 0};
    return strtol(digit, NULL, 16) >> cpu % 4 & 1;
}

static long long figure_of(const char *text, const char *name) {
    const char *line = strstr(text, name);
    if (!line) FAIL("there is no %s", name);
    return atoll(line + strlen(name));
}

static int last_usable_cpu(void) {
    cpu_set_t usable;
    int cpu = CPU_SETSIZE - 1;
    CHECK_EQ(sched_getaffinity(0, sizeof usable, &usable), 0);
    while (!CPU_ISSET(cpu, &usable)) cpu--;
    return cpu;
}

TEST(a_cpu_is_among_its_own_siblings_and_shares_its_caches) {
    int cpu = last_usable_cpu();
    const char *groups[] = {"thread_siblings", "core_siblings", "core_cpus", "package_cpus"};
    for (int i = 0; i < 4; i++) {
        CHECK(is_listed(cpu, text_at(CPUS "/cpu%d/topology/%s_list", cpu, groups[i])));
        CHECK(is_in_mask(cpu, text_at(CPUS "/cpu%d/topology/%s", cpu, groups[i])));
    }
    CHECK(atoi(text_at(CPUS "/cpu%d/topology/core_id", cpu)) >= 0);
    for (int index = 0; index < 3; index++) {
#define OF_CACHE(name) text_at(CPUS "/cpu%d/cache/index%d/" name, cpu, index)
        long size = atol(OF_CACHE("coherency_line_size"));
        size *= atol(OF_CACHE("number_of_sets"));
        size *= atol(OF_CACHE("ways_of_associativity"));
        CHECK_EQ(atol(OF_CACHE("size")) << 10, size);
        CHECK_EQ(atoi(OF_CACHE("level")), index < 2 ? 1 : 2);
        CHECK(is_listed(cpu, OF_CACHE("shared_cpu_list")) && is_in_mask(cpu, OF_CACHE("shared_cpu_map")));
    }
}

TEST(the_first_node_has_the_first_cpu_and_memory) {
    char path[256];
    CHECK_TEXT(realpath(CPUS "/cpu0/node0/cpu0/topology/..", path), CPUS "/cpu0");
    CHECK(is_in_mask(0, text_of("/sys/devices/system/node/node0/cpumap")));
    CHECK(is_listed(0, text_of("/sys/devices/system/node/online")));
    CHECK_EQ(atoi(text_of("/sys/devices/system/node/node0/distance")), 10);
    CHECK(figure_of(text_of("/sys/devices/system/node/node0/meminfo"), "Node 0 MemTotal:") > 0);
    CHECK(is_in_mask(0, strstr(text_of("/proc/self/status"), "Mems_allowed:")));
}

TEST(the_flags_are_those_that_cpuid_gives) {
    const struct { const char *name; unsigned bit; } flags[] = {
        {" pni ", bit_SSE3}, {" ssse3 ", bit_SSSE3}, {" sse4_2 ", bit_SSE4_2}, {" cx16 ", bit_CMPXCHG16B},
        {" popcnt ", bit_POPCNT}, {" aes ", bit_AES}, {" avx ", bit_AVX}, {" fma ", bit_FMA},
    };
    static char text[8192];
    unsigned eax, ebx, ecx, edx;
    __cpuid(1, eax, ebx, ecx, edx);
    CHECK(read(open("/proc/cpuinfo", O_RDONLY), text, sizeof text - 1) > 0);
    char *line = strstr(text, "\nflags") + 1;
    strcpy(strchr(line, '\n'), " ");
    for (unsigned i = 0; i < sizeof flags / sizeof *flags; i++) CHECK_EQ(!!strstr(line, flags[i].name), !!(ecx & flags[i].bit));
    CHECK(strstr(line, " lm ") && !strstr(line, " osxsave "));
}

TEST(the_tables_of_memory_and_sockets_have_what_monitors_read) {
    struct sysinfo machine;
    CHECK_EQ(sysinfo(&machine), 0);
    CHECK_EQ(figure_of(text_of("/proc/meminfo"), "MemTotal:") << 10, (long long)machine.totalram * machine.mem_unit);
    const char *names[] = {"\nDirty:", "\nSlab:", "\nSReclaimable:", "\nActive(file):", "\nCommitted_AS:", "\nMapped:"};
    for (int i = 0; i < 6; i++) CHECK(figure_of(text_of("/proc/meminfo"), names[i]) >= 0);
    CHECK(figure_of(text_of("/proc/self/smaps_rollup"), "\nRss:") > 0);
    CHECK(figure_of(text_of("/proc/net/sockstat"), "TCP: inuse") >= 0);
    CHECK(strstr(text_of("/proc/net/netstat"), " ListenOverflows "));
}

TEST(files_have_linuxs_modes_and_file_systems) {
    const struct { const char *path; unsigned mode; long size; } files[] = {
        {"/proc/sys/vm/max_map_count", S_IFREG | 0644, 0}, {"/proc/sys/net/ipv4/tcp_rmem", S_IFREG | 0644, 0},
        {"/proc/sys/kernel/hostname", S_IFREG | 0644, 0},  {"/proc/sys/kernel/ostype", S_IFREG | 0444, 0},
        {CPUS "/online", S_IFREG | 0444, 4096},            {CPUS "/cpu0", S_IFDIR | 0755, 0},
        {"/proc/self/fd/9", S_IFLNK | 0300, 64},           {"/sys", S_IFDIR | 0555, 0},
    };
    CHECK_EQ(dup2(creat("file", 0600), 9), 9);
    for (unsigned i = 0; i < sizeof files / sizeof *files; i++) {
        CHECK_EQ(stat_of(files[i].path).st_mode, files[i].mode);
        CHECK_EQ(stat_of(files[i].path).st_size, files[i].size);
    }
    CHECK_EQ(stat_of("/proc/self/fd").st_mode, S_IFDIR | 0500);
    CHECK_EQ(stat_of(CPUS "/cpu0/topology").st_nlink, 2);
    struct statfs system;
    CHECK(statfs("/proc/sys", &system) == 0 && system.f_type == PROC_SUPER_MAGIC);
    CHECK(statfs(CPUS, &system) == 0 && system.f_type == SYSFS_MAGIC);
    CHECK(stat_of("/proc").st_dev != stat_of("/sys").st_dev);
}

TEST(a_process_is_as_old_as_its_directory) {
    time_t before = time(NULL);
    pid_t child = IN_CHILD(pause());
    char path[32];
    sprintf(path, "/proc/%d", child);
    time_t made = stat_of(path).st_mtime, mounted = stat_of("/sys").st_mtime;
    CHECK(before - 1 <= made && made <= time(NULL) + 1);
    CHECK(mounted > 1000000000 && mounted <= made);
    kill(child, SIGKILL);
}

TEST(a_process_shows_its_cpus_and_its_two_kinds_of_pending_signals) {
    int cpu = last_usable_cpu();
    cpu_set_t one = {0};
    sigset_t all;
    CPU_SET(cpu, &one), sigfillset(&all);
    CHECK(sched_setaffinity(0, sizeof one, &one) == 0 && sigprocmask(SIG_BLOCK, &all, NULL) == 0);
    CHECK(raise(SIGHUP) == 0 && kill(getpid(), SIGINT) == 0);
    char *status = text_of("/proc/self/status");
    CHECK(figure_of(status, "SigPnd:") == 1 && figure_of(status, "ShdPnd:") == 2);
    CHECK(figure_of(status, "Cpus_allowed_list:") == cpu && is_in_mask(cpu, strstr(status, "Cpus_allowed:")));
}

TEST(the_old_adjustment_for_running_out_of_memory_sets_the_new) {
    CHECK_EQ(write(open("/proc/self/oom_adj", O_WRONLY), "15\n", 3), 3);
    CHECK(atoi(text_of("/proc/self/oom_score_adj")) == 1000 && atoi(text_of("/proc/self/oom_adj")) == 15);
}

TEST(an_unsynchronized_clock_says_so_twice) {
    struct timex clock = {0};
    int state = adjtimex(&clock);
    CHECK(state >= 0 && (!(clock.status & STA_UNSYNC) || state == TIME_ERROR));
    CHECK_EQ(clock.tolerance, 500 << 16);
}
