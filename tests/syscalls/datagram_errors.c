// What a UDP socket hears of datagrams that went wrong, and what it may choose for each one.
#include "streams.h"

#include <linux/errqueue.h>
#include <netinet/udp.h>

static struct cmsghdr room[16];
static struct sockaddr_storage name;
static char payload[64];
static struct msghdr message;

static long take(int fd, int flags) {
    static struct iovec piece = {payload, sizeof payload};
    message = (struct msghdr){&name, sizeof name, &piece, 1, room, sizeof room, 0};
    return recvmsg(fd, &message, flags);
}

static void *report(int level, int type) {
    for (struct cmsghdr *it = CMSG_FIRSTHDR(&message); it; it = CMSG_NXTHDR(&message, it))
        if (it->cmsg_level == level && it->cmsg_type == type) return CMSG_DATA(it);
    FAIL("no report of type %d", type);
}

static struct sockaddr_in v4(const char *address, int port) { return (struct sockaddr_in){AF_INET, htons(port), {inet_addr(address)}, {0}}; }

static struct sockaddr_in6 v6(const char *address, int port) {
    struct sockaddr_in6 made = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
    CHECK_EQ(inet_pton(AF_INET6, address, &made.sin6_addr), 1);
    return made;
}

#define SEND_TO(fd, text, to) CHECK_EQ(sendto(fd, text, strlen(text), 0, (void *)&to, sizeof to), strlen(text))

// Fills in the port.
#define BOUND(family, address)                                                        \
    ({                                                                                \
        int bound = socket(family, SOCK_DGRAM, 0);                                    \
        CHECK_EQ(bind(bound, (void *)&address, sizeof address), 0);                   \
        CHECK_EQ(getsockname(bound, (void *)&address, &(socklen_t){sizeof address}), 0); \
        bound;                                                                        \
    })

// Ports under 1024 are never drawn, so no other case can come to have this one.
#define CLOSED 9

TEST(the_queue_of_errors_says_which_datagram_found_no_listener) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in to = v4("127.0.0.1", CLOSED);
    set_option(fd, SOL_IP, IP_RECVERR, 1);
    CHECK_ERRNO(take(fd, MSG_ERRQUEUE), EAGAIN);
    SEND_TO(fd, "query", to);
    await_events(fd, 0);

    CHECK_EQ(take(fd, MSG_ERRQUEUE), 5);
    CHECK(!memcmp(payload, "query", 5) && !memcmp(&name, &to, sizeof to) && message.msg_flags == MSG_ERRQUEUE);
    struct sock_extended_err *error = report(SOL_IP, IP_RECVERR);
    CHECK(error->ee_errno == ECONNREFUSED && error->ee_origin == SO_EE_ORIGIN_ICMP && error->ee_type == 3 && error->ee_code == 3);
    CHECK_EQ(((struct sockaddr_in *)SO_EE_OFFENDER(error))->sin_addr.s_addr, to.sin_addr.s_addr);
    CHECK_EQ(events_now(fd), POLLOUT);
}

TEST(a_queued_error_outlasts_the_pending_one_until_the_option_ends) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in to = v4("127.0.0.1", CLOSED);
    set_option(fd, SOL_IP, IP_RECVERR, 1);
    SEND_TO(fd, "query", to);
    CHECK_ERRNO(take(fd, 0), ECONNREFUSED);
    CHECK_ERRNO(take(fd, MSG_DONTWAIT), EAGAIN);
    CHECK_EQ(events_now(fd), POLLOUT | POLLERR);
    set_option(fd, SOL_IP, IP_RECVERR, 0);
    CHECK_EQ(events_now(fd), POLLOUT);
}

TEST(an_ipv6_socket_is_told_of_both_families_in_its_own_form) {
    int fd = socket(AF_INET6, SOCK_DGRAM, 0);
    set_option(fd, SOL_IP, IP_RECVERR, 1), set_option(fd, SOL_IPV6, IPV6_RECVERR, 1);
    for (int is_mapped = 0; is_mapped < 2; is_mapped++) {
        struct sockaddr_in6 to = v6(is_mapped ? "::ffff:127.0.0.1" : "::1", CLOSED);
        SEND_TO(fd, "x", to);
        await_events(fd, 0);
        CHECK_EQ(take(fd, MSG_ERRQUEUE), 1);
        CHECK(!memcmp(&name, &to, sizeof to));
        struct sock_extended_err *error = report(SOL_IPV6, IPV6_RECVERR);
        CHECK(error->ee_errno == ECONNREFUSED && error->ee_origin == (is_mapped ? SO_EE_ORIGIN_ICMP : SO_EE_ORIGIN_ICMP6));
        CHECK(!memcmp(&((struct sockaddr_in6 *)SO_EE_OFFENDER(error))->sin6_addr, &to.sin6_addr, 16));
    }
}

TEST(a_queued_error_comes_with_the_reports_that_its_socket_asks_for) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in to = v4("127.0.0.1", CLOSED);
    int usual = get_option(fd, SOL_IP, IP_TTL);
    set_option(fd, SOL_IP, IP_RECVERR, 1), set_option(fd, SOL_IP, IP_PKTINFO, 1), set_option(fd, SOL_IP, IP_RECVTTL, 1);
    set_option(fd, SOL_SOCKET, SO_TIMESTAMP, 1), set_option(fd, SOL_IP, IP_TTL, 5);
    SEND_TO(fd, "query", to);
    await_events(fd, 0);
    CHECK_EQ(take(fd, MSG_ERRQUEUE), 5);
    struct in_pktinfo *info = report(SOL_IP, IP_PKTINFO);
    CHECK(info->ipi_ifindex == 1 && info->ipi_addr.s_addr == to.sin_addr.s_addr);
    CHECK_EQ(*(int *)report(SOL_IP, IP_TTL), usual);
    CHECK(((struct timeval *)report(SOL_SOCKET, SO_TIMESTAMP))->tv_sec > 0);
    CHECK_EQ(((struct sock_extended_err *)report(SOL_IP, IP_RECVERR))->ee_errno, ECONNREFUSED);
}

TEST(a_queued_error_that_is_cut_short_keeps_its_length_to_itself) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in to = v4("127.0.0.1", CLOSED);
    set_option(fd, SOL_IP, IP_RECVERR, 1);
    CHECK_EQ(sendto(fd, (char[100]){0}, 100, 0, (void *)&to, sizeof to), 100);
    await_events(fd, 0);
    CHECK_EQ(take(fd, MSG_ERRQUEUE | MSG_TRUNC), sizeof payload);
    CHECK_EQ(message.msg_flags, MSG_ERRQUEUE | MSG_TRUNC);
}

static long try_with(int fd, struct sockaddr_in *to, int level, int type, void *data, size_t length, int flags) {
    struct cmsghdr control[4] = {{CMSG_LEN(length), level, type}};
    memcpy(CMSG_DATA(control), data, length);
    return sendmsg(fd, &(struct msghdr){to, sizeof *to, &(struct iovec){"x", 1}, 1, control, CMSG_SPACE(length), 0}, flags);
}

static void send_with(int fd, struct sockaddr_in *to, int type, void *data, size_t length) {
    CHECK_EQ(try_with(fd, to, SOL_IP, type, data, length, 0), 1);
}

TEST(a_corked_datagram_follows_the_control_messages_of_its_first_part) {
    struct sockaddr_in to = v4("127.0.0.1", 0);
    int receiver = BOUND(AF_INET, to), sender = socket(AF_INET, SOCK_DGRAM, 0);
    set_option(receiver, SOL_IP, IP_RECVTTL, 1), set_option(sender, SOL_IP, IP_TTL, 20);

    CHECK_EQ(try_with(sender, &to, SOL_IP, IP_TTL, &(int){7}, sizeof(int), MSG_MORE), 1);
    send_with(sender, &to, IP_TTL, &(int){8}, sizeof(int));
    CHECK(take(receiver, 0) == 2 && *(int *)report(SOL_IP, IP_TTL) == 7);

    // Nothing is left of a datagram that has been lost.
    static char too_long[65507];
    CHECK_EQ(try_with(sender, &to, SOL_IP, IP_TTL, &(int){7}, sizeof(int), MSG_MORE), 1);
    CHECK_ERRNO(send(sender, too_long, sizeof too_long, 0), EMSGSIZE);
    CHECK_EQ(sendto(sender, "x", 1, MSG_MORE, (void *)&to, sizeof to), 1);
    send_with(sender, &to, IP_TTL, &(int){8}, sizeof(int));
    CHECK(take(receiver, 0) == 2 && *(int *)report(SOL_IP, IP_TTL) == 20);

    set_option(sender, SOL_UDP, UDP_CORK, 1);
    struct in_pktinfo from = {.ipi_spec_dst = {inet_addr("127.0.0.5")}};
    send_with(sender, &to, IP_PKTINFO, &from, sizeof from);
    set_option(sender, SOL_UDP, UDP_CORK, 0);
    CHECK(take(receiver, 0) == 1 && ((struct sockaddr_in *)&name)->sin_addr.s_addr == from.ipi_spec_dst.s_addr);
}

TEST(a_control_message_is_checked_and_holds_only_for_its_own_family) {
    struct sockaddr_in to = v4("127.0.0.1", 0);
    int receiver = BOUND(AF_INET, to), sender = socket(AF_INET, SOCK_DGRAM, 0);
    set_option(receiver, SOL_IP, IP_RECVTTL, 1), set_option(sender, SOL_IP, IP_TTL, 20);
    CHECK_ERRNO(try_with(sender, &to, SOL_IP, IP_TTL, &(int){0}, sizeof(int), 0), EINVAL);
    CHECK_ERRNO(try_with(sender, &to, SOL_IP, IP_PKTINFO, &(struct in_pktinfo){.ipi_ifindex = 99999}, sizeof(struct in_pktinfo), 0), ENODEV);
    CHECK_EQ(try_with(sender, &to, SOL_IPV6, IPV6_HOPLIMIT, &(int){7}, sizeof(int), 0), 1);
    CHECK(take(receiver, 0) == 1 && *(int *)report(SOL_IP, IP_TTL) == 20);
}

TEST(control_messages_choose_one_datagrams_source_hop_limit_and_class) {
    struct sockaddr_in to = v4("127.0.0.1", 0), from = v4("127.0.0.5", 0);
    int receiver = BOUND(AF_INET, to), sender = socket(AF_INET, SOCK_DGRAM, 0);
    set_option(receiver, SOL_IP, IP_RECVTTL, 1), set_option(receiver, SOL_IP, IP_RECVTOS, 1), set_option(receiver, SOL_IP, IP_RECVORIGDSTADDR, 1);
    set_option(sender, SOL_IP, IP_TTL, 20);

    send_with(sender, &to, IP_TTL, &(int){7}, sizeof(int));
    CHECK(take(receiver, 0) == 1 && *(int *)report(SOL_IP, IP_TTL) == 7);
    send_with(sender, &to, IP_TOS, &(int){0x12}, sizeof(int));
    CHECK(take(receiver, 0) == 1 && *(char *)report(SOL_IP, IP_TOS) == 0x12 && *(int *)report(SOL_IP, IP_TTL) == 20);
    send_with(sender, &to, IP_PKTINFO, &(struct in_pktinfo){.ipi_spec_dst = from.sin_addr}, sizeof(struct in_pktinfo));
    CHECK(take(receiver, 0) == 1 && ((struct sockaddr_in *)&name)->sin_addr.s_addr == from.sin_addr.s_addr);
    CHECK(!memcmp(report(SOL_IP, IP_ORIGDSTADDR), &to, sizeof to));
}

TEST(a_sockets_own_segment_size_cuts_up_what_it_writes) {
    struct sockaddr_in to = v4("127.0.0.1", 0);
    int receiver = BOUND(AF_INET, to), sender = socket(AF_INET, SOCK_DGRAM, 0);
    set_option(sender, SOL_UDP, UDP_SEGMENT, 3);
    CHECK_EQ(connect(sender, (void *)&to, sizeof to), 0);
    put(sender, "abcde");
    expect(receiver, "abc"), expect(receiver, "de");
}

TEST(the_ipv6_options_of_rfc_2292_bring_their_own_reports) {
    struct sockaddr_in6 own = v6("::1", 0);
    int fd = BOUND(AF_INET6, own);
    set_option(fd, SOL_IPV6, IPV6_2292PKTINFO, 1), set_option(fd, SOL_IPV6, IPV6_2292HOPLIMIT, 1), set_option(fd, SOL_IPV6, IPV6_UNICAST_HOPS, 9);
    SEND_TO(fd, "x", own);
    CHECK_EQ(take(fd, 0), 1);
    CHECK(!memcmp(report(SOL_IPV6, IPV6_2292PKTINFO), &own.sin6_addr, 16));
    CHECK_EQ(*(int *)report(SOL_IPV6, IPV6_2292HOPLIMIT), 9);
}

TEST(rarer_options_read_back_and_refuse_what_is_out_of_range) {
    static const int switches[][2] = {{SOL_IP, IP_PASSSEC},           {SOL_IPV6, IPV6_RECVRTHDR},  {SOL_IPV6, IPV6_RECVHOPOPTS},
                                      {SOL_IPV6, IPV6_RECVDSTOPTS},   {SOL_IPV6, IPV6_RECVPATHMTU}, {SOL_UDP, UDP_GRO}};
    int fd = socket(AF_INET6, SOCK_DGRAM, 0);
    for (size_t i = 0; i < sizeof switches / sizeof *switches; i++) {
        CHECK_EQ(get_option(fd, switches[i][0], switches[i][1]), 0);
        set_option(fd, switches[i][0], switches[i][1], 5);
        CHECK_EQ(get_option(fd, switches[i][0], switches[i][1]), 1);
    }
    CHECK_ERRNO(setsockopt(fd, SOL_IP, IP_MTU_DISCOVER, &(int){6}, 4), EINVAL);
    CHECK_ERRNO(setsockopt(fd, SOL_UDP, UDP_SEGMENT, &(int){-1}, 4), EINVAL);
    CHECK_ERRNO(setsockopt(fd, SOL_IP, IP_UNICAST_IF, &(int){htonl(99999)}, 4), EADDRNOTAVAIL);
}
