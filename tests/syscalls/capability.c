/* Capabilities, and how they follow a change of user. These cases start as root. */
#include "check.h"
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#define SOMEONE 4321
#define ONLY(capability) (1u << (capability))

static struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};

static struct __user_cap_data_struct held(void) {
    struct __user_cap_data_struct words[2];
    CHECK_EQ(syscall(SYS_capget, &header, words), 0);
    return words[0];
}

static long hold(unsigned effective, unsigned permitted, unsigned inheritable) {
    struct __user_cap_data_struct words[2] = {{effective, permitted, inheritable}};
    return syscall(SYS_capset, &header, words);
}

TEST(leaving_root_drops_them_all) {
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(seteuid(SOMEONE), 0);
        CHECK(held().effective == 0 && held().permitted != 0);
        CHECK_EQ(seteuid(0), 0);
        CHECK_EQ(held().effective, held().permitted);
        CHECK_EQ(setuid(SOMEONE), 0);
        CHECK_EQ(held().permitted, 0);
        CHECK_ERRNO(hold(ONLY(CAP_SETUID), ONLY(CAP_SETUID), 0), EPERM);
    })), 0);
}

TEST(kept_ones_can_be_taken_up_again) {
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0), 0);
        CHECK_EQ(setuid(SOMEONE), 0);
        CHECK_ERRNO(setgid(SOMEONE), EPERM);
        CHECK_EQ(hold(ONLY(CAP_SETGID), ONLY(CAP_SETGID), 0), 0);
        CHECK_EQ(setgid(SOMEONE), 0);
        CHECK_ERRNO(setuid(0), EPERM);
    })), 0);
}

TEST(root_without_them_is_an_ordinary_user) {
    CHECK_EQ(close(creat("secret", 0600)), 0);
    CHECK_EQ(chown("secret", SOMEONE, SOMEONE), 0);
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(hold(ONLY(CAP_DAC_READ_SEARCH), ONLY(CAP_DAC_READ_SEARCH), 0), 0);
        CHECK(open("secret", O_RDONLY) >= 0);
        CHECK_ERRNO(open("secret", O_WRONLY), EACCES);
        CHECK_ERRNO(chmod("secret", 0666), EPERM);
        CHECK_ERRNO(chown("secret", 0, 0), EPERM);
    })), 0);
}

TEST(only_ambient_ones_reach_another_users_program) {
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0), 0);
        CHECK_EQ(setuid(SOMEONE), 0);
        CHECK_ERRNO(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0), EPERM);
        CHECK_EQ(hold(0, ONLY(CAP_KILL) | ONLY(CAP_CHOWN), ONLY(CAP_KILL)), 0);
        CHECK_EQ(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0), 0);
        execlp("grep", "grep", "-q", "CapEff:.0*20$", "/proc/self/status", NULL);
        FAIL("grep did not run");
    })), 0);
}

TEST(one_dropped_from_the_bounding_set_is_gone_after_exec) {
    CHECK_EQ(outcome_of(IN_CHILD({
        CHECK_EQ(prctl(PR_CAPBSET_DROP, CAP_CHOWN, 0, 0, 0), 0);
        CHECK_EQ(prctl(PR_CAPBSET_READ, CAP_CHOWN, 0, 0, 0), 0);
        CHECK_ERRNO(prctl(PR_CAPBSET_READ, 64, 0, 0, 0), EINVAL);
        execlp("sh", "sh", "-c", "! chown 1 . 2> /dev/null", NULL);
        FAIL("sh did not run");
    })), 0);
}
