//! One holder's certificate and key, and the authority by which it judges everyone else's.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};
use std::{fs, io, thread};

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, TrustAnchor, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::Signer;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SignatureScheme};
use webpki::ring::ECDSA_P256_SHA256;
use webpki::{EndEntityCert, KeyUsage};

use crate::delegation::{ReplicaVerifier, verify_chain};
use crate::{Identity, Revoked, ServiceId};

const LOOK_FOR_RENEWAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("can't use {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("other users can read the key {0}: run `chmod 600` on it")]
    Exposed(PathBuf),
    #[error(
        "the certificate expired {days} days ago: run `understudy renew` where the cluster's authority is"
    )]
    Expired { days: u64 },
    #[error("the certificate is not valid yet: check this machine's clock")]
    NotYetValid,
    #[error("the certificate was not issued by this cluster's authority ({0})")]
    Foreign(String),
    #[error("the credentials are damaged: {0}")]
    Damaged(String),
    #[error("can't make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

pub(crate) fn damaged(cause: impl ToString) -> CredentialsError {
    CredentialsError::Damaged(cause.to_string())
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Credentials(Arc<Parts>, Revoked);

struct Parts {
    identity: Identity,
    /// Only a replica's credentials have one.
    service: Option<ServiceId>,
    expiry: SystemTime,
    authority_pem: String,
    certificate_pem: String,
    key_pem: String,
    chain: Vec<CertificateDer<'static>>,
    roots: Arc<RootCertStore>,
    signer: Box<dyn Signer>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    successor: OnceLock<Credentials>,
}

impl Credentials {
    pub const AUTHORITY_FILE: &str = "ca.pem";
    pub const CERTIFICATE_FILE: &str = "cert.pem";
    pub const KEY_FILE: &str = "key.pem";

    pub fn load(folder: &Path) -> Result<Self, CredentialsError> {
        let key = folder.join(Self::KEY_FILE);
        if fs::metadata(&key).is_ok_and(|key| key.permissions().mode() & 0o077 != 0) {
            return Err(CredentialsError::Exposed(key));
        }
        let authority = read(&folder.join(Self::AUTHORITY_FILE))?;
        let credentials =
            Self::from_pem(authority, read(&folder.join(Self::CERTIFICATE_FILE))?, read(&key)?)?;
        Ok(credentials.following(Revoked::in_folder(folder)?))
    }

    pub(crate) fn following(self, revoked: Revoked) -> Self {
        Self(self.0, revoked)
    }

    pub fn save(&self, folder: &Path) -> Result<(), CredentialsError> {
        let all = [
            (Self::AUTHORITY_FILE, self.authority_pem()),
            (Self::CERTIFICATE_FILE, self.certificate_pem()),
            (Self::KEY_FILE, self.key_pem()),
        ];
        write_private(folder, &all)
    }

    pub fn from_pem(
        authority_pem: String,
        certificate_pem: String,
        key_pem: String,
    ) -> Result<Self, CredentialsError> {
        let chain = CertificateDer::pem_slice_iter(certificate_pem.as_bytes());
        let chain = chain.collect::<Result<Vec<_>, _>>().map_err(damaged)?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).map_err(damaged)?;
        let roots = Arc::new(roots_of(&authority_pem)?);
        let (identity, service) = verify_chain(&roots, &chain, UnixTime::now())?;
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_of(&chain[0])?.as_secs());

        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without CMake")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..rustls::crypto::ring::default_provider()
        });
        let signer = (provider.key_provider.load_private_key(key.clone_key()).map_err(damaged)?)
            .choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])
            .ok_or_else(|| damaged("the key is not an ECDSA P-256 key"))?;
        let (client, server) = tls_configs(provider, &roots, service, &chain, key).map_err(damaged)?;
        let parts = Parts {
            identity,
            service,
            expiry,
            authority_pem,
            certificate_pem,
            key_pem,
            chain,
            roots,
            signer,
            client: Arc::new(client),
            server: Arc::new(server),
            successor: OnceLock::new(),
        };
        Ok(Self(Arc::new(parts), Revoked::default()))
    }

    /// Once these have expired, takes renewed ones from `folder` as soon as they are there, and then calls `renewed`.
    /// A restart would do that too, but could not be made one daemon at a time: no expired one can be joined.
    pub fn follow_renewals(&self, folder: PathBuf, renewed: impl Fn() + Send + 'static) -> io::Result<()> {
        let own = self.clone();
        let follow = move || {
            loop {
                let left = own.latest().expiry().duration_since(SystemTime::now());
                // The clock may be set meanwhile.
                thread::sleep(
                    left.clone().unwrap_or_default().clamp(LOOK_FOR_RENEWAL, 10 * LOOK_FOR_RENEWAL),
                );
                if left.is_err() && Self::load(&folder).is_ok_and(|new| own.renew(new)) {
                    renewed();
                }
            }
        };
        thread::Builder::new().name("renewals".into()).spawn(follow).map(drop)
    }

    /// Has all clones shake hands with `new` from now on, if those are the same holder's and last longer.
    pub fn renew(&self, new: Self) -> bool {
        let (old, parts) = (&self.latest().0, &new.0);
        (old.identity, old.service, &old.authority_pem)
            == (parts.identity, parts.service, &parts.authority_pem)
            && old.expiry < parts.expiry
            && old.successor.set(new.following(self.1.clone())).is_ok()
    }

    pub fn latest(&self) -> &Self {
        self.0.successor.get().map_or(self, Self::latest)
    }

    pub fn identity(&self) -> Identity {
        self.0.identity
    }

    pub fn expiry(&self) -> SystemTime {
        self.0.expiry
    }

    pub fn revoked(&self) -> &Revoked {
        &self.1
    }

    pub fn authority_pem(&self) -> &str {
        &self.0.authority_pem
    }

    pub fn certificate_pem(&self) -> &str {
        &self.0.certificate_pem
    }

    pub fn key_pem(&self) -> &str {
        &self.0.key_pem
    }

    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.latest().0.client.clone()
    }

    /// Admits any holder of this cluster's credentials. The caller checks the role, and [`Self::revoked`].
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.latest().0.server.clone()
    }

    pub(crate) fn chain(&self) -> Vec<&[u8]> {
        self.0.chain.iter().map(AsRef::as_ref).collect()
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Result<Vec<u8>, CredentialsError> {
        self.0.signer.sign(message).map_err(damaged)
    }

    /// When a certificate expires, unless it counts for nothing already.
    pub(crate) fn good_until(&self, certificate: &[u8]) -> Option<SystemTime> {
        let certificate = CertificateDer::from(certificate);
        verify_certificate(&self.0.roots.roots, &certificate, UnixTime::now()).ok()?;
        Some(SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_of(&certificate).ok()?.as_secs()))
    }

    /// Who signed `message`, if it was a member of this cluster, or a replica of this holder's own service.
    pub(crate) fn signer_of(&self, message: &[u8], chain: &[&[u8]], signature: &[u8]) -> Option<Identity> {
        let chain = Vec::from_iter(chain.iter().copied().map(CertificateDer::from));
        let (identity, service) = verify_chain(&self.0.roots, &chain, UnixTime::now()).ok()?;
        if service.is_some() && service != self.0.service {
            return None;
        }
        let signer = EndEntityCert::try_from(&chain[0]).ok()?;
        signer.verify_signature(ECDSA_P256_SHA256, message, signature).ok()?;
        (!self.revoked().contains(identity)).then_some(identity)
    }
}

fn tls_configs(
    provider: Arc<CryptoProvider>,
    roots: &Arc<RootCertStore>,
    service: Option<ServiceId>,
    chain: &[CertificateDer<'static>],
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    // A server takes P-384 whenever it is offered, which is slow, and adds nothing to P-256 certificates and AES-128.
    // Servers still accept it, or release 0.3 and other clients would need one more round trip.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let offered = Arc::new(CryptoProvider { kx_groups, ..CryptoProvider::clone(&provider) });
    let mut client = ClientConfig::builder_with_provider(offered)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.to_vec(), key.clone_key())?;
    client.resumption = rustls::client::Resumption::disabled();
    let verifier = match service {
        None => WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?,
        Some(service) => {
            let algorithms = provider.signature_verification_algorithms;
            let verifier = Arc::new(ReplicaVerifier { roots: roots.clone(), service, algorithms });
            client.dangerous().set_certificate_verifier(verifier.clone());
            verifier
        }
    };
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.to_vec(), key)?;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

fn roots_of(authority_pem: &str) -> Result<RootCertStore, CredentialsError> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes()).map_err(damaged)?).map_err(damaged)?;
    Ok(roots)
}

/// Whom the authority issued a certificate to, even if it has expired.
pub(crate) fn holder_of(authority_pem: &str, certificate_pem: &str) -> Result<Identity, CredentialsError> {
    let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes()).map_err(damaged)?;
    verify_certificate(
        &roots_of(authority_pem)?.roots,
        &certificate,
        expiry_of(&certificate)?.min(UnixTime::now()),
    )
}

/// webpki tells a certificate's last moment only when it is asked about a later one.
fn expiry_of(der: &CertificateDer) -> Result<UnixTime, CredentialsError> {
    let certificate = EndEntityCert::try_from(der).map_err(damaged)?;
    let never = UnixTime::since_unix_epoch(Duration::MAX);
    match certificate.verify_for_usage(&[], &[], &[], never, KeyUsage::client_auth(), None, None) {
        Err(webpki::Error::CertExpired { not_after, .. }) => Ok(not_after),
        _ => Err(damaged("the certificate has no end")),
    }
}

pub(crate) fn verify_certificate(
    roots: &[TrustAnchor],
    der: &CertificateDer,
    at: UnixTime,
) -> Result<Identity, CredentialsError> {
    let certificate = EndEntityCert::try_from(der).map_err(damaged)?;
    let usage = KeyUsage::client_auth();
    match certificate.verify_for_usage(&[ECDSA_P256_SHA256], roots, &[], at, usage, None, None) {
        Ok(_) => Identity::of(der).ok_or_else(|| damaged("the certificate names no role")),
        Err(webpki::Error::CertExpired { time, not_after }) => {
            Err(CredentialsError::Expired { days: (time.as_secs() - not_after.as_secs()) / (24 * 60 * 60) })
        }
        Err(webpki::Error::CertNotValidYet { .. }) => Err(CredentialsError::NotYetValid),
        Err(cause) => Err(CredentialsError::Foreign(cause.to_string())),
    }
}

pub(crate) fn read(path: &Path) -> Result<String, CredentialsError> {
    fs::read_to_string(path).map_err(|cause| CredentialsError::File { path: path.to_owned(), cause })
}

/// Each is a name and its text. They need no checksum, since a damaged key or certificate fails its signature.
pub(crate) fn write_private(folder: &Path, all: &[(&str, &str)]) -> Result<(), CredentialsError> {
    let all = Vec::from_iter(all.iter().map(|(name, text)| (name, text.as_bytes())));
    files::replace_all(folder, &all, files::PRIVATE)
        .map_err(|cause| CredentialsError::File { path: folder.to_owned(), cause })
}
