//! The pairs by which an operator picks out services.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bounds::{Bounded, Cuts};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labels(pub BTreeMap<String, String>);

impl Labels {
    /// They are in the service's record, which every gateway holds.
    const MOST: usize = 32;
    const LONGEST: usize = 128;

    /// Reads `KEY=VALUE`.
    pub fn parse_pair(text: &str) -> Result<(String, String), String> {
        let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
        Self::check_pair(key, value).map(|()| (key.to_owned(), value.to_owned()))
    }

    fn check_pair(key: &str, value: &str) -> Result<(), String> {
        if key.is_empty() || !key.chars().all(|letter| letter.is_alphanumeric() || "-_./".contains(letter)) {
            Err("a label's key has only letters, digits, and any of - _ . /".to_owned())
        } else if value.contains(|letter: char| letter.is_control() || letter == ',') {
            Err("a label's value has no comma or control character: give each label its own --label"
                .to_owned())
        } else if key.len().max(value.len()) > Self::LONGEST {
            Err(format!("a label's key and value have at most {} bytes each", Self::LONGEST))
        } else {
            Ok(())
        }
    }

    /// An empty value takes a label away.
    pub fn set(&mut self, pairs: &[(String, String)]) -> Result<(), String> {
        self.0.extend(pairs.iter().cloned());
        self.0.retain(|_, value| !value.is_empty());
        if self.0.len() > Self::MOST {
            Err(format!("a service has at most {} labels", Self::MOST))
        } else {
            Ok(())
        }
    }

    /// An empty value stands for a label that is missing.
    pub fn has_all(&self, pairs: &[(String, String)]) -> bool {
        pairs.iter().all(|(key, value)| self.0.get(key).map_or("", String::as_str) == value)
    }

    /// Each as `KEY=VALUE`.
    pub fn pairs(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(key, value)| format!("{key}={value}"))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Bounded for Labels {
    fn bound(&mut self, cuts: &mut Cuts) {
        if self.0.len() > Self::MOST
            || self.0.iter().any(|(key, value)| Self::check_pair(key, value).is_err())
        {
            cuts.note(true);
            self.0.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(text: &str) -> Vec<(String, String)> {
        text.split(';').map(|pair| Labels::parse_pair(pair).unwrap()).collect()
    }

    #[test]
    fn a_service_is_picked_only_if_it_has_every_label() {
        let mut labels = Labels::default();
        labels.set(&pairs("site=Nörth Yard;tier=007;old=1")).and(labels.set(&pairs("old="))).unwrap();
        assert!(labels.has_all(&pairs("tier=007;site=Nörth Yard;old=")));
        assert!(["tier=7", "tier=007;site=x", "old=1", "tier="].iter().all(|it| !labels.has_all(&pairs(it))));
    }

    #[test]
    fn what_could_not_be_picked_or_printed_is_refused() {
        for text in ["site", "=a", "a!=b", "a=1,b=2", "a=\x1b", &format!("a={}", "b".repeat(129))] {
            assert!(Labels::parse_pair(text).is_err(), "{text}");
        }
        let many = Vec::from_iter((0..33).map(|number| (number.to_string(), "x".to_owned())));
        assert!(Labels::default().set(&many).is_err());
    }
}
