//! Signed placements. Replicas pass placements on, to each other and to gateways, so that a service moves and
//! fails over while some of them have no etcd. Whoever carries one is not believed: the control daemon that made it is.

use model::{Placement, Signature};

use crate::{Credentials, CredentialsError, Role, ServiceId};

/// Nothing else that a key signs begins so.
const PURPOSE: &str = "understudy placement";

impl Credentials {
    pub fn sign_placement(
        &self,
        service: ServiceId,
        placement: &Placement,
    ) -> Result<Signature, CredentialsError> {
        let proof = (self.chain()[0], self.sign(&statement(service, placement))?);
        Ok(Signature(postcard::to_stdvec(&proof).expect("plain data serializes")))
    }

    /// Whether a control daemon of this cluster has signed just this, for this service.
    pub fn can_trace(&self, service: ServiceId, placement: &Placement) -> bool {
        let signer = placement.signature.as_ref().and_then(|Signature(bytes)| {
            let ((certificate, signature), rest) = postcard::take_from_bytes::<(&[u8], &[u8])>(bytes).ok()?;
            rest.is_empty()
                .then(|| self.signer_of(&statement(service, placement), &[certificate], signature))?
        });
        signer.is_some_and(|signer| signer.role() == Role::Control)
    }
}

fn statement(service: ServiceId, placement: &Placement) -> Vec<u8> {
    let Placement { generation, members, leaving, preferred_primary, state_version, signature: _ } =
        placement;
    let statement = (PURPOSE, service, generation, members, leaving, preferred_primary, state_version);
    postcard::to_stdvec(&statement).expect("plain data serializes")
}

#[cfg(test)]
mod tests {
    use model::NodeAddress;

    use super::*;
    use crate::traffic::{Outbound, OutboundBody};
    use crate::tunnel::ticket::MAX_MESSAGE;
    use crate::{Authority, Identity, Term};

    const SERVICE: ServiceId = ServiceId(u64::MAX);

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
        Placement { signature: Some(signer.sign_placement(SERVICE, &placement).unwrap()), ..placement }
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
    fn a_signature_holds_for_one_service_and_for_no_change() {
        let control = issue(&Authority::generate().unwrap(), Role::Control);
        let signed = signed_by(&control);
        assert!(control.can_trace(SERVICE, &signed) && !control.can_trace(ServiceId(1), &signed));
        let changes: [fn(&mut Placement); 7] = [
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
    fn eight_nodes_with_the_longest_names_fit_the_tunnel() {
        let body =
            OutboundBody::Placed(signed_by(&issue(&Authority::generate().unwrap(), Role::Control)).into());
        let mut bytes = Vec::new();
        Outbound::plain(SERVICE, Term::default(), body).encode(&mut bytes);
        assert!(bytes.len() <= MAX_MESSAGE, "{}", bytes.len());
    }
}
