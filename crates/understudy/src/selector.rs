//! `-l`: picking services out by their labels.

use anyhow::{Result, ensure};
use control::fleet::{Fleet, Service};
use control::order::natural_order;
use model::Labels;

#[derive(clap::Args)]
pub struct Selector {
    /// The services that have all of these labels; KEY= picks those that lack one
    #[arg(long, short = 'l', value_name = "KEY=VALUE", value_delimiter = ',', value_parser = Labels::parse_pair)]
    selector: Vec<(String, String)>,
}

impl Selector {
    pub fn is_given(&self) -> bool {
        !self.selector.is_empty()
    }

    pub fn picks(&self, labels: &Labels) -> bool {
        labels.has_all(&self.selector)
    }

    /// Those that it picked until a rollout changed their labels.
    pub fn former<'a>(&self, fleet: &'a Fleet) -> impl Iterator<Item = &'a Service> {
        let was_picked = |it: &Service| it.probation().is_some_and(|it| self.picks(&it.labels));
        fleet.services.values().filter(move |it| was_picked(it) && !self.picks(&it.labels))
    }

    /// In order of name. Labels that none has are a slip.
    pub fn services<'a>(&self, fleet: &'a Fleet) -> Result<Vec<&'a Service>> {
        let mut picked = Vec::from_iter(fleet.services.values().filter(|it| self.picks(&it.labels)));
        picked.sort_by_cached_key(|service| natural_order(service.name.as_str()));
        let labels = Vec::from_iter(self.selector.iter().map(|(key, value)| format!("{key}={value}")));
        ensure!(
            !picked.is_empty() || !self.is_given(),
            "no service has {}: `understudy status --json` lists their labels",
            labels.join(" and ")
        );
        Ok(picked)
    }
}
