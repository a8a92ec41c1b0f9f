//! Lets a browser, which has no certificate, see the control plane's page.

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Method, Uri};
use axum::response::Response;
use axum::routing::get;
use tokio::net::TcpListener;

use super::{CALL_TIMEOUT, Cluster, unreachable, within};
use crate::https::Failure;

const PAGE_FILES: [&str; 4] = ["", "style.css", "script.js", "overview"];

impl Cluster {
    /// Serves the page at `/{token}/`, and nothing else of the API.
    pub async fn relay_page(&self, listener: TcpListener, token: &str) -> std::io::Result<()> {
        let add = |routes: Router<Self>, file| routes.route(&format!("/{token}/{file}"), get(relay));
        axum::serve(listener, PAGE_FILES.into_iter().fold(Router::new(), add).with_state(self.clone())).await
    }
}

async fn relay(State(cluster): State<Cluster>, address: Uri) -> Result<Response, Failure> {
    let path = format!("/page/{}", address.path().rsplit('/').next().unwrap_or_default());
    let mut control = cluster.control().await.map_err(unreachable)?;
    within(CALL_TIMEOUT, control.exchange(Method::GET, &path, Body::empty())).await
}
