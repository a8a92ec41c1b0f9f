//! The kernel's settings, which an operator gives at the start and root may change in `/proc/sys`.

use abi::Errno;
use model::{Setting, Sysctl};

use crate::Kernel;
use crate::call::Call;

const USUAL_MOST_MAPPINGS: u64 = 1 << 20;

impl Kernel {
    pub(crate) fn sysctl(&self, sysctl: Sysctl) -> u64 {
        self.sysctls.get(&(sysctl as u8)).copied().unwrap_or(sysctl.initial())
    }

    /// For a new service. One that began before there was such a setting keeps `modify_ldt`, through restarts too.
    pub(crate) fn refuse_local_segments(&mut self) {
        self.sysctls.insert(Sysctl::LocalSegments as u8, 0);
    }

    /// For a program that is about to start.
    pub(crate) fn reset_sysctls(&mut self, is_upgraded: bool) {
        let has_setting = self.sysctls.contains_key(&(Sysctl::LocalSegments as u8));
        self.sysctls.remove_range(..);
        self.unmet.forget();
        self.sysctls.insert(Sysctl::Overcommit as u8, 0);
        if is_upgraded {
            self.sysctls.insert(Sysctl::MostMappings as u8, USUAL_MOST_MAPPINGS);
            self.sysctls.insert(Sysctl::SplitsEveryDatagram as u8, 0);
        }
        if has_setting {
            self.refuse_local_segments();
        }
        self.apply_local_ports();
    }

    pub(crate) fn apply_local_ports(&mut self) {
        let [first, last] = [Sysctl::FirstLocalPort, Sysctl::LastLocalPort].map(|it| self.sysctl(it) as u16);
        self.net.stack.set_local_ports(first..=last.max(first));
    }

    pub(crate) fn show_sysctl(&self, name: &str) -> String {
        let numbers = || Vec::from_iter(Sysctl::named(name).map(|it| self.sysctl(it).to_string())).join("\t");
        let text = self.unmet.setting(name).map(str::to_owned).or_else(|| model::sysctl::inert_value(name));
        text.unwrap_or_else(numbers) + "\n"
    }

    /// A value that is refused shows in `status`.
    pub(crate) fn check_sysctl(&mut self, name: &str, value: &str) -> Result<Setting, Errno> {
        Setting::parse(name, value).map_err(|_| {
            self.tasks.note_unsupported(format!("sysctl {name}={}", value.trim().escape_debug()));
            Errno::EINVAL
        })
    }

    pub(crate) fn set_sysctl(&mut self, name: &str, Setting { text, numbers, is_honoured, .. }: Setting) {
        for (sysctl, number) in numbers {
            self.sysctls.insert(sysctl as u8, number);
        }
        self.unmet.note_setting(name, (!is_honoured).then_some(text));
        self.apply_local_ports();
    }
}

impl Call<'_> {
    pub(crate) fn write_sysctl(&mut self, name: &str, value: &str) -> Result<(), Errno> {
        let setting = self.kernel.check_sysctl(name, value)?;
        if setting.is_new {
            self.require_upgrade(&format!("sysctl {name}"), Errno::EPERM)?;
        }
        // Root can't turn on a call that this host would not make: the program could then not go on here.
        let turns_on = setting.numbers.contains(&(Sysctl::LocalSegments, 1))
            && self.kernel.sysctl(Sysctl::LocalSegments) == 0;
        if turns_on && !self.host.has_local_tables() {
            let cause = "sysctl kernel.modify_ldt=1 on a node that lacks that call, or --allow-modify-ldt";
            self.kernel.tasks.note_unsupported(cause.into());
            return Err(Errno::EPERM);
        }
        self.kernel.set_sysctl(name, setting);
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
            kernel.reset_sysctls(true);
            assert_eq!(kernel.sysctl(Sysctl::LocalSegments), expected);
        }
    }
}
