//! What every call's handler is given.

use std::sync::{Arc, Mutex, Weak};

use anyhow::Context;
use ipnet::Ipv4Net;

use super::view::View;
use crate::https::Failure;

#[derive(Clone)]
pub struct Api {
    pub view: Arc<Mutex<Weak<View>>>,
    pub service_network: Ipv4Net,
    /// The machines of etcd's members and the control daemons.
    pub control_plane: Arc<[std::net::IpAddr]>,
    pub parts: tokio::sync::watch::Sender<crate::fleet::parts::Parts>,
}

impl Api {
    pub async fn view(&self) -> Result<Arc<View>, Failure> {
        let view = self.view_as_it_is()?;
        view.catch_up().await?;
        Ok(view)
    }

    pub fn view_as_it_is(&self) -> anyhow::Result<Arc<View>> {
        let view = self.view.lock().expect("nothing panics while holding it").upgrade();
        view.filter(|view| view.mirror.has_changed().is_ok()).context("it can't reach etcd")
    }
}
