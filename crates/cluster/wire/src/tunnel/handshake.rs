//! The tunnel's handshake: Noise IX, one round trip.
//!
//! Each process makes its own Noise key, and vouches for it with its certificate. Both ends add fresh
//! randomness to every session's keys, so nothing recorded earlier is valid in a later session.

use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};

use super::MAX_DATAGRAM;
use crate::{Credentials, CredentialsError, Identity, Protocol, Role};

const PATTERN: &str = "Noise_IX_25519_AESGCM_SHA256";
/// Keeps these signatures apart from those that the same key makes for TLS.
const CONTEXT: &[u8] = b"understudy tunnel key";

/// Chosen at random by the end that receives under it.
pub(super) type SessionId = u64;

#[derive(Serialize, Deserialize)]
struct Introduction<'a> {
    version: u32,
    session: SessionId,
    #[serde(borrow)]
    chain: Vec<&'a [u8]>,
    signature: &'a [u8],
}

/// The other end of a handshake.
pub(super) struct Introduced {
    pub identity: Identity,
    pub session: SessionId,
    pub protocol: Protocol,
}

pub(super) struct Handshaker {
    credentials: Credentials,
    roles: &'static [Role],
    private_key: Vec<u8>,
    /// What the holder signs to vouch for that key.
    statement: Vec<u8>,
}

fn builder<'a>() -> Builder<'a> {
    Builder::new(PATTERN.parse().expect("the pattern is valid"))
}

impl Handshaker {
    pub fn new(credentials: Credentials, roles: &'static [Role]) -> Result<Self, CredentialsError> {
        let key = builder().generate_keypair().expect("the system has randomness");
        let statement = [CONTEXT, &key.public].concat();
        credentials.sign(&statement)?;
        Ok(Self { credentials, roles, private_key: key.private, statement })
    }

    pub fn role(&self) -> Role {
        self.credentials.identity().role()
    }

    pub fn initiator(&self) -> HandshakeState {
        self.keyed().build_initiator().expect("the pattern needs no other keys")
    }

    pub fn responder(&self) -> HandshakeState {
        self.keyed().build_responder().expect("the pattern needs no other keys")
    }

    fn keyed(&self) -> Builder<'_> {
        builder().local_private_key(&self.private_key).expect("the key is set once")
    }

    /// This end's handshake message.
    pub fn write(&self, state: &mut HandshakeState, session: SessionId) -> Option<Vec<u8>> {
        let credentials = self.credentials.latest();
        let introduction = Introduction {
            version: Protocol::newest().version,
            session,
            chain: credentials.chain(),
            signature: &credentials.sign(&self.statement).ok()?,
        };
        let mut message = vec![0; MAX_DATAGRAM];
        let length = state.write_message(&postcard::to_stdvec(&introduction).ok()?, &mut message).ok()?;
        message.truncate(length);
        Some(message)
    }

    /// Checks the other end's handshake message.
    pub fn read(&self, state: &mut HandshakeState, message: &[u8]) -> Option<Introduced> {
        let mut payload = [0; MAX_DATAGRAM];
        let length = state.read_message(message, &mut payload).ok()?;
        let Introduction { version, session, chain, signature } =
            postcard::from_bytes(&payload[..length]).ok()?;
        let vouched = [CONTEXT, state.get_remote_static()?].concat();
        let identity = self.credentials.signer_of(&vouched, &chain, signature)?;
        let protocol = Protocol::agreed_with(version)?;
        self.roles.contains(&identity.role()).then_some(Introduced { identity, session, protocol })
    }
}
