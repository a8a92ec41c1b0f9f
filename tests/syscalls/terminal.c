// Pseudo-terminals.
#include "streams.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <termios.h>

static int master, slave;

static void open_terminal(void) {
    master = posix_openpt(O_RDWR | O_NOCTTY);
    CHECK_ERRNO(open(ptsname(master), O_RDWR | O_NOCTTY), EIO);
    CHECK_EQ(unlockpt(master), 0);
    CHECK((slave = open(ptsname(master), O_RDWR | O_NOCTTY)) >= 0);
}

// Linux passes on what a terminal shows in pieces of its own choosing.
static void expect_shown(const char *text) {
    for (char shown; *text; text++) CHECK(read(master, &shown, 1) == 1 && shown == *text);
}

TEST(lines_are_edited_and_echoed) {
    open_terminal();
    CHECK(isatty(slave) && !strcmp(ttyname(slave), ptsname(master)));
    put(master, "ax\177b\rnext\n\004");
    expect(slave, "ab\n");
    expect(slave, "next\n");
    expect(slave, "");
    expect_shown("ax\b \bb\r\nnext\r\n");
    put(slave, "out\n");
    expect_shown("out\r\n");
}

TEST(raw_mode_passes_every_byte_and_can_time_out) {
    struct termios settings;
    open_terminal();
    CHECK_EQ(tcgetattr(slave, &settings), 0);
    cfmakeraw(&settings);
    CHECK_EQ(tcsetattr(slave, TCSANOW, &settings), 0);
    put(master, "\003\r");
    expect(slave, "\003\r");
    settings.c_cc[VMIN] = 0, settings.c_cc[VTIME] = 1;
    CHECK_EQ(tcsetattr(slave, TCSANOW, &settings), 0);
    expect(slave, "");
    CHECK_EQ(events_now(master), POLLOUT);
}

TEST(either_side_can_hang_up) {
    char byte;
    open_terminal();
    close(slave);
    CHECK(events_now(master) & POLLHUP);
    CHECK_ERRNO(read(master, &byte, 1), EIO);
    open_terminal();
    close(master);
    CHECK_EQ(events_now(slave), POLLIN | POLLOUT | POLLERR | POLLHUP);
    expect(slave, "");
    CHECK_ERRNO(write(slave, "x", 1), EIO);
}

TEST(a_controlling_terminal_signals_its_session) {
    int causes[] = {SIGINT, SIGWINCH, SIGHUP}, caught;
    open_terminal();
    pid_t child = IN_CHILD({
        sigset_t all;
        sigfillset(&all);
        sigprocmask(SIG_BLOCK, &all, NULL);
        close(master);
        setsid();
        CHECK_ERRNO(open("/dev/tty", O_RDWR), ENXIO);
        CHECK_EQ(ioctl(slave, TIOCSCTTY, 0), 0);
        CHECK_EQ(tcgetpgrp(slave), getpid());
        for (int i = 0; i < 3; i++) {
            put(open("/dev/tty", O_WRONLY), ".");
            CHECK(sigwait(&all, &caught) == 0 && caught == causes[i]);
        }
    });
    expect_shown(".");
    put(master, "\003");
    for (char shown = 0; shown != '.';) CHECK_EQ(read(master, &shown, 1), 1);
    CHECK_EQ(ioctl(master, TIOCSWINSZ, &(struct winsize){24, 80, 0, 0}), 0);
    for (char shown = 0; shown != '.';) CHECK_EQ(read(master, &shown, 1), 1);
    close(master);
    reap(child);
}

TEST(the_requests_of_system_v_work_on_the_same_settings) {
    struct termio old;
    struct termios new;
    open_terminal();
    CHECK(ioctl(slave, TCGETA, &old) == 0 && old.c_lflag & ECHO && old.c_cc[VINTR] == 3);
    old.c_lflag &= ~ECHO;
    CHECK(ioctl(slave, TCSETA, &old) == 0 && tcgetattr(slave, &new) == 0);
    CHECK(!(new.c_lflag & ECHO) && new.c_lflag & ICANON && new.c_cc[VSUSP] == 26);
}

TEST(lines_of_two_writers_are_not_mixed_when_the_screen_is_full) {
    enum { LINE = 3001, LINES = 30 };
    static char line[LINE];
    pid_t writers[2];
    open_terminal();
    for (int which = 0; which < 2; which++) {
        memset(line, 'a' + which, LINE);
        writers[which] = IN_CHILD(for (int count = 0; count < LINES; count++) CHECK_EQ(write(slave, line, LINE), LINE));
    }
    for (int count = 0; count < 2 * LINES; count++) {
        usleep(count < 20 ? 5000 : 0);
        for (long got = 0, more; got < LINE; got += more) CHECK((more = read(master, line + got, LINE - got)) > 0);
        CHECK_EQ(memcmp(line, line + 1, LINE - 1), 0);
    }
    CHECK(outcome_of(writers[0]) == 0 && outcome_of(writers[1]) == 0);
}

#define CHANGE_SETTINGS(...)                           \
    do {                                               \
        struct termios it;                             \
        CHECK_EQ(tcgetattr(slave, &it), 0);            \
        __VA_ARGS__;                                   \
        CHECK_EQ(tcsetattr(slave, TCSANOW, &it), 0);   \
    } while (0)

static void expect_notice(int bits) {
    char got[8];
    // Linux does not wake those who wait only for POLLPRI.
    await_events(master, POLLIN);
    CHECK(events_now(master) & POLLPRI);
    CHECK_EQ(read(master, got, sizeof got), 1);
    CHECK_EQ(got[0], bits);
}

static void open_in_packet_mode(void) {
    open_terminal();
    CHECK_EQ(ioctl(master, TIOCPKT, &(int){1}), 0);
}

TEST(in_packet_mode_a_read_starts_with_a_status) {
    char got[8];
    open_in_packet_mode();
    CHECK_EQ(int_ioctl(master, TIOCGPKT), 1);
    CHECK_ERRNO(ioctl(slave, TIOCPKT, &(int){1}), ENOTTY);
    put(slave, "ab");
    CHECK(read(master, got, 1) == 1 && got[0] == TIOCPKT_DATA);
    CHECK(read(master, got, 2) == 2 && !memcmp(got, "\0a", 2));
    CHECK_EQ(ioctl(master, TIOCPKT, &(int){0}), 0);
    expect(master, "b");
}

TEST(packet_mode_tells_of_flushes_and_new_settings) {
    open_in_packet_mode();
    CHECK(!tcflush(slave, TCIFLUSH) && !tcflush(slave, TCOFLUSH));
    expect_notice(TIOCPKT_FLUSHREAD | TIOCPKT_FLUSHWRITE);
    CHANGE_SETTINGS(it.c_iflag &= ~IXON);
    expect_notice(TIOCPKT_NOSTOP);
    CHANGE_SETTINGS(it.c_iflag |= IXON, it.c_lflag |= EXTPROC);
    expect_notice(TIOCPKT_DOSTOP | TIOCPKT_IOCTL);
    put(master, "a\177\003");
    expect(slave, "a\177\003");
    CHECK_EQ(events_now(master), POLLOUT);
}

TEST(output_can_be_stopped_by_a_key_or_a_call) {
    open_in_packet_mode();
    make_nonblocking(slave);
    put(master, "\023");
    expect_notice(TIOCPKT_STOP);
    CHECK_ERRNO(write(slave, "x", 1), EAGAIN);
    put(master, "\021");
    expect_notice(TIOCPKT_START);
    await_events(slave, POLLOUT);
    CHECK_EQ(tcflow(slave, TCOOFF), 0);
    expect_notice(TIOCPKT_STOP);
    put(master, "\021a\n");
    await_events(slave, POLLIN);
    expect(slave, "a\n");
    CHECK_EQ(events_now(slave) | events_now(master), POLLOUT);
    CHECK_ERRNO(write(slave, "x", 1), EAGAIN);
    CHECK(!ioctl(master, TIOCPKT, &(int){0}) && !tcflow(slave, TCOON));
    put(slave, "b");
    CHECK_EQ(tcflow(slave, TCIOFF), 0);
    expect_shown("a\r\nb\023");
}

TEST(every_editing_key_works) {
    open_terminal();
    CHANGE_SETTINGS(it.c_iflag |= IUTF8);
    const char *cases[][3] = {
        {"a\026\003\n", "a\003\n", "a^\b^C\r\n"},
        {"a\303\251\177\001\177\n", "a\n", "a\303\251\b \b^A\b \b\b \b\r\n"},
        {"abcde\t\177\n", "abcde\n", "abcde\t\b\b\b\r\n"},
        {"a/b \027\022\n", "a/\n", "a/b \b \b\b \b^R\r\na/\r\n"},
    };
    for (int i = 0; i < 4; i++) put(master, cases[i][0]), expect(slave, cases[i][1]), expect_shown(cases[i][2]);
    CHANGE_SETTINGS(it.c_lflag &= ~(ECHOE | ECHOKE), it.c_iflag |= IUCLC);
    put(master, "ab\177\025C\n");
    expect(slave, "c\n");
    expect_shown("ab^?^U\r\nc\r\n");
}

TEST(output_is_converted_for_simple_terminals) {
    open_terminal();
    CHANGE_SETTINGS(it.c_oflag |= XTABS | ONOCR | OLCUC);
    put(slave, "\rab");
    put(slave, "c\td\n\r.");
    expect_shown("ABC     D\r\n.");
}

static void expect_stop(pid_t child, int signal) {
    int status;
    CHECK(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
    CHECK_EQ(WSTOPSIG(status), signal);
}

TEST(a_job_in_the_background_is_stopped_for_using_its_terminal) {
    open_terminal();
    CHANGE_SETTINGS(it.c_lflag |= TOSTOP);
    put(master, "line\n");
    reap(IN_CHILD({
        CHECK(setsid() > 0 && !ioctl(slave, TIOCSCTTY, 0));
        signal(SIGTTIN, SIG_DFL), signal(SIGTTOU, SIG_DFL);
        reap(IN_CHILD(setpgid(0, 0); signal(SIGTTIN, SIG_IGN); CHECK_ERRNO(read(slave, &(char){0}, 1), EIO)));
        pid_t writer = IN_CHILD(setpgid(0, 0); put(slave, "x"));
        expect_stop(writer, SIGTTOU);
        kill(writer, SIGKILL);
        pid_t reader = IN_CHILD(setpgid(0, 0); expect(slave, "line\n"));
        expect_stop(reader, SIGTTIN);
        CHECK(!tcsetpgrp(slave, reader) && !kill(reader, SIGCONT));
        reap(reader);
    }));
}

TEST(a_login_server_has_the_requests_that_it_needs) {
    struct statfs about;
    open_terminal();
    CHECK(statfs("/dev/pts", &about) == 0 && about.f_type == DEVPTS_SUPER_MAGIC);
    CHECK(!ioctl(slave, TIOCSETD, &(int){0}) && !int_ioctl(master, TIOCGPTLCK));
    CHECK(!strcmp(ttyname(ioctl(master, TIOCGPTPEER, O_RDWR | O_NOCTTY)), ptsname(master)));
    CHECK(!ioctl(slave, TIOCEXCL) && int_ioctl(slave, TIOCGEXCL));
    pid_t child = IN_CHILD({
        CHECK(setsid() > 0 && !ioctl(slave, TIOCSCTTY, 0) && !setuid(65534));
        CHECK_ERRNO(open("/dev/tty", O_RDWR), EBUSY);
        signal(SIGINT, SIG_DFL), put(slave, "."), pause();
    });
    close(slave), expect_shown(".");
    CHECK_ERRNO(ioctl(master, TIOCSIG, SIGKILL), EINVAL);
    CHECK_EQ(ioctl(master, TIOCSIG, SIGINT), 0);
    CHECK_EQ(outcome_of(child), -SIGINT);
}

TEST(speeds_can_be_read_and_set_as_numbers) {
    struct termios2 {
        unsigned input, output, control, local;
        char discipline_and_keys[20];
        unsigned speeds[2];
    } wide;
    open_terminal();
    CHANGE_SETTINGS(cfsetspeed(&it, B115200));
    CHECK(!ioctl(slave, TCGETS2, &wide) && wide.speeds[0] == 115200 && wide.speeds[1] == 115200);
    wide.control = (wide.control & ~CBAUD) | CBAUDEX, wide.speeds[1] = 12345;
    CHECK_EQ(ioctl(slave, TCSETS2, &wide), 0);
    CHECK(!ioctl(slave, TCGETS2, memset(&wide, 0, sizeof wide)) && wide.speeds[0] == 12345 && wide.speeds[1] == 12345);
}
