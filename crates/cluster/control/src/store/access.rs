//! Who may do what in etcd. It knows a client by the common name in its certificate.

use anyhow::Result;
use etcd_client::{Error, Permission, UserAddOptions};
use wire::{Identity, Role};

use super::{Session, keys, put};

/// etcd's own name for the role that may do anything, and for a user that it insists on.
const ROOT: &str = "root";

impl Session {
    /// Shuts out all but the control plane, and those whom it enrols. Several control daemons may do this
    /// at once, and one may finish what another began.
    pub async fn restrict_access(&self) -> Result<()> {
        if self.revision_of(keys::RESTRICTED).await? != 0 {
            return Ok(());
        }
        let readers = |prefixes: &[&str]| {
            let for_all = [keys::SERVICES.0, keys::REMOVED.0, keys::REVOKED.0, keys::VERSIONS];
            Vec::from_iter(for_all.iter().chain(prefixes).map(|it| Permission::read(*it).with_prefix()))
        };
        self.add_role(ROOT, &[]).await?;
        self.add_role(Role::Node.as_str(), &readers(&[keys::GATEWAYS.0])).await?;
        self.add_role(Role::Gateway.as_str(), &readers(&[])).await?;
        for user in [ROOT, &Role::Control.dns_name(), &Role::Etcd.dns_name()] {
            self.add_user(user, &[ROOT]).await?;
        }
        self.client.auth_client().auth_enable().await?;
        self.transact(Vec::new(), vec![put(keys::RESTRICTED, &())]).await.map(drop)
    }

    /// Lets a node or gateway read what its role needs and its own assignments, and write its own records.
    pub async fn enrol(&self, member: Identity) -> Result<()> {
        let folders: &[_] =
            if member.role() == Role::Node { &[keys::NODES, keys::REPORTS] } else { &[keys::GATEWAYS] };
        let mut own =
            Vec::from_iter(folders.iter().map(|folder| Permission::read_write(folder.key(member.name()))));
        own.extend(member.node().map(|node| Permission::read(keys::assignments(node)).with_prefix()));
        let name = member.common_name();
        self.add_role(&name, &own).await?;
        // In this order, a member that can read knows that it has all its rights.
        self.add_user(&name, &[&name, member.role().as_str()]).await
    }

    pub async fn expel(&self, member: Identity) -> Result<()> {
        Ok(allow("user name not found", self.client.auth_client().user_delete(member.common_name()).await)?)
    }

    async fn add_role(&self, role: &str, permissions: &[Permission]) -> Result<()> {
        let mut auth = self.client.auth_client();
        allow("already exists", auth.role_add(role).await)?;
        for permission in permissions {
            auth.role_grant_permission(role, permission.clone()).await?;
        }
        Ok(())
    }

    async fn add_user(&self, user: &str, roles: &[&str]) -> Result<()> {
        let mut auth = self.client.auth_client();
        allow("already exists", auth.user_add(user, "", Some(UserAddOptions::new().with_no_pwd())).await)?;
        for role in roles {
            auth.user_grant_role(user, *role).await?;
        }
        Ok(())
    }
}

/// Whether a call failed because etcd doesn't know the caller, or gives it no such right.
pub fn is_denial(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error| says(error, "permission denied"))
}

/// etcd turns down the calls that are under way when anyone's rights change. They had no effect.
pub(super) async fn outlasting_enrolments<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match call().await {
            Err(error) if says(&error, "is old") => {}
            outcome => return outcome,
        }
    }
}

fn allow<T>(complaint: &str, outcome: Result<T, Error>) -> Result<(), Error> {
    outcome.map(drop).or_else(|error| if says(&error, complaint) { Ok(()) } else { Err(error) })
}

fn says(error: &Error, ending: &str) -> bool {
    matches!(error, Error::GRpcStatus(status) if status.message().ends_with(ending))
}
