//! What older versions of saved state hold, and how the kernel reads and writes that.

pub(crate) mod v3;
pub(crate) mod v3_paths;

use abi::Errno;

use crate::Host;
use crate::call::Call;

/// Whether no node of release 0.3 can come to run this program. Until then, it gets nothing that such a node would lose.
pub(crate) fn is_upgraded(host: &dyn Host) -> bool {
    host.state_version() > state::StateVersion(3)
}

impl Call<'_> {
    pub fn is_upgraded(&self) -> bool {
        is_upgraded(self.host)
    }

    /// Fails as release 0.3 does with this feature, unless [`is_upgraded`].
    pub fn require_upgrade(&mut self, feature: &str, otherwise: Errno) -> Result<(), Errno> {
        if !self.is_upgraded() {
            self.kernel.tasks.note_unsupported(format!("{feature} before all nodes were upgraded"));
            return Err(otherwise);
        }
        Ok(())
    }
}
