//! `--image` from a registry: pulling an image into an OCI layout.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use oci_client::client::{Certificate, CertificateEncoding, ClientConfig, ClientProtocol};
use oci_client::errors::{OciDistributionError, OciErrorCode};
use oci_client::manifest::{ImageIndexEntry, OciDescriptor};
use oci_client::secrets::RegistryAuth;
use oci_client::{Client, Reference};
use sandbox::base::Platform;
use tokio::io::AsyncWriteExt;

use crate::operator::progress_bar;

const LAYERS_AT_ONCE: usize = 3;
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(30);
/// Before each further try of a request.
const PAUSES: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(4)];

/// Each blob is checked against its digest, here and again when the layout is read.
pub fn pull(reference: &Reference, layout: &Path) -> Result<()> {
    let registry = reference.resolve_registry();
    // As for docker, a registry on this machine needs no TLS.
    let host = registry.rsplit_once(':').map_or(registry, |(host, _)| host);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: std::net::Ipv4Addr| ip.is_loopback());
    let authority = std::fs::read(format!("/etc/docker/certs.d/{registry}/ca.crt"));
    let config = ClientConfig {
        protocol: if is_local && authority.is_err() { ClientProtocol::Http } else { ClientProtocol::Https },
        extra_root_certificates: Vec::from_iter(
            authority.map(|data| Certificate { encoding: CertificateEncoding::Pem, data }),
        ),
        platform_resolver: Some(Box::new(plainest_build)),
        connect_timeout: Some(REGISTRY_TIMEOUT),
        read_timeout: Some(REGISTRY_TIMEOUT),
        ..ClientConfig::default()
    };
    // It fails only if there is one already.
    #[expect(deprecated, reason = "it is the provider that the rest of the program uses")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let blobs = layout.join("blobs/sha256");
    std::fs::create_dir_all(&blobs)?;
    // A public image needs no login, so trouble with that is told only if the pull fails.
    let (auth, trouble) = match super::login::find(reference.registry()) {
        Ok(auth) => (auth, None),
        Err(trouble) => (RegistryAuth::Anonymous, Some(trouble)),
    };
    let pulled = control::block_on(async {
        let client = Client::try_from(config)?;
        let (manifest, _) = persist(async || client.pull_image_manifest(reference, &auth).await).await?;
        let progress =
            progress_bar("pulling".to_owned(), manifest.layers.iter().map(|it| it.size as u64).sum());
        let fetch = async |blob: &OciDescriptor| {
            let name = blob.digest.strip_prefix("sha256:").unwrap_or_default();
            ensure!(
                name.len() == 64 && name.bytes().all(|it| it.is_ascii_hexdigit()),
                "{} is not a SHA-256 digest",
                blob.digest
            );
            persist(async || {
                let mut file = tokio::fs::File::create(blobs.join(name)).await?;
                let pulled = client.pull_blob(reference, blob, &mut file).await;
                file.flush().await?;
                pulled
            })
            .await?;
            progress.inc(blob.size as u64);
            Ok(())
        };
        let mut needed = Vec::from_iter(manifest.layers.iter().chain([&manifest.config]));
        needed.sort_by_key(|blob| &blob.digest);
        needed.dedup_by_key(|blob| &blob.digest);
        stream::iter(needed).map(fetch).buffer_unordered(LAYERS_AT_ONCE).try_collect::<()>().await?;
        progress.finish_and_clear();
        std::fs::write(layout.join("index.json"), serde_json::to_vec(&manifest)?)
            .context("can't write the image")
    });
    match trouble {
        Some(trouble) => pulled.with_context(|| format!("{trouble:#}, and without a login")),
        None => pulled,
    }
}

fn plainest_build(builds: &[ImageIndexEntry]) -> Option<String> {
    let level = |build: &ImageIndexEntry| {
        // Its configuration will tell.
        let Some(platform) = &build.platform else { return Some(u32::MAX) };
        let (os, architecture) = (platform.os.to_string(), platform.architecture.to_string());
        Platform { os, architecture, variant: platform.variant.clone() }.level()
    };
    builds
        .iter()
        .filter(|build| level(build).is_some())
        .min_by_key(|it| level(it))
        .map(|it| it.digest.clone())
}

async fn persist<T>(request: impl AsyncFn() -> Result<T, OciDistributionError>) -> Result<T> {
    for pause in PAUSES {
        match request().await {
            Err(error) if may_pass(&error) => tokio::time::sleep(pause).await,
            outcome => return Ok(outcome?),
        }
    }
    Ok(request().await?)
}

/// A registry that can't be reached at all is more likely a mistyped name.
fn may_pass(error: &OciDistributionError) -> bool {
    let is_busy = |status: u16| matches!(status, 408 | 429 | 500..);
    match error {
        OciDistributionError::ServerError { code, .. } => is_busy(*code),
        OciDistributionError::RequestError(error) => {
            error.status().map_or(!error.is_connect(), |status| is_busy(status.as_u16()))
        }
        OciDistributionError::RegistryError { envelope, .. } => {
            envelope.errors.iter().any(|error| error.code == OciErrorCode::Toomanyrequests)
        }
        _ => false,
    }
}
