// /dev, /proc and /sys.
#include "files.h"

#include <linux/magic.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/un.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

static char bytes[4096];

static char *descriptor_link(int fd) {
    sprintf(bytes, "/proc/self/fd/%d", fd);
    return bytes;
}

static long field(const char *path, const char *name) {
    char *found = strstr(text_of(path), name);
    CHECK(found);
    return atol(found + strlen(name));
}

TEST(devices_give_and_take_what_they_should) {
    int null = open("/dev/null", O_RDWR | O_TRUNC), zero = open("/dev/zero", O_RDWR);
    CHECK_EQ(write(null, "abc", 3), 3);
    CHECK_EQ(read(null, bytes, 3), 0);
    CHECK_EQ(lseek(null, 5, SEEK_SET), 0);
    CHECK_EQ(stat_of_fd(null).st_rdev, makedev(1, 3));
    CHECK(!isatty(null));
    CHECK_EQ(read(open("/dev/urandom", O_RDONLY), bytes, 32), 32);
    CHECK(memcmp(bytes, bytes + 16, 16));
    CHECK_EQ(read(zero, bytes, 32), 32);
    CHECK(!memcmp(bytes, (char[32]){0}, 32));
    CHECK_ERRNO(write(open("/dev/full", O_WRONLY), "a", 1), ENOSPC);
    char *mapped = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, zero, 0);
    await_child(IN_CHILD(*mapped = 7));
    CHECK_EQ(*mapped, 7);
}

TEST(descriptor_links_lead_to_the_file_itself) {
    int before = count_entries("/proc/self/fd"), fd = make_file("f", "still here"), ends[2];
    CHECK_EQ(count_entries("/dev/fd"), before + 1);
    CHECK_EQ(rename("f", "g"), 0);
    CHECK_TEXT(strrchr(target_of(descriptor_link(fd)), '/'), "/g");
    CHECK_EQ(unlink("g"), 0);
    CHECK_TEXT(strrchr(target_of(descriptor_link(fd)), '/'), "/g (deleted)");
    CHECK_TEXT(text_of(descriptor_link(fd)), "still here");
    CHECK_TEXT(target_of(descriptor_link(memfd_create("name", 0))), "/memfd:name (deleted)");
    CHECK_EQ(pipe(ends), 0);
    CHECK(!strncmp(target_of(descriptor_link(ends[0])), "pipe:[", 6));
    CHECK_EQ(write(ends[1], "piped", 5) | close(ends[1]), 5);
    CHECK_TEXT(text_of(descriptor_link(ends[0])), "piped");
    CHECK_ERRNO(access(descriptor_link(999), F_OK), ENOENT);
}

TEST(a_pipe_cannot_be_opened_for_neither_reading_nor_writing) {
    int ends[2];
    CHECK_EQ(pipe(ends), 0);
    int neither = open(descriptor_link(ends[0]), O_ACCMODE), reason = errno;
    CHECK_EQ(close(ends[0]) | close(ends[1]), 0);
    close(neither);
    CHECK(neither == -1 && reason == EINVAL);
}

TEST(a_process_can_read_about_itself) {
    CHECK_EQ(atoi(target_of("/proc/self")), getpid());
    CHECK_TEXT(target_of("/proc/self/cwd"), getcwd(bytes, sizeof bytes));
    CHECK(!memcmp(text_of("/proc/self/exe"), "\177ELF", 4));
    CHECK_TEXT(text_of("/proc/self/cmdline"), program_invocation_name);
    CHECK_EQ(prctl(PR_SET_NAME, "a name"), 0);
    CHECK_TEXT(text_of("/proc/thread-self/comm"), "a name\n");
    int pid, parent;
    CHECK_EQ(sscanf(text_of("/proc/self/stat"), "%d (a name) R %d", &pid, &parent), 2);
    CHECK(pid == getpid() && parent == getppid());
    CHECK_EQ(field("/proc/self/status", "\nUid:"), getuid());
    CHECK(field("/proc/self/status", "VmRSS:") > 0);
    CHECK(strstr(text_of("/proc/self/limits"), "Max open files"));
    CHECK(strstr(text_of("/proc/mounts"), " /proc proc "));
}

// A database that finds its log on the device of /dev/shm takes it for memory, and stops syncing it.
TEST(shared_memory_is_on_a_device_of_its_own) {
    struct stat root, folder, file;
    struct statx extended;
    CHECK(stat("/", &root) == 0 && stat("/dev/shm", &folder) == 0 && root.st_dev != folder.st_dev);
    char name[] = "/dev/shm/test-XXXXXX";
    int fd = mkstemp(name);
    int linked = link(name, "/linked") ? errno : 0, moved = rename(name, "/moved") ? errno : 0;
    CHECK_EQ(unlink(name), 0);
    CHECK(linked == EXDEV && moved == EXDEV);
    CHECK(fstat(fd, &file) == 0 && file.st_dev == folder.st_dev);
    CHECK_EQ(statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &extended), 0);
    CHECK_EQ(makedev(extended.stx_dev_major, extended.stx_dev_minor), folder.st_dev);
    CHECK(strstr(text_of("/proc/mounts"), " /dev/shm tmpfs "));
}

TEST(a_file_of_shared_memory_keeps_its_device_when_its_folder_goes) {
    char folder[] = "/dev/shm/test-XXXXXX";
    struct stat before, after;
    CHECK(mkdtemp(folder));
    sprintf(bytes, "%s/file", folder);
    int fd = open(bytes, O_CREAT | O_RDWR, 0600);
    struct stat outer, above;
    CHECK(chdir(folder) == 0 && mkdir("inner", 0700) == 0 && chdir("inner") == 0 && rmdir("../inner") == 0);
    CHECK(stat(folder, &outer) == 0 && stat("..", &above) == 0 && above.st_ino == outer.st_ino && chdir("/") == 0);
    CHECK(fstat(fd, &before) == 0 && unlink(bytes) == 0 && rmdir(folder) == 0);
    CHECK(fstat(fd, &after) == 0 && after.st_dev == before.st_dev);
}

TEST(a_nameless_file_of_shared_memory_keeps_its_device_when_its_folder_goes) {
    char folder[] = "/dev/shm/test-XXXXXX";
    struct stat top, file;
    CHECK(mkdtemp(folder));
    int fd = open(folder, O_TMPFILE | O_RDWR, 0600);
    CHECK(rmdir(folder) == 0 && stat("/dev/shm", &top) == 0 && fstat(fd, &file) == 0);
    CHECK_EQ(file.st_dev, top.st_dev);
}

// A program may skip `fsync` for what it takes for memory.
TEST(only_memory_passes_for_memory) {
    struct statfs system;
    struct stat root, file;
    struct utsname kernel;
    int memory = memfd_create("memory", 0);
    CHECK(statfs("/dev/shm", &system) == 0 && system.f_type == TMPFS_MAGIC);
    CHECK(fstatfs(memory, &system) == 0 && system.f_type == TMPFS_MAGIC);
    CHECK(stat("/", &root) == 0 && fstat(memory, &file) == 0 && file.st_dev != root.st_dev);
    // What Linux keeps the test's files on is up to the machine.
    CHECK_EQ(uname(&kernel), 0);
    if (!strstr(kernel.release, "understudy")) return;
    int fd = make_file("file", "x");
    CHECK(statfs("/", &system) == 0 && system.f_type == EXT4_SUPER_MAGIC);
    CHECK(fstatfs(fd, &system) == 0 && system.f_type == EXT4_SUPER_MAGIC);
    CHECK(strstr(text_of("/proc/mounts"), " / ext4 "));
    CHECK(strstr(text_of("/proc/self/mountinfo"), " / / rw,relatime - ext4 "));
}

static void *sleep_forever(void *unused) {
    for (;;) pause();
    return unused;
}

TEST(threads_are_listed_and_dead_processes_are_not) {
    pthread_t thread;
    pid_t child = IN_CHILD();
    await_child(child);
    sprintf(bytes, "/proc/%d", child);
    CHECK_ERRNO(access(bytes, F_OK), ENOENT);
    CHECK_EQ(pthread_create(&thread, NULL, sleep_forever, NULL), 0);
    CHECK_EQ(count_entries("/proc/self/task"), 4);
    CHECK_EQ(field("/proc/self/status", "Threads:"), 2);
}

TEST(the_memory_map_names_files_and_the_stack) {
    char *mapped = mmap(NULL, 4096, PROT_READ, MAP_SHARED, make_file("mapped", "x"), 0);
    sprintf(bytes, "%lx-%lx r--s 00000000", (long)mapped, (long)mapped + 4096);
    char *line = strstr(text_of("/proc/self/maps"), bytes);
    CHECK(line && !strncmp(strchr(line, '\n') - 7, "/mapped", 7));
    CHECK(strstr(text_of("/proc/self/maps"), "[stack]"));
    CHECK(strstr(text_of("/proc/self/smaps"), "Private_Dirty:"));
    pthread_attr_t attributes;
    CHECK_EQ(pthread_getattr_np(pthread_self(), &attributes), 0);
}

TEST(the_machine_is_described) {
    CHECK(field("/proc/meminfo", "MemTotal:") >= field("/proc/meminfo", "MemAvailable:"));
    CHECK(field("/proc/stat", "btime") > 0);
    CHECK(field("/proc/sys/net/core/somaxconn", "") >= 128);
    CHECK(strstr(text_of("/proc/cpuinfo"), " sse2"));
    CHECK(strstr(text_of("/proc/version"), "Linux version"));
    CHECK_EQ(strlen(text_of("/proc/sys/kernel/random/uuid")), 37);
    CHECK_EQ(text_of("/sys/devices/system/cpu/online")[0], '0');
    CHECK_EQ(stat_of("/proc/sys/../..").st_ino, stat_of("/").st_ino);
    CHECK_ERRNO(open("/proc/new", O_CREAT | O_WRONLY, 0644), ENOENT);
}

static long figure_in(const char *path, const char *name) {
    char *line = strstr(text_of(path), name);
    CHECK(line);
    return strtol(line + strlen(name), NULL, 0);
}

TEST(status_has_the_usual_sizes) {
    CHECK(figure_in("/proc/self/status", "VmPeak:") >= figure_in("/proc/self/status", "VmData:"));
    CHECK(figure_in("/proc/self/status", "VmStk:") > 0 && figure_in("/proc/self/status", "VmLck:") == 0);
    // A table never shrinks, and this one is as large as its parent needed. A child's fits what is open here.
    CHECK_EQ(outcome_of(IN_CHILD(CHECK_EQ(dup2(0, 300), 300); CHECK_EQ(figure_in("/proc/self/status", "FDSize:"), 512))), 0);
    figure_in("/proc/self/status", "\nvoluntary_ctxt_switches:");
}

TEST(proc_counts_writes_and_describes_descriptors) {
    long before = figure_in("/proc/self/io", "wchar:");
    CHECK_EQ(dup2(open("f", O_WRONLY | O_CREAT | O_APPEND, 0600), 50), 50);
    CHECK_EQ(write(50, bytes, 123), 123);
    CHECK_EQ(figure_in("/proc/self/io", "wchar:"), before + 123);
    CHECK_EQ(figure_in("/proc/self/fdinfo/50", "pos:"), 123);
    CHECK_EQ(figure_in("/proc/self/fdinfo/50", "flags:") & 07777, O_WRONLY | O_APPEND);
}

TEST(proc_reaches_memory) {
    int fd = open("/proc/self/mem", O_RDWR);
    CHECK_EQ(pwrite(fd, "through", 8, (long)bytes), 8);
    CHECK_EQ(pread(fd, bytes + 100, 8, (long)bytes), 8);
    CHECK_TEXT(bytes + 100, "through");
    CHECK_ERRNO(pread(fd, bytes, 8, 8), EIO);
}

TEST(proc_lists_namespaces_sockets_and_segments) {
    sprintf(bytes, "net:[%lu]", stat_of_fd(open("/proc/self/ns/net", O_RDONLY)).st_ino);
    CHECK_TEXT(target_of("/proc/self/ns/net"), bytes);

    struct sockaddr_un name = {AF_UNIX, ""};
    sprintf(name.sun_path, "listed-%d", getpid());
    CHECK_EQ(bind(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&name, sizeof name), 0);
    int segment = shmget(IPC_PRIVATE, 54321, 0600);
    sprintf(bytes, "grep -q ' %s$' /proc/net/unix && grep -Eq ' %d +600 +54321 ' /proc/sysvipc/shm", name.sun_path, segment);
    int status = system(bytes);
    CHECK_EQ(shmctl(segment, IPC_RMID, NULL) | status, 0);
}

TEST(what_is_written_to_proc_is_read_back_and_inherited) {
    int adjustment = open("/proc/self/oom_score_adj", O_WRONLY);
    CHECK_EQ(write(adjustment, "999\n", 4), 4);
    CHECK_ERRNO(write(adjustment, "1001", 4), EINVAL);
    CHECK_EQ(write(open("/proc/self/coredump_filter", O_WRONLY), "0x37", 4), 4);
    await_child(IN_CHILD(CHECK_TEXT(text_of("/proc/self/oom_score_adj"), "999\n")));
    CHECK_TEXT(text_of("/proc/self/coredump_filter"), "00000037\n");
}
