//! Sockets.

state::saved! {
    #[derive(Default)]
    pub(crate) struct Network {
        placeholder: state::Single<u8, 64>,
    }
}

impl crate::Kernel {
    pub fn deliver(&mut self, _now: state::Moment, _packet: &[u8]) {}
    pub fn wants_to_transmit(&self) -> bool {
        false
    }
    pub fn transmit(&mut self, _now: state::Moment, _emit: &mut dyn FnMut(&[u8])) -> tcp::Mark {
        tcp::Mark(0)
    }
    pub fn released(&mut self, _mark: tcp::Mark, _now: state::Moment) {}
    pub fn resume_after_takeover(&mut self, _now: state::Moment) {}
    pub fn reset_connections(&mut self, _now: state::Moment) {}
}
