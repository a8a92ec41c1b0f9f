//! Signed placements. Replicas pass placements on, to each other and to gateways, so that a service moves and
//! fails over while some of them have no etcd. Whoever carries one is not believed: the control daemon that made it is.

use std::net::Ipv4Addr;
use std::time::Duration;

use model::{Placement, RecordState, Signature, Standing};

use crate::{Credentials, CredentialsError, Role, ServiceId, ServiceName};

/// Nothing else that a key signs begins so.
const PURPOSE: &str = "understudy placement";

/// A hash of a service's name and address. It travels in the signature, so that one who knows neither can check the rest.
type Label = [u8; 16];

/// Ends each proof that covers the standing. One without it comes from the release before records had any.
const WHOLE: u8 = 2;

/// Certificates that were issued together end within this of each other.
const SAME_ISSUE: Duration = Duration::from_secs(24 * 60 * 60);

/// The certificate of whoever claims to have signed it. The signature counts only while that does.
pub fn signers_certificate(placement_signature: Option<&Signature>) -> Option<&[u8]> {
    postcard::take_from_bytes(&placement_signature?.0).ok().map(|(certificate, _)| certificate)
}

/// Whether it claims to cover all of a record. Release 0.1's leave out `--connect-to`.
pub fn covers_whole_record(signature: Option<&Signature>) -> bool {
    signature
        .and_then(|it| postcard::take_from_bytes::<Proof>(&it.0).ok())
        .is_some_and(|(_, rest)| rest == [WHOLE])
}

/// A certificate, the signature itself, and the label.
type Proof<'a> = (&'a [u8], &'a [u8], Label);

impl Credentials {
    /// Whether this holder's signature would count for longer than one with that certificate.
    pub fn outlasts(&self, certificate: &[u8]) -> bool {
        certificate != self.chain()[0]
            && self.good_until(certificate).is_none_or(|expiry| expiry + SAME_ISSUE < self.expiry())
    }

    pub fn sign_placement(
        &self,
        service: ServiceId,
        known_as: (ServiceName, Ipv4Addr),
        placement: &Placement,
    ) -> Result<Signature, CredentialsError> {
        let label = label(known_as);
        let proof = (self.chain()[0], self.sign(&statement(service, label, placement, true))?, label, WHOLE);
        Ok(Signature(postcard::to_stdvec(&proof).expect("plain data serializes")))
    }

    /// Whether a control daemon of this cluster has signed just this, for this service.
    pub fn can_trace(&self, service: ServiceId, placement: &Placement) -> bool {
        self.signed_label(service, placement).is_some()
    }

    /// The same, for a service that it knew by this name and address.
    pub fn can_trace_as(
        &self,
        service: ServiceId,
        known_as: (ServiceName, Ipv4Addr),
        placement: &Placement,
    ) -> bool {
        self.signed_label(service, placement) == Some(label(known_as))
    }

    fn signed_label(&self, service: ServiceId, placement: &Placement) -> Option<Label> {
        let Signature(bytes) = placement.signature.as_ref()?;
        let ((certificate, signature, label), rest) = postcard::take_from_bytes::<Proof>(bytes).ok()?;
        let Standing { state, is_staged, replaces, recovery, is_import: _, connect_to: _ } =
            &placement.standing;
        let is_whole = match rest {
            [WHOLE] => true,
            [] if *state == RecordState::Live && !is_staged && replaces.is_empty() && recovery.is_none() => {
                false
            }
            _ => return None,
        };
        let signer =
            self.signer_of(&statement(service, label, placement, is_whole), &[certificate], signature)?;
        (signer.role() == Role::Control).then_some(label)
    }
}

fn label((name, address): (ServiceName, Ipv4Addr)) -> Label {
    let hash = blake3::hash(format!("{name} {address}").as_bytes());
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

fn statement(service: ServiceId, label: Label, placement: &Placement, is_whole: bool) -> Vec<u8> {
    let Placement { generation, members, leaving, preferred_primary, state_version, standing, signature: _ } =
        placement;
    let placed = (PURPOSE, service, label, generation, members, leaving, preferred_primary, state_version);
    let bytes =
        if is_whole { postcard::to_stdvec(&(placed, standing)) } else { postcard::to_stdvec(&placed) };
    bytes.expect("plain data serializes")
}

#[cfg(test)]
mod tests {
    use model::NodeAddress;

    use super::*;
    use crate::showing::{Assembly, Shown};
    use crate::traffic::{Outbound, OutboundBody};
    use crate::tunnel::ticket::MAX_MESSAGE;
    use crate::{Authority, Identity, Term};

    const SERVICE: ServiceId = ServiceId(u64::MAX);

    fn known_as(name: &str, host: u8) -> (ServiceName, Ipv4Addr) {
        (name.parse().unwrap(), Ipv4Addr::new(10, 200, 0, host))
    }

    fn issue(authority: &Authority, role: Role) -> Credentials {
        let name = "x".repeat(63);
        authority.issue(Identity::new(role, &name).unwrap(), &[std::net::Ipv6Addr::LOCALHOST.into()]).unwrap()
    }

    fn signed_by(signer: &Credentials) -> Placement {
        let node = signer.identity().name().parse().unwrap();
        let nodes = vec![NodeAddress { node, address: "[2001:db8::1]:65535".parse().unwrap() }; 5];
        let (members, leaving) = (nodes[..3].to_vec(), nodes);
        let placement = Placement {
            generation: 2,
            members,
            leaving,
            preferred_primary: Some(node),
            ..Placement::default()
        };
        Placement {
            signature: Some(signer.sign_placement(SERVICE, known_as("kv", 1), &placement).unwrap()),
            ..placement
        }
    }

    #[test]
    fn only_this_clusters_control_daemons_are_believed() {
        let (authority, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let judge = issue(&authority, Role::Gateway);
        for role in Role::ALL {
            assert_eq!(judge.can_trace(SERVICE, &signed_by(&issue(&authority, role))), role == Role::Control);
            assert!(!judge.can_trace(SERVICE, &signed_by(&issue(&other, role))));
        }
    }

    #[test]
    fn only_a_renewed_certificate_outlasts_a_sound_one() {
        let authority = Authority::generate().unwrap();
        let [one, other] = [(); 2].map(|()| issue(&authority, Role::Control));
        let old = authority.issue_until(one.identity(), &[], one.expiry() - 2 * SAME_ISSUE).unwrap();
        let outlasts = |own: &Credentials, signer| {
            own.outlasts(signers_certificate(signed_by(signer).signature.as_ref()).unwrap())
        };
        assert!(outlasts(&one, &old) && !outlasts(&old, &one));
        assert!(!outlasts(&one, &one) && !outlasts(&one, &other) && !outlasts(&other, &one));
    }

    #[test]
    fn a_signature_holds_for_one_service_and_for_no_change() {
        let control = issue(&Authority::generate().unwrap(), Role::Control);
        let signed = signed_by(&control);
        assert!(control.can_trace(SERVICE, &signed) && !control.can_trace(ServiceId(1), &signed));
        let traced = [("kv", 1), ("kv", 2), ("db", 1)]
            .map(|(name, host)| control.can_trace_as(SERVICE, known_as(name, host), &signed));
        assert_eq!(traced, [true, false, false]);
        let changes: [fn(&mut Placement); 12] = [
            |it| it.standing.is_staged = true,
            |it| it.standing.state = RecordState::Suspended,
            |it| it.standing.replaces.extend([(ServiceId(1), 1)]),
            |it| it.standing.connect_to.push("any".parse().unwrap()),
            |it| _ = it.signature.as_mut().unwrap().0.pop(),
            |it| it.generation += 1,
            |it| it.members[0].address.set_port(9),
            |it| it.members.extend(it.leaving.pop()),
            |it| it.preferred_primary = None,
            |it| it.state_version.0 += 1,
            |it| it.signature = None,
            |it| it.signature.as_mut().unwrap().0.push(0),
        ];
        for change in changes {
            let mut changed = signed.clone();
            change(&mut changed);
            assert!(!control.can_trace(SERVICE, &changed), "{changed:?}");
        }
    }

    #[test]
    fn the_last_releases_signature_holds_only_for_a_live_record_that_replaces_nothing() {
        let control = issue(&Authority::generate().unwrap(), Role::Control);
        let (mut placement, label) = (signed_by(&control), label(known_as("kv", 1)));
        let signature = control.sign(&statement(SERVICE, label, &placement, false)).unwrap();
        placement.signature =
            Some(Signature(postcard::to_stdvec(&(control.chain()[0], signature, label)).unwrap()));
        assert!(control.can_trace(SERVICE, &placement) && !covers_whole_record(placement.signature.as_ref()));
        placement.standing.is_staged = true;
        assert!(!control.can_trace(SERVICE, &placement));
        (placement.standing.state, placement.standing.is_staged) = (RecordState::Removed, false);
        assert!(!control.can_trace(SERVICE, &placement));
    }

    #[test]
    fn a_record_of_any_size_passes_the_tunnel_in_pieces() {
        let mut placement = signed_by(&issue(&Authority::generate().unwrap(), Role::Control));
        placement.standing.replaces.extend((0..200).map(|id| (ServiceId(!id), 1)));
        let (name, address) = known_as("kv", 1);
        let (shown, mut assembly, mut whole) =
            (Shown { name, address, placement }, Assembly::default(), None);
        assert_eq!(assembly.add(shown.pieces().pop().unwrap()), None);
        for piece in shown.pieces() {
            let mut bytes = Vec::new();
            Outbound::plain(SERVICE, Term::default(), OutboundBody::Placed(piece.clone())).encode(&mut bytes);
            assert!(bytes.len() <= MAX_MESSAGE, "{}", bytes.len());
            whole = assembly.add(piece);
        }
        assert_eq!(whole, Some(shown));
    }
}
