//! The kernel's settings, which an operator gives at the start and root may change in `/proc/sys`.

use abi::Errno;
use model::Sysctl;

use crate::Kernel;

impl Kernel {
    pub(crate) fn sysctl(&self, sysctl: Sysctl) -> u64 {
        self.sysctls.get(&(sysctl as u8)).copied().unwrap_or(sysctl.initial())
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
