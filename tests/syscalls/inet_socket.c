// TCP and UDP over loopback, and how programs learn of the interfaces.
#include "streams.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

static int ends[2];
static char buffer[1 << 17];
static struct sockaddr_in address;

TEST(a_connection_knows_both_names) {
    struct sockaddr_in from, local;
    struct stat status;
    socklen_t length = sizeof from;
    int listener = tcp_listener(&address), client = socket(AF_INET, SOCK_STREAM, 0);
    CHECK_EQ(events_now(listener), 0);
    CHECK_ERRNO(getpeername(client, (struct sockaddr *)&from, &length), ENOTCONN);
    CHECK_EQ(connect(client, ADDRESS(address)), 0);
    await_events(listener, POLLIN);
    int server = accept4(listener, (struct sockaddr *)&from, &length, SOCK_NONBLOCK | SOCK_CLOEXEC);
    CHECK_EQ(getsockname(client, (struct sockaddr *)&local, &length), 0);
    CHECK(length == sizeof from && !memcmp(&from, &local, length));
    CHECK_EQ(fcntl(server, F_GETFL), O_RDWR | O_NONBLOCK);
    CHECK_EQ(fcntl(server, F_GETFD), FD_CLOEXEC);
    CHECK_ERRNO(connect(client, ADDRESS(address)), EISCONN);
    CHECK_EQ(fstat(server, &status), 0);
    CHECK(S_ISSOCK(status.st_mode));
}

TEST(an_address_without_a_family_will_do_for_binding_to_any_and_for_a_datagram) {
    int receiver = bound_socket(SOCK_DGRAM, &address), sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in any = {0};
    address.sin_family = AF_UNSPEC;
    CHECK_ERRNO(bind(sender, ADDRESS(address)), EAFNOSUPPORT);
    CHECK_EQ(bind(sender, ADDRESS(any)), 0);
    CHECK_EQ(sendto(sender, "old", 3, 0, ADDRESS(address)), 3);
    expect(receiver, "old");
}

TEST(a_message_is_cut_into_datagrams_of_the_size_that_it_names) {
    int receiver = bound_socket(SOCK_DGRAM, &address), sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct {
        struct cmsghdr header;
        uint16_t size;
    } control = {{CMSG_LEN(sizeof(uint16_t)), SOL_UDP, UDP_SEGMENT}, 3};
    struct iovec data = {"onetwo3", 7};
    CHECK_EQ(sendmsg(sender, &(struct msghdr){&address, sizeof address, &data, 1, &control, sizeof control, 0}, 0), 7);
    expect(receiver, "one");
    expect(receiver, "two");
    expect(receiver, "3");
}

TEST(a_nonblocking_connect_reports_through_so_error) {
    int listener = tcp_listener(&address);
    for (int expected = 0; expected <= ECONNREFUSED; expected += ECONNREFUSED) {
        int client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
        CHECK_ERRNO(connect(client, ADDRESS(address)), EINPROGRESS);
        await_events(client, POLLOUT);
        CHECK_EQ(get_option(client, SOL_SOCKET, SO_ERROR), expected);
        CHECK_EQ(get_option(client, SOL_SOCKET, SO_ERROR), 0);
        if (!expected) close(listener);
    }
    CHECK_ERRNO(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(address)), ECONNREFUSED);
}

TEST(a_blocking_write_finishes) {
    tcp_pair(ends);
    set_option(ends[0], SOL_SOCKET, SO_SNDBUF, 32768);
    check_bulk_transfer(ends[0], ends[1], 1000000);
}

TEST(receive_flags) {
    tcp_pair(ends);
    CHECK_ERRNO(recv(ends[1], buffer, 1, MSG_DONTWAIT), EAGAIN);
    pid_t writer = IN_CHILD(put(ends[0], "abc"), usleep(10000), put(ends[0], "defgh"));
    CHECK_EQ(recv(ends[1], buffer, 5, MSG_WAITALL), 5);
    CHECK(!memcmp(buffer, "abcde", 5));
    CHECK_EQ(recv(ends[1], buffer, 9, MSG_PEEK), 3);
    CHECK_EQ(recv(ends[1], NULL, 1, MSG_TRUNC), 1);
    CHECK_ERRNO(read(ends[1], unmapped, 2), EFAULT);
    CHECK_EQ(int_ioctl(ends[1], FIONREAD), 2);
    reap(writer);
    close(ends[0]);
    CHECK_EQ(recv(ends[1], buffer, 9, MSG_WAITALL), 2);
}

TEST(waiting_for_all_outlasts_a_small_receive_buffer) {
    int listener = tcp_listener(&address), client = socket(AF_INET, SOCK_STREAM, 0);
    set_option(client, SOL_SOCKET, SO_RCVBUF, 16384);
    CHECK_EQ(connect(client, ADDRESS(address)), 0);
    int server = accept(listener, NULL, NULL);
    pid_t writer = IN_CHILD(for (int record = 0; record < 5; record++) {
        memset(buffer, record, sizeof buffer);
        CHECK_EQ(write(server, buffer, sizeof buffer), sizeof buffer);
    });
    for (int record = 0; record < 5; record++) {
        CHECK_EQ(recv(client, buffer, sizeof buffer, MSG_WAITALL), sizeof buffer);
        CHECK(buffer[0] == record && !memcmp(buffer, buffer + 1, sizeof buffer - 1));
    }
    reap(writer);
}

TEST(waiting_for_all_stops_at_the_urgent_byte) {
    tcp_pair(ends);
    set_option(ends[1], SOL_SOCKET, SO_OOBINLINE, 1);
    CHECK_EQ(send(ends[0], "abc", 3, MSG_OOB), 3);
    await_events(ends[1], POLLPRI);
    CHECK_EQ(recv(ends[1], buffer, 9, MSG_WAITALL), 2);
}

TEST(a_close_with_only_an_urgent_byte_unread_resets) {
    tcp_pair(ends);
    CHECK_EQ(send(ends[0], "!", 1, MSG_OOB), 1);
    await_events(ends[1], POLLPRI);
    close(ends[1]);
    CHECK_EQ(recv(ends[0], buffer, 9, 0), -1);
    CHECK_EQ(errno, ECONNRESET);
}

TEST(a_read_that_waits_for_more_ends_when_an_urgent_byte_comes) {
    alarm(20);
    for (int flags = 0; flags <= MSG_WAITALL; flags += MSG_WAITALL) {
        tcp_pair(ends);
        put(ends[0], "abc");
        await_events(ends[1], POLLIN);
        if (!flags) set_option(ends[1], SOL_SOCKET, SO_RCVLOWAT, 100);
        pid_t writer = IN_CHILD(usleep(50000), send(ends[0], "!", 1, MSG_OOB));
        CHECK_EQ(recv(ends[1], buffer, 200, flags), 3);
        CHECK_EQ(int_ioctl(ends[1], SIOCATMARK), 1);
        reap(writer);
    }
}

TEST(a_signal_ends_a_peek_that_waits_for_more) {
    tcp_pair(ends);
    put(ends[0], "abc");
    await_events(ends[1], POLLIN);
    pid_t writer = IN_CHILD(sleep(10), put(ends[0], "def"));
    keep_interrupting(SA_RESTART);
    long peeked = recv(ends[1], buffer, 6, MSG_PEEK | MSG_WAITALL);
    kill(writer, SIGKILL);
    CHECK_EQ(peeked, 3);
}

TEST(a_blocking_read_waits_for_the_low_water_mark) {
    for (int is_unix = 0; is_unix < 2; is_unix++) {
        if (is_unix) CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
        else tcp_pair(ends);
        put(ends[0], "ab");
        await_events(ends[1], POLLIN);
        set_option(ends[1], SOL_SOCKET, SO_RCVLOWAT, 4);
        CHECK_EQ(recv(ends[1], buffer, 9, MSG_PEEK | MSG_DONTWAIT), 2);
        CHECK_EQ(read(ends[1], buffer, 1), 1);
        pid_t writer = IN_CHILD(usleep(50000), put(ends[0], "cdef"));
        expect(ends[1], "bcdef");
        reap(writer);

        // A timeout, a signal and the end each give what there is.
        put(ends[0], "g");
        CHECK_EQ(setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 20000}, sizeof(struct timeval)), 0);
        while (!int_ioctl(ends[1], FIONREAD)) usleep(1000);
        expect(ends[1], "g");
        CHECK_EQ(setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0}, sizeof(struct timeval)), 0);
        put(ends[0], "h");
        keep_interrupting(SA_RESTART);
        expect(ends[1], "h");
        CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL), 0);
        put(ends[0], "i");
        CHECK_EQ(shutdown(ends[0], SHUT_WR), 0);
        expect(ends[1], "i");
        expect(ends[1], "");
    }
}

TEST(vectors_and_files_go_out) {
    int file = open("file", O_RDWR | O_CREAT, 0600);
    put(file, "..file");
    tcp_pair(ends);
    CHECK_EQ(writev(ends[0], (struct iovec[]){{"ab", 2}, {"", 0}, {"c", 1}}, 3), 3);
    CHECK_EQ(sendfile(ends[0], file, &(off_t){2}, 100), 4);
    struct iovec into[] = {{buffer + 3, 4}, {buffer, 3}};
    CHECK_EQ(recvmsg(ends[1], &(struct msghdr){.msg_iov = into, .msg_iovlen = 2}, MSG_WAITALL), 7);
    CHECK(!strcmp(buffer, "ileabcf"));
}

TEST(half_close) {
    tcp_pair(ends);
    catch_signal(SIGPIPE, 0);
    CHECK_EQ(shutdown(ends[0], SHUT_WR), 0);
    expect(ends[1], "");
    CHECK_EQ(events_now(ends[1]), POLLIN | POLLOUT | POLLRDHUP);
    CHECK_ERRNO(send(ends[0], "x", 1, MSG_NOSIGNAL), EPIPE);
    CHECK_EQ(signals_caught, 0);
    CHECK_ERRNO(write(ends[0], "x", 1), EPIPE);
    CHECK_EQ(signals_caught, 1);
    put(ends[1], "reply");
    expect(ends[0], "reply");
}

TEST(a_zero_linger_resets) {
    tcp_pair(ends);
    CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)), 0);
    close(ends[0]);
    CHECK_ERRNO(read(ends[1], buffer, 1), ECONNRESET);
    CHECK(events_now(ends[1]) & POLLHUP);
}

TEST(timeouts_end_a_wait_and_forbid_restarts) {
    struct timeval timeout = {0, 20000};
    int listener = tcp_listener(&address);
    tcp_pair(ends);
    CHECK_EQ(setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
    CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
    CHECK_ERRNO(accept(listener, NULL, NULL), EAGAIN);
    CHECK_ERRNO(read(ends[0], buffer, 1), EAGAIN);
    CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1000, 0}, sizeof timeout), 0);
    keep_interrupting(SA_RESTART);
    CHECK_ERRNO(read(ends[0], buffer, 1), EINTR);
}

TEST(shutting_a_listener_down_wakes_accept) {
    int listener = tcp_listener(&address);
    pid_t child = IN_CHILD(CHECK_ERRNO(accept(listener, NULL, NULL), EINVAL));
    usleep(10000);
    CHECK_EQ(shutdown(listener, SHUT_RDWR), 0);
    reap(child);
}

static void *write_it_all(void *unused) {
    static char bytes[1 << 20];
    CHECK_EQ(write(ends[0], bytes, sizeof bytes), sizeof bytes);
    return unused;
}

TEST(a_blocked_call_keeps_its_file_when_the_descriptor_is_reused) {
    int other[2];
    pthread_t writer;
    tcp_pair(ends);
    tcp_pair(other);
    set_option(ends[0], SOL_SOCKET, SO_SNDBUF, 16384);
    set_option(ends[1], SOL_SOCKET, SO_RCVBUF, 65536);
    pthread_create(&writer, NULL, write_it_all, NULL);
    await_events(ends[1], POLLIN);
    CHECK_EQ(dup2(other[0], ends[0]), ends[0]);
    long total = 0, count;
    while ((count = read(ends[1], buffer, sizeof buffer)) > 0) total += count;
    CHECK_EQ(total, 1 << 20);
    CHECK_EQ(events_now(other[1]), POLLOUT);
    pthread_join(writer, NULL);
}

TEST(options_are_kept_and_inherited) {
    struct tcp_info info;
    int listener = tcp_listener(&address), client = socket(AF_INET, SOCK_STREAM, 0);
    int options[][3] = {{SOL_SOCKET, SO_KEEPALIVE, 1}, {SOL_SOCKET, SO_REUSEADDR, 1}, {SOL_TCP, TCP_NODELAY, 1},
                        {SOL_TCP, TCP_KEEPIDLE, 30},   {SOL_TCP, TCP_KEEPCNT, 4},     {SOL_IP, IP_TTL, 9}};
    for (int i = 0; i < 6; i++) set_option(listener, options[i][0], options[i][1], options[i][2]);
    CHECK_EQ(connect(client, ADDRESS(address)), 0);
    int server = accept(listener, NULL, NULL);
    for (int i = 0; i < 6; i++) CHECK_EQ(get_option(server, options[i][0], options[i][1]), options[i][2]);
    CHECK_EQ(get_option(listener, SOL_SOCKET, SO_ACCEPTCONN), 1);
    CHECK_EQ(get_option(server, SOL_SOCKET, SO_TYPE), SOCK_STREAM);
    CHECK_EQ(get_option(server, SOL_SOCKET, SO_DOMAIN), AF_INET);
    CHECK_EQ(get_option(server, SOL_SOCKET, SO_PROTOCOL), IPPROTO_TCP);
    set_option(server, SOL_SOCKET, SO_RCVBUF, 50000);
    CHECK_EQ(get_option(server, SOL_SOCKET, SO_RCVBUF), 100000);
    CHECK_EQ(getsockopt(server, SOL_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}), 0);
    CHECK_EQ(info.tcpi_state, TCP_ESTABLISHED);
    CHECK_ERRNO(setsockopt(server, SOL_TCP, TCP_KEEPIDLE, &(int){0}, 4), EINVAL);
    CHECK_ERRNO(setsockopt(server, SOL_TCP, TCP_NODELAY, buffer, 1), EINVAL);
    CHECK_ERRNO(setsockopt(server, SOL_SOCKET, SO_KEEPALIVE, unmapped, 4), EFAULT);
    CHECK_ERRNO(setsockopt(server, SOL_SOCKET, 9999, buffer, 4), ENOPROTOOPT);
}

TEST(an_ipv6_listener_takes_ipv4_clients) {
    struct sockaddr_in6 any = {.sin6_family = AF_INET6}, from;
    int listener = socket(AF_INET6, SOCK_STREAM, 0);
    set_option(listener, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    CHECK_EQ(bind(listener, ADDRESS(any)), 0);
    CHECK_EQ(listen(listener, 1), 0);
    CHECK_EQ(getsockname(listener, (struct sockaddr *)&any, &(socklen_t){sizeof any}), 0);
    address = (struct sockaddr_in){AF_INET, any.sin6_port, {htonl(INADDR_LOOPBACK)}, {0}};
    CHECK_EQ(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(address)), 0);
    CHECK(accept(listener, (struct sockaddr *)&from, &(socklen_t){sizeof from}) >= 0);
    CHECK(!strcmp(inet_ntop(AF_INET6, &from.sin6_addr, buffer, 64), "::ffff:127.0.0.1"));
}

TEST(udp_keeps_boundaries_and_names_the_sender) {
    struct sockaddr_in sender_address, from;
    int receiver = bound_socket(SOCK_DGRAM, &address), sender = bound_socket(SOCK_DGRAM, &sender_address);
    CHECK_ERRNO(write(sender, "x", 1), EDESTADDRREQ);
    CHECK_ERRNO(sendto(sender, buffer, 70000, 0, ADDRESS(address)), EMSGSIZE);
    CHECK_EQ(sendto(sender, "first", 5, 0, ADDRESS(address)), 5);
    CHECK_EQ(connect(sender, ADDRESS(address)), 0);
    put(sender, "second");
    struct msghdr message = {&from, sizeof from, &(struct iovec){buffer, 2}, 1, NULL, 0, 0};
    CHECK_EQ(recvmsg(receiver, &message, 0), 2);
    CHECK_EQ(message.msg_flags, MSG_TRUNC);
    CHECK_EQ(from.sin_port, sender_address.sin_port);
    expect(receiver, "second");
    close(receiver);
    put(sender, "nobody");
    CHECK_ERRNO(read(sender, buffer, 1), ECONNREFUSED);
}

TEST(a_datagram_can_say_where_it_came_to) {
    char control[CMSG_SPACE(sizeof(struct in_pktinfo))] __attribute__((aligned(8)));
    int fd = bound_socket(SOCK_DGRAM, &address);
    set_option(fd, SOL_IP, IP_PKTINFO, 1);
    CHECK_EQ(sendto(fd, "x", 1, 0, ADDRESS(address)), 1);
    struct msghdr message = {NULL, 0, &(struct iovec){buffer, 2}, 1, control, sizeof control, 0};
    CHECK_EQ(recvmsg(fd, &message, 0), 1);
    struct in_pktinfo *info = (struct in_pktinfo *)CMSG_DATA(CMSG_FIRSTHDR(&message));
    CHECK_EQ(info->ipi_ifindex, 1);
    CHECK_EQ(info->ipi_addr.s_addr, htonl(INADDR_LOOPBACK));
}

TEST(an_asynchronous_socket_signals_its_owner) {
    sigset_t io;
    sigemptyset(&io);
    sigaddset(&io, SIGIO);
    sigprocmask(SIG_BLOCK, &io, NULL);
    tcp_pair(ends);
    CHECK_EQ(fcntl(ends[1], F_SETOWN, getpid()), 0);
    CHECK_EQ(fcntl(ends[1], F_SETFL, O_ASYNC), 0);
    put(ends[0], "news");
    CHECK_EQ(sigwaitinfo(&io, NULL), SIGIO);
    expect(ends[1], "news");
}

TEST(proc_lists_a_listener) {
    char wanted[64];
    tcp_listener(&address);
    snprintf(wanted, sizeof wanted, "0100007F:%04X 00000000:0000 0A", ntohs(address.sin_port));
    FILE *table = fopen("/proc/net/tcp", "r");
    do CHECK(fgets(buffer, sizeof buffer, table));
    while (!strstr(buffer, wanted));
}

TEST(bad_arguments_are_refused) {
    int listener = tcp_listener(&address), fd = socket(AF_INET, SOCK_STREAM, 0);
    CHECK_ERRNO(socket(999, SOCK_STREAM, 0), EAFNOSUPPORT);
    CHECK_ERRNO(socket(AF_INET, SOCK_STREAM | 0x100, 0), EINVAL);
    CHECK_ERRNO(socket(AF_INET, SOCK_STREAM, IPPROTO_UDP), EPROTONOSUPPORT);
    CHECK_ERRNO(socketpair(AF_INET, SOCK_STREAM, 0, ends), EOPNOTSUPP);
    CHECK_ERRNO(bind(fd, ADDRESS(address)), EADDRINUSE);
    CHECK_ERRNO(bind(fd, (struct sockaddr *)&address, 4), EINVAL);
    CHECK_ERRNO(bind(listener, ADDRESS(address)), EINVAL);
    address.sin_addr.s_addr = inet_addr("192.0.2.77");
    CHECK_ERRNO(bind(fd, ADDRESS(address)), EADDRNOTAVAIL);
    CHECK_ERRNO(read(fd, buffer, 1), ENOTCONN);
    CHECK_ERRNO(send(fd, buffer, 1, MSG_NOSIGNAL), EPIPE);
    CHECK_ERRNO(shutdown(fd, 7), EINVAL);
    CHECK_ERRNO(shutdown(fd, SHUT_RD), ENOTCONN);
    CHECK_ERRNO(accept(fd, NULL, NULL), EINVAL);
    CHECK_ERRNO(accept4(listener, NULL, NULL, 1), EINVAL);
    CHECK_ERRNO(listen(socket(AF_INET, SOCK_DGRAM, 0), 1), EOPNOTSUPP);
    CHECK_ERRNO(listen(open(".", O_RDONLY), 1), ENOTSOCK);
    CHECK_ERRNO(getsockname(fd, (struct sockaddr *)&address, &(socklen_t){-1}), EINVAL);
}

TEST(netlink_and_ioctls_list_the_loopback) {
    struct ifaddrs *list;
    int found = 0, fd = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK_EQ(getifaddrs(&list), 0);
    for (; list; list = list->ifa_next)
        if (list->ifa_addr && list->ifa_addr->sa_family == AF_INET && (list->ifa_flags & IFF_LOOPBACK))
            found += ((struct sockaddr_in *)list->ifa_netmask)->sin_addr.s_addr == htonl(0xff000000);
    CHECK_EQ(found, 1);
    CHECK_EQ(if_nametoindex("lo"), 1);
    CHECK(!strcmp(if_indextoname(1, buffer), "lo"));
    struct ifreq requests[16];
    struct ifconf all = {sizeof requests, {.ifcu_req = requests}};
    CHECK_EQ(ioctl(fd, SIOCGIFCONF, &all), 0);
    CHECK(all.ifc_len > 0 && !strcmp(requests[0].ifr_name, "lo"));
    CHECK_EQ(ioctl(fd, SIOCGIFFLAGS, requests), 0);
    CHECK(requests[0].ifr_flags & IFF_UP);
    CHECK_ERRNO(ioctl(fd, SIOCGIFINDEX, &(struct ifreq){.ifr_name = "missing"}), ENODEV);
    struct addrinfo *resolved;
    CHECK_EQ(getaddrinfo(NULL, "80", &(struct addrinfo){.ai_flags = AI_PASSIVE | AI_ADDRCONFIG}, &resolved), 0);
}

static int udp_server(int reuses_address) {
    int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    address.sin_family = AF_INET, address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    set_option(fd, SOL_SOCKET, SO_REUSEADDR, reuses_address);
    CHECK_EQ(bind(fd, (void *)&address, sizeof address), 0);
    CHECK_EQ(getsockname(fd, (void *)&address, &(socklen_t){sizeof address}), 0);
    return fd;
}

static int client_of_type(int type) {
    int fd = socket(AF_INET, type, 0);
    CHECK_EQ(connect(fd, (void *)&address, sizeof address), 0);
    return fd;
}

static void await_text(int fd, const char *text) {
    await_events(fd, POLLIN);
    expect(fd, text);
}

TEST(parts_make_one_datagram) {
    int server = udp_server(0), client = client_of_type(SOCK_DGRAM);
    CHECK_EQ(send(client, "head", 4, MSG_MORE), 4);
    put(client, "body");
    await_text(server, "headbody");

    set_option(client, IPPROTO_UDP, UDP_CORK, 1);
    put(client, "one");
    put(client, "two");
    CHECK_EQ(events_now(server) & POLLIN, 0);
    set_option(client, IPPROTO_UDP, UDP_CORK, 0);
    await_text(server, "onetwo");

    CHECK_EQ(send(client, buffer, 60000, MSG_MORE), 60000);
    CHECK_ERRNO(send(client, buffer, 60000, 0), EMSGSIZE);
    put(client, "afresh");
    await_text(server, "afresh");
}

TEST(the_newest_socket_at_a_reused_address_gets_the_datagrams) {
    int old = udp_server(1), new = udp_server(1);
    for (int i = 0; i < 8; i++) put(client_of_type(SOCK_DGRAM), "x");
    struct pollfd both[] = {{old, POLLIN, 0}, {new, POLLIN, 0}};
    CHECK(poll(both, 2, -1) > 0 && both[0].revents == 0);
}

TEST(after_a_shutdown_only_a_blocking_udp_read_gets_nothing) {
    udp_server(0);
    int fd = client_of_type(SOCK_DGRAM);
    CHECK_EQ(shutdown(fd, SHUT_RD), 0);
    CHECK_ERRNO(recv(fd, buffer, 9, MSG_DONTWAIT), EAGAIN);
    CHECK_EQ(recv(fd, buffer, 9, 0), 0);
}

static int tcp_server_with(int option, int value) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    set_option(fd, IPPROTO_TCP, option, value);
    CHECK_EQ(bind(fd, (void *)&address, sizeof address) | listen(fd, 9), 0);
    CHECK_EQ(getsockname(fd, (void *)&address, &(socklen_t){sizeof address}), 0);
    return fd;
}

TEST(a_deferring_listener_waits_for_data_or_the_end) {
    int server = tcp_server_with(TCP_DEFER_ACCEPT, 100);
    int silent = client_of_type(SOCK_STREAM), talking = client_of_type(SOCK_STREAM);
    CHECK_EQ(poll(&(struct pollfd){server, POLLIN, 0}, 1, 100), 0);
    put(talking, "first");
    expect(accept(server, NULL, NULL), "first");
    CHECK_EQ(events_now(server), 0);
    close(silent);
    expect(accept(server, NULL, NULL), "");
}

TEST(a_deferring_listener_gives_up_waiting) {
    int server = tcp_server_with(TCP_DEFER_ACCEPT, 1), client = client_of_type(SOCK_STREAM);
    put(accept(server, NULL, NULL), "greeting");
    expect(client, "greeting");
}

TEST(a_largest_segment_binds_both_ends) {
    int server = tcp_server_with(TCP_MAXSEG, 600), client = client_of_type(SOCK_STREAM);
    CHECK(get_option(client, IPPROTO_TCP, TCP_MAXSEG) <= 600);
    CHECK(get_option(accept(server, NULL, NULL), IPPROTO_TCP, TCP_MAXSEG) <= 600);
    CHECK_ERRNO(setsockopt(server, IPPROTO_TCP, TCP_MAXSEG, &(int){10}, sizeof(int)), EINVAL);
}

TEST(a_read_that_finds_only_the_urgent_byte_goes_past_it) {
    int ends[2];
    tcp_pair(ends);
    CHECK_EQ(send(ends[0], "!", 1, MSG_OOB), 1);
    await_events(ends[1], POLLPRI);
    CHECK_ERRNO(recv(ends[1], &(char){0}, 1, MSG_DONTWAIT), EAGAIN);
    CHECK_EQ(events_now(ends[1]), POLLOUT);
    put(ends[0], "next"), expect(ends[1], "next");
}
