// Pseudo-terminals.
#include "streams.h"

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
