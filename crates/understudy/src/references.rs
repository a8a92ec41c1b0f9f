//! What `spec` prints in the place of a variable's value, and `apply` takes for that value.
//!
//! A reference is an option of its own, so no value can be mistaken for one. Its id is a keyed hash of the service's name,
//! the variable and the value: without the cluster's key it confirms no guess, and shows no two values to be equal.

use std::str::FromStr;

use anyhow::{Context, Result};
use control::client::Cluster;
use control::fleet::Service;
use model::{ProgramSpec, ServiceName};

/// `KEY=ID`, or `KEY` for whatever value the service has.
#[derive(Clone, Debug, PartialEq)]
pub struct Reference {
    pub variable: String,
    id: Option<String>,
}

impl FromStr for Reference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (variable, id) =
            text.split_once('=').map_or((text, None), |(key, id)| (key, Some(id.to_owned())));
        match variable {
            "" => Err("write it as `understudy spec` does, or give only the variable's name"),
            _ => Ok(Self { variable: variable.to_owned(), id }),
        }
    }
}

/// A cluster's keys for references, the preferred one first.
pub struct ReferenceKeys(Vec<[u8; 32]>);

impl ReferenceKeys {
    pub async fn of(cluster: &Cluster) -> Result<Self> {
        cluster.reference_keys().await.map(Self)
    }

    /// The reference to a service's `KEY=VALUE`. It has no id if there is no key yet.
    pub fn refer_to(&self, service: ServiceName, pair: &str) -> String {
        let id = self.0.first().map(|key| format!("={}", id_of(key, service, pair)));
        variable_of(pair).to_owned() + &id.unwrap_or_default()
    }

    /// Gives `new` the variables that its `references` stand for. They are those of the service's program, which is
    /// `present`, or of the one before its last update, so that an earlier output of `spec` takes it back.
    pub async fn resolve(
        &self,
        cluster: &Cluster,
        (service, present): (&Service, &ProgramSpec),
        references: &[Reference],
        new: &mut ProgramSpec,
    ) -> Result<()> {
        let (name, mut previous) = (service.name, None);
        for reference @ Reference { variable, id } in references {
            if is_given(new, variable) {
                continue;
            }
            let mut pair = self.find(name, reference, present);
            if let (None, Some(_), Some(digest)) = (&pair, id, &service.history.previous_spec) {
                if previous.is_none() {
                    previous = Some(cluster.spec(digest).await?.program);
                }
                pair = previous.as_ref().and_then(|previous| self.find(name, reference, previous));
            }
            let pair = pair.with_context(|| {
                format!(
                    "{name} has no value that its --env-ref {variable} stands for: it has changed since, or that was printed \
                     for another service or cluster. See `understudy spec {name}`, or give the value with --env or --env-file"
                )
            })?;
            new.image.iter_mut().for_each(|image| image.env.retain(|own| *own != pair));
            new.set_variable(pair);
        }
        Ok(())
    }

    fn find(&self, service: ServiceName, reference: &Reference, program: &ProgramSpec) -> Option<String> {
        let pair = program.env.iter().find(|pair| variable_of(pair) == reference.variable)?;
        let is_meant = |id: &String| self.0.iter().any(|key| id_of(key, service, pair) == *id);
        reference.id.as_ref().is_none_or(is_meant).then(|| pair.clone())
    }
}

/// Whether the operator has set it, and not the image. Such a value wins over a reference.
fn is_given(program: &ProgramSpec, variable: &str) -> bool {
    let is_images = |pair| program.image.as_ref().is_some_and(|image| image.env.contains(pair));
    program.env.iter().any(|pair| variable_of(pair) == variable && !is_images(pair))
}

fn variable_of(pair: &str) -> &str {
    pair.split_once('=').map_or(pair, |(variable, _)| variable)
}

fn id_of(key: &[u8; 32], service: ServiceName, pair: &str) -> String {
    format!("{:.16}", blake3::keyed_hash(key, format!("{service} {pair}").as_bytes()).to_hex())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_stands_for_one_value_of_one_service_in_one_cluster() {
        let [kv, other] = ["kv", "other"].map(|name| name.parse::<ServiceName>().unwrap());
        let finds = |keys: &[u8], service, text: &str, pair: &str| {
            let keys = ReferenceKeys(keys.iter().map(|key| [*key; 32]).collect());
            let program = ProgramSpec { env: vec![pair.into()], ..ProgramSpec::default() };
            keys.find(service, &text.parse().unwrap(), &program).is_some()
        };
        let text = &ReferenceKeys(vec![[1; 32]]).refer_to(kv, "A=b=c");
        assert!(finds(&[1], kv, text, "A=b=c") && finds(&[2, 1], kv, text, "A=b=c"));
        assert!(!finds(&[1], kv, text, "A=b") && !finds(&[1], other, text, "A=b=c"));
        assert!(!finds(&[2], kv, text, "A=b=c") && !finds(&[], kv, text, "A=b=c"));
        assert!(!finds(&[1], kv, "A=", "A=") && !finds(&[1], kv, "A=b=c", "A=b=c"));
        assert_eq!(ReferenceKeys(Vec::new()).refer_to(kv, "A=b"), "A");
        assert!(finds(&[], kv, "A", "A=b") && !finds(&[], kv, "A", "AB=b"));
    }
}
