//! The extended attributes of a machine's files, which the sandbox does without.

use super::{Machine, Omission};

pub(super) const ACL: &[u8] = b"system.posix_acl_access";
const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";
/// The tag of the entry for the file's own group, in Linux's encoding.
const OWNING_GROUP: u8 = 4;

impl Machine {
    /// With an ACL, the group's bits of a mode are the most that anyone whom it names may do. Without it they would all
    /// be the owning group's, so `mode` is narrowed to what that group had.
    pub(super) fn omit_attribute(&mut self, path: &str, name: &[u8], value: &[u8], mode: &mut u32) {
        match name {
            ACL => {
                let entries = value.get(4..).unwrap_or_default().as_chunks::<8>().0;
                let own = entries.iter().find(|entry| entry[0] == OWNING_GROUP);
                own.into_iter().for_each(|entry| narrow(mode, entry[2].into()));
                self.omit(Omission::Acl, path);
            }
            DEFAULT_ACL | b"system.nfs4_acl" => self.omit(Omission::Acl, path),
            b"security.capability" => self.omit(Omission::Capabilities, path),
            // Such a machine has one on every file, and no program depends on it.
            b"security.selinux" => {}
            _ => self.omit(Omission::Attributes, path),
        }
    }

    /// For one field of a tar's extended header.
    pub(super) fn omit_field(&mut self, path: &str, key: &[u8], value: &[u8], mode: &mut u32) {
        if let Some(name) = key.strip_prefix(b"SCHILY.xattr.") {
            return self.omit_attribute(path, name, value, mode);
        }
        let text = String::from_utf8_lossy(value);
        let entries = || text.split([',', '\n']).map(str::trim);
        match key {
            // One with no mask says no more than the mode.
            b"SCHILY.acl.access" if entries().any(|it| it.starts_with("mask:")) => {
                if let Some(letters) = entries().find_map(|it| it.strip_prefix("group::")) {
                    let bits = letters.bytes().zip([4, 2, 1]).filter(|(letter, _)| *letter != b'-');
                    narrow(mode, bits.map(|(_, bit)| bit).sum());
                }
                self.omit(Omission::Acl, path);
            }
            b"SCHILY.acl.default" | b"SCHILY.acl.ace" if !text.trim().is_empty() => {
                self.omit(Omission::Acl, path)
            }
            _ => {}
        }
    }
}

fn narrow(mode: &mut u32, group: u32) {
    *mode &= !0o070 | group << 3;
}
