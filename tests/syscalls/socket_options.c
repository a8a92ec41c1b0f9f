// What sockets say about themselves and their packets, and the options that choose those.
#include "streams.h"

#include <linux/sockios.h>
#include <net/if.h>

static int ends[2];
static struct sockaddr_in address;

struct long_info {
    struct tcp_info start;
    uint64_t pacing_rates[2], bytes_acked, bytes_received;
};

static struct long_info info_of(int fd) {
    struct long_info info = {0};
    CHECK_EQ(getsockopt(fd, SOL_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}), 0);
    return info;
}

TEST(each_direction_has_its_own_idle_time) {
    tcp_pair(ends);
    put(ends[0], "ask"), expect(ends[1], "ask");
    usleep(500000);
    long before = milliseconds();
    put(ends[1], "answer"), expect(ends[0], "answer");
    struct tcp_info info = info_of(ends[1]).start;
    CHECK(info.tcpi_last_data_recv >= 390 && info.tcpi_last_data_sent <= milliseconds() - before + 20);
    CHECK(info.tcpi_rto >= 200000 && info.tcpi_snd_cwnd > 0 && info.tcpi_options & TCPI_OPT_SACK);
    CHECK_EQ(get_option(ends[1], SOL_IP, IP_MTU), info.tcpi_pmtu);
    CHECK_EQ(info_of(ends[0]).bytes_received, 6);
    CHECK_EQ(info_of(ends[0]).bytes_acked, 4);
    CHECK_EQ(int_ioctl(ends[0], SIOCOUTQNSD), 0);
}

TEST(a_listener_tells_the_length_of_its_queue) {
    int listener = tcp_listener(&address);
    CHECK_EQ(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(address)), 0);
    await_events(listener, POLLIN);
    CHECK(info_of(listener).start.tcpi_unacked == 1 && info_of(listener).start.tcpi_sacked == 8);
}

TEST(old_options_are_taken_and_bad_values_are_not) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    set_option(fd, SOL_SOCKET, SO_BSDCOMPAT, 1), set_option(fd, SOL_IP, IP_RECVOPTS, 7), set_option(fd, SOL_IP, IP_MINTTL, 1);
    CHECK_EQ(get_option(fd, SOL_IP, IP_RECVOPTS), 1);
    CHECK_EQ(setsockopt(fd, SOL_IP, IP_OPTIONS, NULL, 0), 0);
    CHECK_ERRNO(setsockopt(fd, SOL_IP, IP_TTL, &(int){256}, 4), EINVAL);
    CHECK_ERRNO(getsockopt(fd, SOL_IP, IP_MTU, &(int){0}, &(socklen_t){4}), ENOTCONN);
    CHECK_ERRNO(setsockopt(fd, SOL_TCP, TCP_CONGESTION, "nonsense", 8), ENOENT);
    set_option(fd, SOL_IP, IP_FREEBIND, 1);
    address = (struct sockaddr_in){AF_INET, 0, {inet_addr("192.0.2.77")}};
    CHECK_EQ(bind(fd, ADDRESS(address)), 0);
}

TEST(a_socket_is_bound_only_to_a_device_that_exists) {
    char name[IFNAMSIZ] = "";
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK_ERRNO(setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, "none9", 6), ENODEV);
    CHECK_EQ(setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, "lo", 2), 0);
    CHECK(!getsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, name, &(socklen_t){sizeof name}) && !strcmp(name, "lo"));
}

// Peeks at the next datagram, for one of its control messages.
static void *report_on(int fd, int level, int type) {
    static struct cmsghdr room[16];
    struct msghdr message = {.msg_control = room, .msg_controllen = sizeof room};
    CHECK_EQ(recvmsg(fd, &message, MSG_PEEK), 0);
    for (struct cmsghdr *it = CMSG_FIRSTHDR(&message); it; it = CMSG_NXTHDR(&message, it))
        if (it->cmsg_level == level && it->cmsg_type == type) return CMSG_DATA(it);
    FAIL("no report of type %d", type);
}

TEST(a_datagram_keeps_its_address_hop_limit_and_class) {
    int receiver = socket(AF_INET, SOCK_DGRAM, 0), sender = socket(AF_INET, SOCK_DGRAM, 0);
    address = (struct sockaddr_in){AF_INET, 0, {inet_addr("127.0.0.5")}};
    CHECK(!bind(receiver, ADDRESS(address)) && !getsockname(receiver, (void *)&address, &(socklen_t){sizeof address}));
    set_option(receiver, SOL_IP, IP_PKTINFO, 1), set_option(receiver, SOL_IP, IP_RECVTTL, 1), set_option(receiver, SOL_IP, IP_RECVTOS, 1);
    set_option(sender, SOL_IP, IP_TTL, 9), set_option(sender, SOL_IP, IP_TOS, 0x10);
    CHECK_EQ(sendto(sender, "x", 1, 0, ADDRESS(address)), 1);
    CHECK_EQ(((struct in_pktinfo *)report_on(receiver, SOL_IP, IP_PKTINFO))->ipi_addr.s_addr, address.sin_addr.s_addr);
    CHECK_EQ(*(int *)report_on(receiver, SOL_IP, IP_TTL), 9);
    CHECK_EQ(*(char *)report_on(receiver, SOL_IP, IP_TOS), 0x10);
}

TEST(a_datagram_is_stamped_when_it_comes) {
    struct timeval queued, stamp, asked;
    int receiver = bound_socket(SOCK_DGRAM, &address);
    set_option(receiver, SOL_SOCKET, SO_TIMESTAMP, 1);
    // Linux begins to stamp a moment after it is first asked to.
    for (int tries = 0; tries == 0 || timercmp(&stamp, &queued, >); tries++) {
        CHECK(tries < 200 && sendto(receiver, "x", 1, 0, ADDRESS(address)) == 1);
        await_events(receiver, POLLIN), gettimeofday(&queued, NULL), usleep(20000);
        stamp = *(struct timeval *)report_on(receiver, SOL_SOCKET, SCM_TIMESTAMP);
        expect(receiver, "x");
    }
    set_option(receiver, SOL_SOCKET, SO_TIMESTAMP, 0), ioctl(receiver, SIOCGSTAMP, &stamp), gettimeofday(&asked, NULL);
    CHECK_EQ(sendto(receiver, "y", 1, 0, ADDRESS(address)), 1);
    await_events(receiver, POLLIN), gettimeofday(&queued, NULL), usleep(20000), expect(receiver, "y");
    CHECK(!ioctl(receiver, SIOCGSTAMP, &stamp) && !timercmp(&stamp, &asked, <) && !timercmp(&stamp, &queued, >));
}

// On the loopback only, so that nothing leaves the machine.
TEST(every_member_of_a_group_hears_it) {
    struct ip_mreq group = {{inet_addr("239.9.8.7")}, {htonl(INADDR_LOOPBACK)}};
    int sender = socket(AF_INET, SOCK_DGRAM, 0);
    address = (struct sockaddr_in){AF_INET, 0, group.imr_multiaddr};
    for (int i = 0; i < 2; i++) {
        ends[i] = socket(AF_INET, SOCK_DGRAM, 0);
        set_option(ends[i], SOL_SOCKET, SO_REUSEADDR, 1), set_option(ends[i], SOL_IP, IP_MULTICAST_ALL, 0);
        CHECK(!bind(ends[i], ADDRESS(address)) && !getsockname(ends[i], (void *)&address, &(socklen_t){sizeof address}));
        CHECK_EQ(setsockopt(ends[i], SOL_IP, IP_ADD_MEMBERSHIP, &group, sizeof group), 0);
    }
    CHECK_ERRNO(setsockopt(ends[0], SOL_IP, IP_ADD_MEMBERSHIP, &group, sizeof group), EADDRINUSE);
    CHECK_EQ(setsockopt(sender, SOL_IP, IP_MULTICAST_IF, &group.imr_interface, 4), 0);
    CHECK_EQ(sendto(sender, "both", 4, 0, ADDRESS(address)), 4);
    expect(ends[0], "both"), expect(ends[1], "both");
    CHECK_EQ(setsockopt(ends[0], SOL_IP, IP_DROP_MEMBERSHIP, &group, sizeof group), 0);
    CHECK_ERRNO(setsockopt(ends[0], SOL_IP, IP_DROP_MEMBERSHIP, &group, sizeof group), EADDRNOTAVAIL);
    CHECK_EQ(sendto(sender, "one", 3, 0, ADDRESS(address)), 3);
    expect(ends[1], "one");
    CHECK_EQ(events_now(ends[0]), POLLOUT);
}

/* NSD and Unbound don't start without the first. */
TEST(hints_about_packets_and_retransmissions_are_taken) {
    int datagrams = socket(AF_INET6, SOCK_DGRAM, 0), stream = socket(AF_INET, SOCK_STREAM, 0);
    set_option(datagrams, SOL_IPV6, IPV6_MTU, 1280);
    CHECK_ERRNO(getsockopt(datagrams, SOL_IPV6, IPV6_MTU, &(int){0}, &(socklen_t){sizeof(int)}), ENOTCONN);
    set_option(datagrams, SOL_IPV6, IPV6_MINHOPCOUNT, 1);
    set_option(stream, SOL_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
    CHECK_EQ(get_option(datagrams, SOL_IPV6, IPV6_MINHOPCOUNT), 1);
    CHECK_EQ(get_option(stream, SOL_TCP, TCP_THIN_LINEAR_TIMEOUTS), 1);
}
