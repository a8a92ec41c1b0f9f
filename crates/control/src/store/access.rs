//! Who may do what in etcd. It knows a client by the common name in its certificate, which is its role.

use anyhow::Result;
use etcd_client::{Error, Permission, UserAddOptions};
use wire::Role;

use super::{Session, keys, put};

/// etcd's own name for the role that may do anything, and for a user that it insists on.
const ROOT: &str = "root";

impl Session {
    /// Confines nodes and gateways to the keys that they need, and shuts operators out. Several control
    /// daemons may do this at once, and one may finish what another began.
    pub async fn restrict_access(&self) -> Result<()> {
        if self.revision_of(keys::RESTRICTED).await? != 0 {
            return Ok(());
        }
        let read = |prefix: &str| Permission::read(prefix).with_prefix();
        let write = |prefix: &str| Permission::read_write(prefix).with_prefix();
        let both = [read(keys::SERVICES.0), read(keys::REMOVED.0)];
        let node = [
            write(keys::NODES.0),
            write(keys::REPORTS.0),
            read(keys::GATEWAYS.0),
            read(keys::ASSIGNMENTS),
            read(keys::SPECS),
            read(keys::VERSIONS),
        ];
        self.add_role(ROOT, &[]).await?;
        self.add_role(Role::Node.as_str(), &[&both[..], &node].concat()).await?;
        self.add_role(Role::Gateway.as_str(), &[&both[..], &[write(keys::GATEWAYS.0)]].concat()).await?;

        self.add_user(ROOT, ROOT).await?;
        for role in [Role::Control, Role::Etcd] {
            self.add_user(&role.dns_name(), ROOT).await?;
        }
        for role in [Role::Node, Role::Gateway] {
            self.add_user(&role.dns_name(), role.as_str()).await?;
        }
        self.client.auth_client().auth_enable().await?;
        self.transact(Vec::new(), vec![put(keys::RESTRICTED, &())]).await.map(drop)
    }

    async fn add_role(&self, role: &str, permissions: &[Permission]) -> Result<()> {
        let mut auth = self.client.auth_client();
        allow_existing(auth.role_add(role).await)?;
        for permission in permissions {
            auth.role_grant_permission(role, permission.clone()).await?;
        }
        Ok(())
    }

    async fn add_user(&self, user: &str, role: &str) -> Result<()> {
        let mut auth = self.client.auth_client();
        allow_existing(auth.user_add(user, "", Some(UserAddOptions::new().with_no_pwd())).await)?;
        auth.user_grant_role(user, role).await?;
        Ok(())
    }
}

fn allow_existing<T>(outcome: Result<T, Error>) -> Result<(), Error> {
    match outcome {
        Err(Error::GRpcStatus(status)) if status.message().ends_with("already exists") => Ok(()),
        other => other.map(drop),
    }
}
