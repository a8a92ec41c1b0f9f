//! What the machine is, and what its hypervisor has taken from it. This labels a failure, and never excuses one.

use std::fs;

/// The unit of `/proc/stat`.
const TICKS_A_SECOND: f64 = 100.0;

/// Seconds since the machine started, summed over some cores.
#[derive(Clone, Copy, Default)]
pub struct Times {
    pub busy: f64,
    pub stolen: f64,
}

impl Times {
    pub fn of(cores: &[usize]) -> Self {
        let mut times = Self::default();
        for line in fs::read_to_string("/proc/stat").unwrap_or_default().lines() {
            let Some((core, rest)) = line.strip_prefix("cpu").and_then(|it| it.split_once(' ')) else {
                break;
            };
            let ticks: Vec<f64> = rest.split_whitespace().flat_map(str::parse).collect();
            if let [user, nice, system, _idle, _waiting, hard, soft, stolen, ..] = ticks[..]
                && core.parse().is_ok_and(|core| cores.contains(&core))
            {
                times.busy += (user + nice + system + hard + soft) / TICKS_A_SECOND;
                times.stolen += stolen / TICKS_A_SECOND;
            }
        }
        times
    }

    pub fn since(self, earlier: Self) -> Self {
        Self { busy: self.busy - earlier.busy, stolen: self.stolen - earlier.stolen }
    }
}

pub fn describe() -> String {
    let about = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let field = |name: &str| {
        let mut fields = about.lines().filter_map(|line| line.split_once(':'));
        fields.find(|(key, _)| key.trim() == name).map_or("unknown", |(_, value)| value.trim())
    };
    let keys = if about.contains(" ospke") { "with" } else { "without" };
    let [name, family, model] = ["model name", "cpu family", "model"].map(field);
    let kernel = rustix::system::uname().release().to_string_lossy().into_owned();
    format!("{name} (family {family}, model {model}, {keys} protection keys), Linux {kernel}")
}
