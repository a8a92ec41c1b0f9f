//! A cluster's certificate authority. Its key is needed only to issue credentials, so it can stay offline.

use std::net::IpAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, SanType,
};

use crate::credentials::{Credentials, CredentialsError, holder_of, read, write_private};
use crate::identity::Identity;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_LIFE: Duration = DAY.saturating_mul(20 * 365);
const CREDENTIALS_LIFE: Duration = DAY.saturating_mul(5 * 365);

pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    const KEY_FILE: &str = "ca-key.pem";

    /// Makes the authority of a new cluster.
    pub fn generate() -> Result<Self, CredentialsError> {
        let (params, key) = (authority_params(), KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?);
        Ok(Self { certificate: params.self_signed(&key)?.pem(), issuer: Issuer::new(params, key) })
    }

    /// Loads the authority in `folder`, or makes a new one there if the folder holds none.
    pub fn open(folder: &Path) -> Result<Self, CredentialsError> {
        let (certificate, key) = (folder.join(Credentials::AUTHORITY_FILE), folder.join(Self::KEY_FILE));
        // After an error there may be one, whose key must not be replaced. Reading it names the error.
        if certificate.try_exists().unwrap_or(true) {
            let key = KeyPair::from_pem(&read(&key)?)?;
            return Ok(Self {
                certificate: read(&certificate)?,
                issuer: Issuer::new(authority_params(), key),
            });
        }
        let authority = Self::generate()?;
        // One after the other, since the certificate stands for both.
        write_private(folder, &[(Self::KEY_FILE, &authority.issuer.key().serialize_pem())])?;
        write_private(folder, &[(Credentials::AUTHORITY_FILE, &authority.certificate)])?;
        Ok(authority)
    }

    /// A secret that is the same each time, and that tells nothing of the authority's key.
    pub fn derive_secret(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.issuer.key().serialized_der())
    }

    /// Understudy itself checks only names. `addresses` are for software that checks those, such as etcd.
    pub fn issue(&self, holder: Identity, addresses: &[IpAddr]) -> Result<Credentials, CredentialsError> {
        self.issue_until(holder, addresses, SystemTime::now() + CREDENTIALS_LIFE)
    }

    /// Replaces the credentials in `folder`, which must be from this authority, and may have expired.
    pub fn renew(&self, folder: &Path, addresses: &[IpAddr]) -> Result<Credentials, CredentialsError> {
        let holder = holder_of(&self.certificate, &read(&folder.join(Credentials::CERTIFICATE_FILE))?)?;
        let renewed = self.issue(holder, addresses)?;
        renewed.save(folder).map(|()| renewed)
    }

    pub fn issue_until(
        &self,
        holder: Identity,
        addresses: &[IpAddr],
        expiry: SystemTime,
    ) -> Result<Credentials, CredentialsError> {
        let names = [holder.dns_name(), holder.role().dns_name()];
        let mut params = holder_params(&holder.common_name(), names, expiry)?;
        params.subject_alt_names.extend(addresses.iter().copied().map(SanType::IpAddress));
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        Credentials::from_pem(self.certificate.clone(), certificate.pem(), key.serialize_pem())
    }
}

fn authority_params() -> CertificateParams {
    let mut params = params("Understudy cluster authority", SystemTime::now() + AUTHORITY_LIFE);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

pub(crate) fn holder_params(
    common_name: &str,
    dns_names: [String; 2],
    expiry: SystemTime,
) -> Result<CertificateParams, CredentialsError> {
    let mut params = params(common_name, expiry);
    for name in dns_names {
        params.subject_alt_names.push(SanType::DnsName(name.try_into()?));
    }
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

pub(crate) fn params(common_name: &str, expiry: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    // Backdated, for machines whose clocks are behind.
    params.not_before = (SystemTime::now().min(expiry) - DAY).into();
    params.not_after = expiry.into();
    params
}
