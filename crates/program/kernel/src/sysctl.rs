//! The kernel's settings, which an operator gives at the start and root may change in `/proc/sys`.

use abi::Errno;
use model::Sysctl;

use crate::Kernel;

impl Kernel {
    pub(crate) fn sysctl(&self, sysctl: Sysctl) -> u64 {
        self.sysctls.get(&(sysctl as u8)).copied().unwrap_or(sysctl.initial())
    }

    /// For a new service. One that began before there was such a setting keeps `modify_ldt`, through restarts too.
    pub(crate) fn refuse_local_segments(&mut self) {
        self.sysctls.insert(Sysctl::LocalSegments as u8, 0);
    }

    pub(crate) fn reset_sysctls(&mut self) {
        let has_setting = self.sysctls.contains_key(&(Sysctl::LocalSegments as u8));
        self.sysctls.remove_range(..);
        self.sysctls.insert(Sysctl::Overcommit as u8, 0);
        if has_setting {
            self.refuse_local_segments();
        }
    }

    pub(crate) fn show_sysctl(&self, name: &str) -> String {
        Vec::from_iter(Sysctl::named(name).map(|sysctl| self.sysctl(sysctl).to_string())).join("\t") + "\n"
    }

    pub(crate) fn set_sysctl(&mut self, name: &str, value: &str) -> Result<(), Errno> {
        let Ok(numbers) = Sysctl::parse(name, value) else {
            self.tasks.note_unsupported(format!("sysctl {name}={}", value.trim().escape_debug()));
            return Err(Errno::EINVAL);
        };
        for (sysctl, number) in numbers {
            self.sysctls.insert(sysctl as u8, number);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_service_that_is_older_than_the_setting_has_modify_ldt_unasked() {
        let (old, mut new) = (Kernel::default(), Kernel::default());
        new.refuse_local_segments();
        for (mut kernel, expected) in [(old, 1), (new, 0)] {
            assert_eq!(kernel.sysctl(Sysctl::LocalSegments), expected);
            kernel.reset_sysctls();
            assert_eq!(kernel.sysctl(Sysctl::LocalSegments), expected);
        }
    }
}
