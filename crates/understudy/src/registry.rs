//! `--image` from a registry: pulling an image into an OCI layout.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use futures::{StreamExt, TryStreamExt, stream};
use oci_client::client::{
    Certificate, CertificateEncoding, ClientConfig, ClientProtocol, linux_amd64_resolver,
};
use oci_client::manifest::OciDescriptor;
use oci_client::secrets::RegistryAuth;
use oci_client::{Client, Reference};
use tokio::io::AsyncWriteExt;

use crate::operator::progress_bar;

const LAYERS_AT_ONCE: usize = 3;
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(30);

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
        platform_resolver: Some(Box::new(linux_amd64_resolver)),
        connect_timeout: Some(REGISTRY_TIMEOUT),
        read_timeout: Some(REGISTRY_TIMEOUT),
        ..ClientConfig::default()
    };
    // It fails only if there is one already.
    #[expect(deprecated, reason = "it is the provider that the rest of the program uses")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let blobs = layout.join("blobs/sha256");
    std::fs::create_dir_all(&blobs)?;
    control::block_on(async {
        let client = Client::try_from(config)?;
        let (manifest, _) = client.pull_image_manifest(reference, &login(reference.registry())).await?;
        let progress =
            progress_bar("pulling".to_owned(), manifest.layers.iter().map(|it| it.size as u64).sum());
        let fetch = async |blob: &OciDescriptor| {
            let name = blob.digest.strip_prefix("sha256:").unwrap_or_default();
            ensure!(
                name.len() == 64 && name.bytes().all(|it| it.is_ascii_hexdigit()),
                "{} is not a SHA-256 digest",
                blob.digest
            );
            let mut file = tokio::fs::File::create(blobs.join(name)).await?;
            client.pull_blob(reference, blob, &mut file).await?;
            progress.inc(blob.size as u64);
            Ok(file.flush().await?)
        };
        let mut needed = Vec::from_iter(manifest.layers.iter().chain([&manifest.config]));
        needed.sort_by_key(|blob| &blob.digest);
        needed.dedup_by_key(|blob| &blob.digest);
        stream::iter(needed).map(fetch).buffer_unordered(LAYERS_AT_ONCE).try_collect::<()>().await?;
        progress.finish_and_clear();
        std::fs::write(layout.join("index.json"), serde_json::to_vec(&manifest)?)
            .context("can't write the image")
    })
}

/// What `docker login` has saved, unless it left that to a helper program.
fn login(registry: &str) -> RegistryAuth {
    let saved = || {
        let folder = std::env::var_os("DOCKER_CONFIG").map(PathBuf::from);
        let folder = folder.or_else(|| Some(std::env::home_dir()?.join(".docker")))?;
        let config: serde_json::Value =
            serde_json::from_slice(&std::fs::read(folder.join("config.json")).ok()?).ok()?;
        let is_ours = |key: &str| {
            key.trim_start_matches("https://").trim_start_matches("index.").split('/').next()
                == Some(registry)
        };
        let (_, entry) = config["auths"].as_object()?.iter().find(|(key, _)| is_ours(key))?;
        let pair = base64::engine::general_purpose::STANDARD.decode(entry["auth"].as_str()?).ok()?;
        let (name, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
        Some(RegistryAuth::Basic(name.to_owned(), password.to_owned()))
    };
    saved().unwrap_or(RegistryAuth::Anonymous)
}
