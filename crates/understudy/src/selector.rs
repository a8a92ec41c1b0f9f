//! `-l`: picking services out by their labels.

use anyhow::{Result, ensure};
use control::fleet::{Fleet, Service};
use control::order::natural_order;
use model::Labels;

#[derive(clap::Args)]
pub struct Selector {
    /// The services that have all of these labels; '!KEY' picks those that lack one
    #[arg(long, short = 'l', value_name = "KEY=VALUE", value_delimiter = ',', value_parser = parse_term)]
    selector: Vec<(String, String)>,
}

/// An empty value comes back only for `!KEY`. As `KEY=`, it is what a shell makes of a variable that is not set.
fn parse_term(text: &str) -> Result<(String, String), String> {
    match text.strip_prefix('!') {
        Some(key) if !key.contains('=') => Labels::parse_pair(&format!("{key}=")),
        _ => match Labels::parse_pair(text)? {
            (key, value) if value.is_empty() => Err(format!(
                "its value is empty: give one, or write '!{key}' for the services without that label"
            )),
            pair => Ok(pair),
        },
    }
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

    /// Among all of them, in order of name. Labels that none has are a slip.
    pub fn services<'a>(&self, fleet: &'a Fleet) -> Result<Vec<&'a Service>> {
        fleet.require_all()?;
        let mut picked = Vec::from_iter(fleet.services.values().filter(|it| self.picks(&it.labels)));
        picked.sort_by_cached_key(|service| natural_order(service.name.as_str()));
        let labels = Vec::from_iter(self.selector.iter().map(|(key, value)| match value.is_empty() {
            true => format!("!{key}"),
            false => format!("{key}={value}"),
        }));
        ensure!(
            !picked.is_empty() || !self.is_given(),
            "no service has {}: `understudy status --json` lists their labels",
            labels.join(" and ")
        );
        Ok(picked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_key_or_value_is_refused_and_a_missing_label_has_its_own_spelling() {
        for text in ["", "region=", "=west", "!", "!region=west", "region"] {
            assert!(parse_term(text).is_err(), "{text}");
        }
        let selector = Selector { selector: vec![parse_term("!region").unwrap()] };
        let labelled = Labels([("region".to_owned(), "west".to_owned())].into());
        assert!(selector.picks(&Labels::default()) && !selector.picks(&labelled));
    }
}
