//! What older versions of saved state hold, and how the kernel reads and writes that.

pub(crate) mod v3;
