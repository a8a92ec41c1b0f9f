//! A replica's credentials, which its node signs for one service.
//!
//! They are a chain of two: a certificate that names the node and the service, and the node's own. A node is no
//! authority, so ordinary TLS refuses that chain, and with it every daemon and etcd. Only the replicas of the
//! same service take it for the node.

use std::fmt;
use std::sync::Arc;

use rcgen::{Issuer, KeyPair};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, RootCertStore, SignatureScheme};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::authority::{holder_params, params};
use crate::credentials::{damaged, verify_certificate};
use crate::{Credentials, CredentialsError, Identity, Revoked, Role, ServiceId};

const SERVICES: &str = ".service.understudy";

/// What a daemon sends to its replica process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Delegation {
    authority_pem: String,
    chain_pem: String,
    key_pem: String,
}

impl Credentials {
    /// A new key, with which a replica speaks for this node in one service, and in nothing else.
    pub fn delegate(&self, service: ServiceId) -> Result<Delegation, CredentialsError> {
        let own = self.latest();
        let (node, key) = (own.identity(), KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?);
        let issuer =
            Issuer::new(params(&node.common_name(), own.expiry()), KeyPair::from_pem(own.key_pem())?);
        let name = format!("{service}{SERVICES}");
        let mut certificate = holder_params(&name, [node.dns_name(), name.clone()], own.expiry())?;
        // This machine's clock may be ahead. The node's own certificate says from when the chain holds.
        certificate.not_before = std::time::SystemTime::UNIX_EPOCH.into();
        Ok(Delegation {
            authority_pem: own.authority_pem().to_owned(),
            chain_pem: certificate.signed_by(&key, &issuer)?.pem() + own.certificate_pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

impl Delegation {
    /// Says whether it has [taken the place](Credentials::renew) of `old`.
    pub fn succeed(self, old: &Credentials) -> bool {
        self.into_credentials(old.revoked().clone()).is_ok_and(|new| old.renew(new))
    }

    pub fn into_credentials(self, revoked: Revoked) -> Result<Credentials, CredentialsError> {
        Ok(Credentials::from_pem(self.authority_pem, self.chain_pem, self.key_pem)?.following(revoked))
    }
}

/// Leaves the key out.
impl fmt::Debug for Delegation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_struct("Delegation").finish_non_exhaustive()
    }
}

/// Whom a chain speaks for, and if it is a replica's, in which service.
pub(crate) fn verify_chain(
    roots: &RootCertStore,
    chain: &[CertificateDer],
    at: UnixTime,
) -> Result<(Identity, Option<ServiceId>), CredentialsError> {
    let (replica, node) = match chain {
        [holder] => return Ok((verify_certificate(&roots.roots, holder, at)?, None)),
        [replica, node] => (replica, node),
        _ => return Err(damaged("there must be one certificate, or a replica's two")),
    };
    let signer = verify_certificate(&roots.roots, node, at)?;
    let anchor = webpki::anchor_from_trusted_cert(node).map_err(damaged)?;
    if signer.role() != Role::Node || verify_certificate(&[anchor], replica, at)? != signer {
        return Err(CredentialsError::Foreign(format!("{signer} can't sign for that replica")));
    }
    let replica = EndEntityCert::try_from(replica).map_err(damaged)?;
    let service = replica.valid_dns_names().find_map(|name| name.strip_suffix(SERVICES)?.parse().ok());
    Ok((signer, Some(service.ok_or_else(|| damaged("the certificate names no service"))?)))
}

/// How a replica judges the other end of TLS: as anyone would, except that it admits its service's replicas too.
#[derive(Debug)]
pub(crate) struct ReplicaVerifier {
    pub roots: Arc<RootCertStore>,
    pub service: ServiceId,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ReplicaVerifier {
    fn admit(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        at: UnixTime,
    ) -> Result<Identity, rustls::Error> {
        match verify_chain(&self.roots, &[std::slice::from_ref(first), rest].concat(), at) {
            Ok((identity, service)) if service.is_none_or(|it| it == self.service) => Ok(identity),
            Ok(_) => Err(CertificateError::InvalidPurpose.into()),
            Err(CredentialsError::Expired { .. }) => Err(CertificateError::Expired.into()),
            Err(CredentialsError::NotYetValid) => Err(CertificateError::NotValidYet.into()),
            Err(_) => Err(CertificateError::UnknownIssuer.into()),
        }
    }
}

/// The half that both of rustls's traits have.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ECDSA_NISTP256_SHA256]
        }
    };
}

impl ClientCertVerifier for ReplicaVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        at: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.admit(first, rest, at).map(|_| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

impl ServerCertVerifier for ReplicaVerifier {
    fn verify_server_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        at: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let is_named = self.admit(first, rest, at)?.server_name() == *name;
        is_named.then(ServerCertVerified::assertion).ok_or(CertificateError::NotValidForName.into())
    }

    verify_signatures!();
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    use super::*;
    use crate::{Authority, Identity, Role};

    #[test]
    fn a_replicas_certificate_does_not_depend_on_its_machines_clock() {
        let node =
            Authority::generate().unwrap().issue(Identity::new(Role::Node, "n1").unwrap(), &[]).unwrap();
        let chain = node.delegate(ServiceId(1)).unwrap().chain_pem;
        let first = CertificateDer::from_pem_slice(chain.as_bytes()).unwrap();
        // The start of its validity, as DER has it.
        assert!(first.windows(13).any(|it| it == b"700101000000Z"));
    }
}
