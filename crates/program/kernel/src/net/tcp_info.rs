//! `struct tcp_info`. Its length tells a program which fields there are.

use std::time::Duration;

use tcp::{Info, Statistics};

const HAS_TIMESTAMPS: u8 = 1;
const HAS_SACK: u8 = 2;
const HAS_WINDOW_SCALE: u8 = 4;
/// Of `enum tcp_ca_state`.
const RECOVERY: u8 = 3;
const LOSS: u8 = 4;

abi::user_struct! {
    pub(super) struct TcpInfo {
        state: u8,
        congestion_state: u8,
        timeouts: u8,
        keep_alives: u8,
        backoff: u8,
        options: u8,
        window_shifts: u8,
        flags: u8,
        timeout_micros: u32,
        ack_delay_micros: u32,
        segment_sizes: [u32; 2],
        /// For a listener, the length of its queue and the limit on that.
        unacknowledged_and_sacked: [u32; 2],
        lost: u32,
        resent_and_overtaken: [u32; 2],
        /// Since data was sent, an ACK was sent (which Linux leaves out), data came, and an ACK came.
        idle_millis: [u32; 4],
        path_mtu: u32,
        receive_threshold: u32,
        round_trip_micros: [u32; 2],
        slow_start_threshold: u32,
        congestion_window: u32,
        advertised_segment_size: u32,
        reordering: u32,
        receivers_round_trip: u32,
        receive_space: u32,
        resent: u32,
        pacing_rates: [u64; 2],
        bytes_acknowledged: u64,
        bytes_received: u64,
    }
}

impl TcpInfo {
    pub fn new(info: Info, it: Statistics) -> TcpInfo {
        let micros = |span: Duration| span.as_micros() as u32;
        let idle = [it.since_data_sent, Duration::ZERO, it.since_data_received, it.since_ack_received];
        TcpInfo {
            state: info.state as u8,
            congestion_state: if it.timeouts > 0 { LOSS } else { RECOVERY * u8::from(it.lost > 0) },
            timeouts: it.timeouts,
            keep_alives: it.keep_alives,
            backoff: it.timeouts,
            options: HAS_TIMESTAMPS * u8::from(it.has_timestamps)
                + HAS_SACK * u8::from(it.has_sack)
                + HAS_WINDOW_SCALE * u8::from(it.window_shifts.is_some()),
            window_shifts: it.window_shifts.map_or(0, |[peers, ours]| peers | ours << 4),
            timeout_micros: micros(it.timeout),
            segment_sizes: [info.segment_size.into(); 2],
            unacknowledged_and_sacked: it.queue.unwrap_or([it.unacknowledged, 0]),
            lost: it.lost,
            idle_millis: idle.map(|span| span.as_millis() as u32),
            path_mtu: it.path_mtu,
            receive_threshold: it.receive_window,
            round_trip_micros: [info.round_trip, it.round_trip_variation].map(micros),
            slow_start_threshold: it.slow_start_threshold,
            congestion_window: it.congestion_window,
            advertised_segment_size: info.segment_size.into(),
            reordering: 3,
            receive_space: it.receive_window,
            resent: it.resent,
            pacing_rates: [u64::MAX; 2],
            bytes_acknowledged: it.bytes_acknowledged,
            bytes_received: it.bytes_received,
            ..TcpInfo::default()
        }
    }
}
