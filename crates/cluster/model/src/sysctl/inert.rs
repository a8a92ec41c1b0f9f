//! The settings that change nothing here. Each begins with the value that is nearest to what the sandbox does.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::{Setting, expand, how_many, number_in};

/// A value of numbers takes only numbers, and any other takes any text.
const PATTERNS: &[(&str, &str)] = &[
    ("fs.{dir-notify-enable,protected_hardlinks}", "1"),
    ("fs.{leases-enable,protected_fifos,protected_regular,protected_symlinks,suid_dumpable}", "0"),
    ("fs.{epoll.max_user_watches,file-max}", "1048576"),
    ("fs.lease-break-time", "45"),
    ("fs.mount-max", "100000"),
    ("fs.pipe-user-pages-{hard,soft}", "0"),
    ("{fs,kernel}.overflow{gid,uid}", "65534"),
    //
    ("kernel.{auto_msgmni,core_pipe_limit,core_uses_pid,ctrl-alt-del,shm_rmid_forced,sysrq}", "0"),
    ("kernel.{nmi_watchdog,numa_balancing,panic,panic_on_oops,panic_on_warn,soft_watchdog,watchdog}", "0"),
    ("kernel.{hung_task_panic,sched_autogroup_enabled,sched_child_runs_first,softlockup_panic}", "0"),
    (
        "kernel.{dmesg_restrict,kexec_load_disabled,modules_disabled,sysctl_writes_strict,timer_migration}",
        "1",
    ),
    ("kernel.{kptr_restrict,randomize_va_space,unprivileged_bpf_disabled}", "2"),
    ("kernel.{perf_event_paranoid,yama.ptrace_scope}", "3"),
    ("kernel.core_pattern", "core"),
    ("kernel.hung_task_timeout_secs", "120"),
    ("kernel.printk", "4 4 1 7"),
    ("kernel.pty.max", "4096"),
    ("kernel.random.write_wakeup_threshold", "256"),
    ("kernel.sched_rr_timeslice_ms", "100"),
    ("kernel.sched_rt_period_us", "1000000"),
    ("kernel.sched_rt_runtime_us", "950000"),
    ("kernel.{tainted,unprivileged_userns_clone}", "0"),
    ("kernel.watchdog_thresh", "10"),
    ("user.max_{cgroup,ipc,mnt,net,pid,time,user,uts}_namespaces", "0"),
    //
    ("vm.{compact_memory,drop_caches,dirty_background_bytes,dirty_bytes,laptop_mode,legacy_va_layout}", "0"),
    (
        "vm.{hugetlb_shm_group,nr_hugepages,nr_hugepages_mempolicy,nr_overcommit_hugepages,overcommit_kbytes}",
        "0",
    ),
    ("vm.{oom_dump_tasks,oom_kill_allocating_task,panic_on_oom,swappiness,unprivileged_userfaultfd}", "0"),
    ("vm.{compaction_proactiveness,watermark_boost_factor,zone_reclaim_mode}", "0"),
    ("vm.{admin_reserve_kbytes,min_free_kbytes,user_reserve_kbytes}", "8192"),
    ("vm.{dirty_background_ratio,watermark_scale_factor}", "10"),
    ("vm.dirty_expire_centisecs", "3000"),
    ("vm.dirty_ratio", "20"),
    ("vm.dirty_writeback_centisecs", "500"),
    ("vm.mmap_min_addr", "65536"),
    ("vm.mmap_rnd_bits", "28"),
    ("vm.mmap_rnd_compat_bits", "8"),
    ("vm.overcommit_ratio", "50"),
    ("vm.page-cluster", "3"),
    ("vm.stat_interval", "1"),
    ("vm.vfs_cache_pressure", "100"),
    //
    ("net.core.{bpf_jit_enable,bpf_jit_harden,busy_poll,busy_read,rps_sock_flow_entries}", "0"),
    ("net.core.default_qdisc", "pfifo_fast"),
    ("net.core.dev_weight", "64"),
    ("net.core.netdev_budget", "300"),
    ("net.core.netdev_budget_usecs", "8000"),
    ("net.core.netdev_max_backlog", "1000"),
    ("net.core.optmem_max", "20480"),
    ("net.core.{rmem,wmem}_default", "212992"),
    ("net.{nf_conntrack_max,netfilter.nf_conntrack_max}", "262144"),
    ("net.netfilter.nf_conntrack_tcp_timeout_established", "432000"),
    ("net.netfilter.nf_conntrack_tcp_timeout_{fin,time}_wait", "120"),
    ("net.unix.max_dgram_qlen", "512"),
    //
    (
        "net.ipv4.conf.{all,default,eth0,lo}.{accept_redirects,accept_source_route,forwarding,log_martians}",
        "0",
    ),
    ("net.ipv4.conf.{all,default,eth0,lo}.{arp_announce,arp_filter,arp_ignore,arp_notify,proxy_arp}", "0"),
    ("net.ipv4.conf.{all,default,eth0,lo}.{promote_secondaries,route_localnet,rp_filter}", "0"),
    ("net.ipv4.conf.{all,default,eth0,lo}.{secure,send}_redirects", "0"),
    ("net.ipv4.icmp_{echo_ignore_broadcasts,ignore_bogus_error_responses}", "1"),
    ("net.ipv4.{icmp_echo_ignore_all,ip_dynaddr,ip_forward,ip_nonlocal_bind}", "0"),
    ("net.ipv4.icmp_ratelimit", "1000"),
    ("net.ipv4.igmp_max_memberships", "20"),
    ("net.ipv4.ip_default_ttl", "64"),
    ("net.ipv4.ip_local_reserved_ports", ""),
    ("net.ipv4.ipfrag_high_thresh", "4194304"),
    ("net.ipv4.ipfrag_low_thresh", "3145728"),
    ("net.ipv4.ipfrag_time", "30"),
    ("net.ipv4.ping_group_range", "1 0"),
    ("net.ipv4.route.flush", "0"),
    (
        "net.ipv4.tcp_{abort_on_overflow,autocorking,dsack,ecn,fack,fastopen,frto,low_latency,mtu_probing}",
        "0",
    ),
    ("net.ipv4.tcp_{orphan_retries,rfc1337,stdurg,thin_linear_timeouts}", "0"),
    ("net.ipv4.tcp_{adv_win_scale,moderate_rcvbuf,no_metrics_save,sack,slow_start_after_idle}", "1"),
    ("net.ipv4.tcp_{syncookies,timestamps,window_scaling}", "1"),
    ("net.ipv4.tcp_{allowed_congestion_control,congestion_control}", "reno"),
    ("net.ipv4.tcp_base_mss", "1024"),
    ("net.ipv4.tcp_fin_timeout", "60"),
    ("net.ipv4.tcp_limit_output_bytes", "1048576"),
    ("net.ipv4.tcp_max_{orphans,tw_buckets}", "65536"),
    ("net.ipv4.tcp_max_syn_backlog", "4096"),
    ("net.ipv4.{tcp,udp}_mem", "49152 65536 98304"),
    ("net.ipv4.tcp_notsent_lowat", "4294967295"),
    ("net.ipv4.tcp_{reordering,retries1}", "3"),
    ("net.ipv4.tcp_retries2", "15"),
    ("net.ipv4.tcp_rmem", "4096 65536 4194304"),
    ("net.ipv4.tcp_syn_retries", "6"),
    ("net.ipv4.tcp_synack_retries", "5"),
    ("net.ipv4.tcp_tw_reuse", "2"),
    ("net.ipv4.tcp_wmem", "4096 4194304 4194304"),
    ("net.ipv4.udp_{rmem,wmem}_min", "4096"),
    ("net.{ipv4,ipv6}.neigh.default.gc_stale_time", "60"),
    ("net.{ipv4,ipv6}.neigh.default.gc_thresh1", "128"),
    ("net.{ipv4,ipv6}.neigh.default.gc_thresh2", "512"),
    ("net.{ipv4,ipv6}.neigh.default.gc_thresh3", "1024"),
    ("net.ipv6.conf.{all,default,eth0,lo}.{accept_dad,accept_ra,accept_redirects,accept_source_route}", "0"),
    ("net.ipv6.conf.{all,default,eth0,lo}.{autoconf,disable_ipv6,forwarding,use_tempaddr}", "0"),
    ("net.ipv6.conf.{all,default,eth0,lo}.hop_limit", "64"),
    ("net.ipv6.{ip_nonlocal_bind,route.flush}", "0"),
];

static INITIAL: LazyLock<BTreeMap<String, &str>> = LazyLock::new(|| {
    PATTERNS
        .iter()
        .flat_map(|&(pattern, value)| expand(pattern).into_iter().map(move |it| (it, value)))
        .collect()
});

pub(super) fn names() -> impl Iterator<Item = &'static str> {
    INITIAL.keys().map(String::as_str)
}

/// What a setting that changes nothing reads as until it is set.
pub fn initial(name: &str) -> Option<String> {
    Some(INITIAL.get(name)?.replace(' ', "\t"))
}

pub(super) fn parse(name: &str, value: &str) -> Result<Setting, String> {
    let initial = initial(name).ok_or_else(|| unknown(name))?;
    let numbers_in = |text: &str| text.split_whitespace().map(number_in).collect::<Option<Vec<_>>>();
    let text = match numbers_in(&initial).filter(|usual| !usual.is_empty()) {
        None if value.trim().contains(char::is_control) => {
            return Err(format!("{name} takes one line of text"));
        }
        None => value.trim().to_owned(),
        Some(usual) => {
            let given = numbers_in(value).filter(|given| (1..=usual.len()).contains(&given.len()));
            let given = given.ok_or_else(|| how_many(name, usual.len()))?;
            Vec::from_iter(given.iter().chain(&usual[given.len()..]).map(i128::to_string)).join("\t")
        }
    };
    Ok(Setting { is_honoured: text == initial, text, numbers: Vec::new(), is_new: true })
}

fn unknown(name: &str) -> String {
    let last_part = |name: &str| name.rsplit('.').next().map(str::to_owned);
    match super::names().find(|known| last_part(known) == last_part(name)) {
        _ if name == "kernel.hostname" => "give that with --hostname".into(),
        Some(known) => format!("the sandbox has no {name}. Did you mean {known}?"),
        None => format!(
            "the sandbox has no {name} that can be set: `understudy sandbox -- sysctl -a` lists its settings"
        ),
    }
}
