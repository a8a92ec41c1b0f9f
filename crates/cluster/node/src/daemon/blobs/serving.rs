//! Answering other nodes' fetches. Only a node of that service is answered, and only with its blobs.

use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::thread;

use anyhow::{Result, ensure};
use wire::tls::{Connection, Route};
use wire::{Role, ServiceId};

use super::frames::{FetchRequest, PEER_TIMEOUT};
use crate::daemon::Daemon;

/// Connections that have not proved who they are. The oldest gives way, so strangers block nobody.
const MAX_UNPROVEN: usize = 128;

fn send_spec(daemon: &Daemon, connection: &mut Connection, service: ServiceId) -> Result<()> {
    connection.send(serde_json::to_vec(&daemon.hosted(service)?.assignment().spec)?.into());
    Ok(connection.flush_blocking(PEER_TIMEOUT)?)
}

/// Answers one fetch, on a thread of its own.
pub fn serve(daemon: Arc<Daemon>, socket: TcpStream) {
    let Ok(handle) = socket.try_clone().map(Arc::new) else { return };
    let mut unproven = daemon.blobs.unproven.lock();
    unproven.push_back(handle.clone());
    if unproven.len() > MAX_UNPROVEN {
        let _ = unproven.pop_front().map(|oldest| oldest.shutdown(Shutdown::Both));
    }
    drop(unproven);

    let serve = move || {
        let request = read_request(&daemon, socket);
        daemon.blobs.unproven.lock().retain(|other| !Arc::ptr_eq(other, &handle));
        match request {
            Ok((mut connection, FetchRequest::SystemFiles(files), _)) => {
                if let Err(error) = daemon.upload_system_files(&mut connection, &files) {
                    tracing::warn!(peer = ?connection.peer(), "can't send system files: {error:#}");
                }
            }
            Ok((mut connection, FetchRequest::Spec(service), _)) => {
                if let Err(error) = send_spec(&daemon, &mut connection, service) {
                    tracing::warn!(peer = ?connection.peer(), "can't send a spec: {error:#}");
                }
            }
            Ok((mut connection, FetchRequest::Blobs(service, blobs), offset)) => {
                if let Err(error) = daemon.blobs.upload(&mut connection, service, blobs, offset) {
                    tracing::warn!(peer = ?connection.peer(), "can't send base files: {error:#}");
                }
            }
            Err(error) => {
                tracing::debug!("turned a connection away: {error}");
                daemon.count_rejections(1);
            }
        }
    };
    // Without a thread the socket closes, and the fetcher tries again.
    let _ = thread::Builder::new().name("blobs".into()).spawn(serve);
}

fn read_request(daemon: &Daemon, socket: TcpStream) -> Result<(Connection, FetchRequest, u64)> {
    let mut connection = Connection::accept(&daemon.credentials, socket, Route::Daemon, &[Role::Node])?;
    let (request, offset) = FetchRequest::decode(&connection.receive_blocking(PEER_TIMEOUT)?)?;
    if let FetchRequest::Blobs(service, _) | FetchRequest::Spec(service) = request {
        let asker = connection.peer().and_then(|peer| peer.node());
        let is_placed = daemon.hosted(service)?.nodes().iter().any(|it| Some(it.node) == asker);
        ensure!(is_placed, "{asker:?} is no node of the service {service}");
    }
    Ok((connection, request, offset))
}
