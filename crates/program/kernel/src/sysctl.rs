//! The kernel's settings, which an operator gives at the start and root may change in `/proc/sys`.

use abi::Errno;
use model::Sysctl;

use crate::Kernel;
use crate::call::Call;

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

impl Call<'_> {
    /// Root can't turn on a call that this host would not make: the program could then not go on here.
    pub(crate) fn write_sysctl(&mut self, name: &str, value: &str) -> Result<(), Errno> {
        let turns_on = Sysctl::parse(name, value).is_ok_and(|it| it.contains(&(Sysctl::LocalSegments, 1)))
            && self.kernel.sysctl(Sysctl::LocalSegments) == 0;
        if turns_on && !self.host.has_local_tables() {
            let cause = "sysctl kernel.modify_ldt=1 on a node that lacks that call, or --allow-modify-ldt";
            self.kernel.tasks.note_unsupported(cause.into());
            return Err(Errno::EPERM);
        }
        self.kernel.set_sysctl(name, value)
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
