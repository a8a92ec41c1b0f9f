/* The calls and structures of i386 that today's C library no longer uses, and old ones do. */
#include "check.h"

#include <dirent.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/ipc.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>
#include <sys/timex.h>
#include <time.h>

typedef unsigned short u16;
static const long long LARGE = 5LL << 30;

/* A structure with a word behind it that no call may touch. */
#define FENCED(...) struct { __VA_ARGS__; int fence; }
enum { FENCE = 0x5a5a5a5a };

static int large_file(void) {
    int file = open("large", O_CREAT | O_RDWR | O_LARGEFILE, 0600);
    CHECK_EQ(pwrite64(file, "x", 1, LARGE), 1);
    return file;
}

TEST(both_forms_of_stat_say_the_same) {
    FENCED(unsigned device, inode; u16 mode, links, uid, gid; unsigned special, size, block, blocks, times[6], unused[2])
    small = {.fence = FENCE};
    FENCED(struct stat64 it) large = {.fence = FENCE};
    int file = creat("file", 0640);
    CHECK(write(file, "12345", 5) == 5 && !futimens(file, (struct timespec[]){{1, 2}, {3, 4}}));
    CHECK(!syscall(SYS_stat, "file", &small) && !syscall(SYS_fstat64, file, &large));
    CHECK(small.mode == (S_IFREG | 0640) && small.links == 1 && small.size == 5 && small.uid == getuid());
    CHECK(!memcmp(small.times, (unsigned[]){1, 2, 3, 4}, 16) && small.fence == FENCE && large.fence == FENCE);
    CHECK(large.it.st_ino == small.inode && large.it.st_size == 5 && large.it.st_blocks == small.blocks);
    CHECK(large.it.st_mode == small.mode && large.it.st_mtim.tv_sec == 3 && large.it.st_blksize == small.block);
}

TEST(a_large_file_is_refused_to_those_who_would_misread_it) {
    int file = large_file(), small = open("small", O_CREAT | O_RDWR, 0600);
    struct stat64 about;
    CHECK_ERRNO(open("large", O_RDWR | O_TRUNC), EOVERFLOW);
    CHECK_ERRNO(syscall(SYS_fstat, file, &about), EOVERFLOW);
    CHECK(!syscall(SYS_stat64, "large", &about) && about.st_size == LARGE + 1);
    CHECK_EQ(lseek64(file, -2, SEEK_END), LARGE - 1);
    CHECK_EQ(pwrite64(small, "123", 3, INT32_MAX - 2), 2);
    CHECK_ERRNO(pwrite64(small, "3", 1, INT32_MAX), EFBIG);
    CHECK_EQ(syscall(SYS_lseek, small, -7, SEEK_END), INT32_MAX - 7);
    CHECK_EQ(fcntl(small, F_GETFL) & O_LARGEFILE, 0);
}

TEST(locks_of_both_sizes_meet) {
    int file = large_file();
    CHECK_EQ(syscall(SYS_fcntl, file, F_SETLK, &(struct flock){F_WRLCK, SEEK_SET, 10, -4}), 0);
    CHECK_EQ(fcntl(file, F_SETLK64, &(struct flock64){F_RDLCK, SEEK_SET, LARGE, 9}), 0);
    struct flock near = {F_WRLCK, SEEK_SET, 0, 100};
    struct flock64 far = {F_WRLCK, SEEK_SET, 100, 0};
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK(!syscall(SYS_fcntl, file, F_GETLK, &near) && !fcntl(file, F_GETLK64, &far));
        CHECK(near.l_start == 6 && near.l_len == 4 && near.l_pid == getppid());
        CHECK(far.l_start == LARGE && far.l_len == 9 && far.l_pid == near.l_pid);
    })), 0);
}

TEST(a_folder_is_listed_whole_and_from_any_position) {
    enum { NAMES = 12 };
    char names[NAMES + 2][8] = {0};
    long positions[NAMES + 2];
    for (char name[] = "a"; *name < 'a' + NAMES; ++*name) CHECK_EQ(mkdir(name, 0700), 0);
    DIR *folder = opendir(".");
    for (int at = 0; at < NAMES + 2; at++) positions[at] = telldir(folder), strcpy(names[at], readdir(folder)->d_name);
    CHECK(!readdir(folder));
    for (int at = NAMES + 1; at > 0; at -= 3) {
        struct { unsigned inode, next; u16 length; char name[22]; } old;
        CHECK_EQ(lseek(dirfd(folder), positions[at], SEEK_SET), positions[at]);
        CHECK_EQ(syscall(SYS_getdents, dirfd(folder), &old, 16), 16);
        CHECK(!strcmp(old.name, names[at]) && old.length == 16 && ((char *)&old)[15] == DT_DIR);
    }
    CHECK(!stat("/proc/self/maps", &(struct stat){0}) && readdir(opendir("/proc/self")));
}

TEST(arguments_can_lie_in_memory) {
    int file = large_file(), ends[2];
    CHECK_EQ(pwrite(file, "y", 1, 4096), 1);
    CHECK_EQ(*(char *)syscall(SYS_mmap, (long[]){0, 1, PROT_READ, MAP_SHARED, file, 4096}), 'y');
    CHECK_EQ(*(char *)mmap64(NULL, 1, PROT_READ, MAP_SHARED, file, LARGE), 'x');
    CHECK_EQ(pipe(ends), 0);
    FENCED(unsigned bits) set = {1 << ends[1], FENCE};
    FENCED(struct timeval left) time = {{9, 0}, FENCE};
    CHECK_EQ(syscall(SYS_select, (long[]){32, 0, (long)&set, 0, (long)&time}), 1);
    CHECK(set.bits == 1u << ends[1] && set.fence == FENCE && time.left.tv_sec >= 8 && time.fence == FENCE);
    FENCED(off_t offset) from = {4096, FENCE};
    CHECK(sendfile(ends[1], file, &from.offset, 1) == 1 && from.offset == 4097 && from.fence == FENCE);
    CHECK_ERRNO(syscall(SYS_socketcall, 21, &ends), EINVAL);
    CHECK_ERRNO(syscall(SYS_socketcall, 1, NULL), EFAULT);
}

TEST(ids_of_16_bits_overflow_to_nobody) {
    if (getuid() != 0) return;
    u16 ids[4] = {7, 8, 0, 0x5a5a};
    gid_t wide[2];
    CHECK(!syscall(SYS_setgroups, 2, ids) && getgroups(2, wide) == 2 && wide[0] == 7 && wide[1] == 8);
    CHECK(!setresgid(70000, 70000, 5) && !syscall(SYS_setresgid, 0xffff, 6, 0xffff));
    CHECK(getgid() == 70000 && syscall(SYS_getgid) == 65534 && !syscall(SYS_getresgid, ids, ids + 1, ids + 2));
    CHECK(!memcmp(ids, (u16[]){65534, 6, 5, 0x5a5a}, sizeof ids));
}

TEST(system_v_has_its_first_structures) {
    enum { SEMGET = 2, SEMCTL, MSGSND = 11, MSGRCV, MSGGET, MSGCTL, SHMAT = 21, SHMDT, SHMGET, SHMCTL };
    struct rights { int key; u16 ids[4], mode, sequence; };
    FENCED(struct rights rights; int unused[2], times[3], long_bytes[2]; u16 bytes, count, capacity, sender, receiver)
    queue = {.fence = FENCE};
    struct { long kind; char text[4]; } message = {3, "abc"}, received;
    int id = syscall(SYS_ipc, MSGGET, IPC_PRIVATE, 0640);
    CHECK(!syscall(SYS_ipc, MSGSND, id, 4, 0, &message) && !syscall(SYS_ipc, MSGCTL, id, IPC_STAT, 0, &queue));
    CHECK(queue.rights.mode == 0640 && queue.bytes == 4 && queue.count == 1 && queue.sender == (u16)getpid());
    queue.capacity = 99;
    CHECK(!syscall(SYS_ipc, MSGCTL, id, IPC_SET, 0, &queue) && !syscall(SYS_ipc, MSGCTL, id, IPC_STAT, 0, &queue));
    CHECK_EQ(syscall(SYS_ipc, MSGRCV, id, 4, 0, (long[]){(long)&received, -5}), 4);
    CHECK(!memcmp(&message, &received, sizeof message) && queue.capacity == 99 && queue.fence == FENCE);
    CHECK_EQ(syscall(SYS_ipc, MSGCTL, id, IPC_RMID, 0, NULL), 0);

    FENCED(struct rights rights; int times[2], unused[4]; u16 count) set = {.fence = FENCE};
    id = syscall(SYS_ipc, SEMGET, IPC_PRIVATE, 3, 0600);
    CHECK(!syscall(SYS_ipc, SEMCTL, id, 0, IPC_STAT, &(void *){&set}) && !syscall(SYS_semctl, id, 0, IPC_RMID, 0));
    CHECK(set.count == 3 && set.times[1] > 0 && set.rights.mode == 0600 && set.fence == FENCE);

    FENCED(struct rights rights; int size, times[3]; u16 creator, user, attached; int unused[2]) segment = {.fence = FENCE};
    char *memory;
    id = syscall(SYS_ipc, SHMGET, IPC_PRIVATE, 5000, 0600);
    CHECK(!syscall(SYS_ipc, SHMAT, id, 0, &memory, NULL) && !syscall(SYS_ipc, SHMCTL, id, IPC_STAT, 0, &segment));
    CHECK(segment.size == 5000 && segment.attached == 1 && segment.fence == FENCE && memory[4999] == 0);
    CHECK(!syscall(SYS_ipc, SHMCTL, id, IPC_RMID, 0, NULL) && !syscall(SYS_ipc, SHMDT, 0, 0, 0, memory));
}

TEST(times_can_have_64_bits) {
    struct { long long seconds; long nanos, padding; } now, nap = {0, 1000, FENCE};
    CHECK(!syscall(SYS_clock_gettime64, CLOCK_REALTIME, &now) && llabs(now.seconds - time(NULL)) < 60);
    CHECK_EQ(syscall(SYS_clock_nanosleep_time64, CLOCK_MONOTONIC, 0, &nap, NULL), 0);
    struct statx about;
    CHECK_EQ(syscall(SYS_utimensat_time64, AT_FDCWD, ".", (long long[]){1, 0, 1LL << 32, 7}, 0), 0);
    CHECK(!statx(AT_FDCWD, ".", 0, STATX_MTIME, &about) && about.stx_mtime.tv_sec == 1LL << 32);

    int end = socket(AF_UNIX, SOCK_STREAM, 0);
    long old[4];
    socklen_t size = sizeof old;
    CHECK_EQ(setsockopt(end, SOL_SOCKET, SO_RCVTIMEO_NEW, (long long[]){3, 200000}, 16), 0);
    CHECK(!getsockopt(end, SOL_SOCKET, SO_RCVTIMEO_OLD, old, &size) && size == 8 && old[0] == 3 && old[1] == 200000);
}

TEST(what_describes_the_machine_fits_its_structure) {
    FENCED(struct sysinfo it) machine = {.fence = FENCE};
    FENCED(struct statfs it) small = {.fence = FENCE};
    FENCED(struct statfs64 it) large = {.fence = FENCE};
    FENCED(struct timex it) clock = {.fence = FENCE};
    CHECK(!sysinfo(&machine.it) && machine.fence == FENCE && machine.it.procs > 0);
    CHECK((long long)machine.it.totalram * machine.it.mem_unit >= 64 << 20);
    CHECK(!syscall(SYS_statfs, "/proc", &small) && small.it.f_namelen == 255 && small.fence == FENCE);
    CHECK(!statfs64(".", &large.it) && large.it.f_namelen == 255 && large.it.f_blocks > 0 && large.fence == FENCE);
    CHECK(syscall(SYS_adjtimex, &clock) >= 0 && labs(clock.it.time.tv_sec - time(NULL)) < 60 && clock.fence == FENCE);

    struct rlimit limit;
    CHECK_EQ(syscall(SYS_setrlimit, RLIMIT_FSIZE, &(struct rlimit){3u << 30, RLIM_INFINITY}), 0);
    CHECK(!syscall(SYS_ugetrlimit, RLIMIT_FSIZE, &limit) && limit.rlim_cur == 3u << 30 && limit.rlim_max == RLIM_INFINITY);
    CHECK(!syscall(SYS_getrlimit, RLIMIT_FSIZE, &limit) && limit.rlim_cur == INT32_MAX);

    struct ifreq interfaces[2];
    struct ifconf list = {sizeof *interfaces, .ifc_req = interfaces};
    CHECK(!ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCGIFCONF, &list) && list.ifc_len == sizeof *interfaces);
    CHECK(!strcmp(interfaces->ifr_name, "lo") && interfaces->ifr_addr.sa_family == AF_INET);
}

TEST(programs_of_both_sizes_run_each_other_and_keep_a_personality) {
    char own[256] = {0};
    if (getenv("AGAIN")) {
        CHECK((uintptr_t)own < 3u << 30 && (uintptr_t)malloc(1 << 20) < 3u << 30);
        return;
    }
    CHECK(readlink("/proc/self/exe", own, sizeof own) > 0 && (uintptr_t)own > 3u << 30);
    CHECK_EQ(outcome_of(IN_CHILD({
        personality(ADDR_LIMIT_3GB);
        execl("/bin/busybox", "env", "AGAIN=1", own, __func__ + strlen("test_"), NULL);
        FAIL("busybox didn't run");
    })), 0);
}
