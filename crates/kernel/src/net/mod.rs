//! Sockets.

state::saved! {
    #[derive(Default)]
    pub(crate) struct Network {
        placeholder: state::Single<u8, 64>,
    }
}
