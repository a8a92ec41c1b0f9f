//! Gateways of protocol 6, which could run without declaring a realm.
//!
//! Such a gateway is a realm by itself, as that release saved it with connections and writers. So no other gateway gets
//! its clients' bytes or datagrams, and none can reset their connections. But others may well reach the same machines, so
//! they are still asked, by probes that only a connection's own client can acknowledge.

use state::Realm;

use crate::LinkId;
use crate::routes::Via;

pub(crate) fn without_realm(link: LinkId, private: Realm) -> Via {
    Via { link, realm: private, is_unplaced: true }
}
