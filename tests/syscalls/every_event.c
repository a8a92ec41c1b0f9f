// All that inotify reports of each call, and in which order, for each kind of file.
#include "files.h"

#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/xattr.h>

static int watcher;
static const char *watched[16];
static char byte;
static struct iovec one_byte = {&byte, 1};

static void watch_for(const char *path, unsigned mask) {
    if (!watcher) watcher = inotify_init1(IN_NONBLOCK);
    int number = inotify_add_watch(watcher, path, mask | IN_DONT_FOLLOW);
    CHECK(number > 0);
    watched[number] = path;
}

static void watch(const char *path) { watch_for(path, IN_ALL_EVENTS); }

// Takes all events, each as "watched/name:what". A plus marks a directory.
static const char *events(void) {
    static const char *const bits[32] = {"access", "modify", "attrib", "close_write", "close", "open", "from", "to",
        "create", "delete", "delete_self", "move_self", [14] = "overflow", "ignored", [30] = "+"};
    static char queue[1 << 16] __attribute__((aligned(8))), text[1 << 18];
    char *end = text + sprintf(text, " ");
    long length = read(watcher, queue, sizeof queue);
    for (struct inotify_event *event = (void *)queue; (char *)event < queue + length; event = (void *)(event->name + event->len)) {
        end += sprintf(end, "%s%s%s%s:", end > text + 1 ? " " : "", watched[event->wd], event->len ? "/" : "", event->len ? event->name : "");
        for (int bit = 0; bit < 32; bit++) end += sprintf(end, "%s", event->mask >> bit & 1 ? bits[bit] : "");
    }
    return text + 1;
}

#define REPORTS(succeeds, expected)                                                   \
    do {                                                                              \
        CHECK(succeeds);                                                              \
        const char *found = events();                                                 \
        if (strcmp(found, expected)) FAIL("%s gave \"%s\"", #succeeds, found);        \
    } while (0)

// Linux has reported splices, and FIFOs' bytes in them, since 6.5.
static int is_older_than(int major, int minor) {
    int found[2];
    const char *release = text_of("/proc/sys/kernel/osrelease");
    return sscanf(release, "%d.%d", found, found + 1) == 2 && !strstr(release, "understudy") && found[0] * 100 + found[1] < major * 100 + minor;
}

static int open_fifo(const char *path) {
    CHECK_EQ(mkfifo(path, 0600), 0);
    return open(path, O_RDWR | O_NONBLOCK);
}

TEST(each_way_to_read_and_write_a_file_is_reported_once) {
    static char much[3 << 20];
    int file = make_file("f", "text");
    watch("."), watch("f");
    REPORTS(read(file, &byte, 1) == 1, "./f:access f:access");
    REPORTS(preadv(file, &one_byte, 1, 0) == 1, "./f:access f:access");
    REPORTS(pread(file, &byte, 1, 9) == 0 && write(file, "", 0) == 0 && writev(file, &one_byte, 0) == 0, "");
    REPORTS(preadv(file, &one_byte, 1, 9) == 0, "./f:access f:access");
    REPORTS(writev(file, &one_byte, 1) == 1, "./f:modify f:modify");
    REPORTS(pwrite(file, much, sizeof much, 0) == sizeof much, "./f:modify f:modify");
    REPORTS(pread(file, much, sizeof much, 0) == sizeof much, "./f:access f:access");
    REPORTS(write(file, bad_pointer, 1) < 0 && !fsync(file) && lseek(file, 0, SEEK_SET) == 0, "");
    char *mapped = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    REPORTS((*mapped = 1) && !msync(mapped, 4096, MS_SYNC) && !close(file), "");
    REPORTS(!munmap(mapped, 4096), "./f:close_write f:close_write");
}

TEST(a_copy_is_one_read_and_one_write) {
    int from = make_file("from", ""), to = make_file("to", ""), fifo = open_fifo("fifo"), size = 3 << 20;
    if (is_older_than(6, 7)) return;
    CHECK_EQ(ftruncate(from, size), 0);
    watch("from"), watch("to"), watch("fifo");
    REPORTS(sendfile(to, from, &(off_t){0}, size) == size, "from:access to:modify");
    REPORTS(copy_file_range(from, NULL, to, NULL, size, 0) == size, "from:access to:modify");
    REPORTS(sendfile(to, from, NULL, 1) == 0 && copy_file_range(from, NULL, to, NULL, 1, 0) == 0, "");
    REPORTS(sendfile(fifo, from, &(off_t){0}, size) > 0, "from:access fifo:modify");
    REPORTS(sendfile(fifo, from, &(off_t){0}, size) < 0, "");
}

TEST(splices_are_reported_for_files_and_fifos) {
    int file = make_file("f", "text"), a = open_fifo("a"), b = open_fifo("b"), reader = open("a", O_RDONLY);
    if (is_older_than(6, 7)) return;
    watch("f"), watch("a"), watch("b");
    REPORTS(splice(file, NULL, a, NULL, 4, 0) == 4, "a:modify f:access");
    REPORTS(tee(a, b, 1, 0) == 1, "a:access b:modify");
    REPORTS(splice(a, NULL, b, NULL, 1, 0) == 1, "b:modify a:access");
    REPORTS(splice(a, NULL, file, NULL, 1, 0) == 1, "f:modify a:access");
    REPORTS(vmsplice(a, &one_byte, 1, 0) == 1, "a:modify");
    REPORTS(vmsplice(reader, &one_byte, 1, 0) == 1, "a:access");
}

TEST(the_use_of_a_device_is_reported) {
    // The machine's own have other users.
    if (mknod("zero", S_IFCHR | 0600, makedev(1, 5)) || close(open("zero", O_RDONLY))) return;
    int zero;
    watch("zero");
    REPORTS((zero = open("zero", O_RDWR)) >= 0 && read(zero, &byte, 1) == 1, "zero:open zero:access");
    REPORTS(write(zero, "x", 1) == 1 && !close(zero), "zero:modify zero:close_write");
}

TEST(the_use_of_a_terminal_is_reported) {
    int master = posix_openpt(O_RDWR | O_NOCTTY), slave;
    CHECK_EQ(unlockpt(master), 0);
    const char *path = ptsname(master);
    watch(path), watched[1] = "t";
    REPORTS((slave = open(path, O_RDWR | O_NOCTTY)) >= 0 && write(master, "\n", 1) == 1, "t:open");
    REPORTS(read(slave, &byte, 1) == 1 && write(slave, "x", 1) == 1 && !close(slave), "t:access t:modify t:close_write");
}

static int runs(const char *path) { return outcome_of(IN_CHILD(execl(path, path, NULL), _exit(1))) == 0; }

TEST(a_program_that_is_run_is_opened_and_read_under_its_name) {
    CHECK(!system("cp /bin/true program") && !mkdir("d", 0700) && !link("program", "d/other"));
    watch("d");
    REPORTS(runs("d/other"), "d/other:open d/other:access d/other:close");
    watch("program");
    REPORTS(runs("./program"), "program:open program:access program:close");
}

TEST(a_core_is_reported_when_it_is_whole) {
    if (strcmp(text_of("/proc/sys/kernel/core_pattern"), "core\n") || setrlimit(RLIMIT_CORE, &(struct rlimit){1 << 20, 1 << 20})) return;
    watch_for(".", IN_CREATE | IN_OPEN | IN_MODIFY | IN_CLOSE_WRITE);
    CHECK_EQ(outcome_of(IN_CHILD(abort())), -SIGABRT);
    // Linux may add the process's id to the name.
    if (!access("core", F_OK)) REPORTS(1, "./core:create ./core:open ./core:modify ./core:close_write");
}

TEST(each_kind_of_file_is_reported_as_it_is_made) {
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    close(make_file("f", "")), watch("."), watch("f");
    REPORTS(!mkdir("d", 0700) && !mkfifo("p", 0600) && !symlink("f", "l"), "./d:create+ ./p:create ./l:create");
    REPORTS(!bind(listener, (void *)&(struct sockaddr_un){AF_UNIX, "s"}, sizeof(struct sockaddr_un)), "./s:create");
    REPORTS(!mknod("n", S_IFREG | 0600, 0) && !link("f", "h"), "./n:create f:attrib ./h:create");
    REPORTS(!close(creat("c", 0600)), "./c:create ./c:open ./c:close_write");
    REPORTS(!close(open("d", O_RDONLY)), "./d:open+ ./d:close+");
    REPORTS(*target_of("l") && !stat_of("f").st_size && !access("f", R_OK) && open("f", O_CREAT | O_EXCL, 0) < 0, "");
}

TEST(a_removed_file_ends_before_its_directory_hears_of_it) {
    CHECK(!close(make_file("f", "")) && !link("f", "h") && !mkdir("d", 0700));
    watch("."), watch("f"), watch("d");
    REPORTS(!unlink("h"), "f:attrib ./h:delete");
    REPORTS(!unlink("f"), "f:attrib f:delete_self f:ignored ./f:delete");
    REPORTS(!rmdir("d"), "d:delete_self d:ignored ./d:delete+");
}

TEST(a_rename_is_reported_to_both_files) {
    CHECK(!close(make_file("a", "")) && !close(make_file("b", "")) && !mkdir("c", 0700) && !mkdir("d", 0700));
    watch("."), watch("a"), watch("b"), watch("c"), watch("d");
    REPORTS(!rename("a", "a"), "");
    REPORTS(!renameat2(AT_FDCWD, "a", AT_FDCWD, "b", RENAME_EXCHANGE), "./a:from ./b:to a:move_self ./b:from ./a:to b:move_self");
    REPORTS(!rename("b", "a"), "./b:from ./a:to b:attrib a:move_self b:delete_self b:ignored");
    REPORTS(!rename("c", "d"), "./c:from+ ./d:to+ d:attrib+ c:move_self d:delete_self d:ignored");
}

TEST(each_change_of_attributes_is_reported) {
    int file = make_file("f", "text");
    CHECK(!mkdir("d", 0700) && !symlink("f", "l"));
    watch("."), watch("d"), watch("l");
    REPORTS(!fchown(file, -1, -1), "");
    REPORTS(!fchown(file, getuid(), -1), "./f:attrib");
    REPORTS(!utimensat(AT_FDCWD, "l", NULL, AT_SYMLINK_NOFOLLOW), "./l:attrib l:attrib");
    REPORTS(!chmod("d", 0700), "./d:attrib+ d:attrib+");
    REPORTS(!truncate("l", 4), "./f:modify");
    if (fsetxattr(file, "user.a", "b", 1, 0)) return;
    REPORTS(fgetxattr(file, "user.a", NULL, 0) == 1, "./f:attrib");
    REPORTS(!fremovexattr(file, "user.a"), "./f:attrib");
}

TEST(the_loss_of_a_set_user_id_bit_is_reported) {
    become_nobody();
    int file = make_file("f", "text");
    watch("f");
    REPORTS(!fchmod(file, 04700) && read(file, &byte, 1) == 1 && write(file, "x", 1) == 1, "f:attrib f:access f:attrib f:modify");
    REPORTS(!fchmod(file, 04700) && !ftruncate(file, 3), "f:attrib f:modifyattrib");
    REPORTS(!fchmod(file, 04700) && read(file, &byte, 1) == 1 && !fchown(file, -1, -1), "f:attrib f:access f:attrib");
}

TEST(a_write_is_reported_though_a_signal_cuts_it_short) {
    static char much[1 << 20];
    int fifo = open_fifo("p"), writer = open("p", O_WRONLY);
    watch_for("p", IN_MODIFY);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = (void *)getpid}, NULL);
    pid_t child = IN_CHILD(CHECK(write(writer, much, sizeof much) > 0));
    while (read(fifo, &byte, 1) != 1) usleep(1000);
    REPORTS(!kill(child, SIGUSR1) && outcome_of(child) == 0, "p:modify");
}

TEST(a_watch_takes_any_known_bit_and_no_other) {
    close(make_file("f", ""));
    watch_for("f", IN_ONESHOT);
    REPORTS(!chmod("f", 0600), "");
    CHECK_ERRNO(inotify_add_watch(watcher, "f", 0), EINVAL);
    CHECK_ERRNO(inotify_add_watch(watcher, "f", IN_OPEN | 0x1000), EINVAL);
    watch_for("f", IN_ATTRIB | IN_MASK_ADD);
    REPORTS(!chmod("f", 0600) && !chmod("f", 0600), "f:attrib f:ignored");
}

TEST(a_file_without_a_name_keeps_its_removed_directory) {
    CHECK_EQ(mkdir("d", 0700), 0);
    int file = open("d", O_TMPFILE | O_WRONLY, 0600);
    if (file < 0) return;
    watch_for("d", IN_DELETE_SELF);
    REPORTS(!rmdir("d"), "");
    REPORTS(!close(file), "d:delete_self d:ignored");
}
