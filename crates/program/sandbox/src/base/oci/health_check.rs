//! An image's `HEALTHCHECK`.

use std::time::Duration;

use model::{Check, HealthOptions};
use serde::Deserialize;

use super::ImageError;

/// Docker's interval and timeout, which an image that names none was made for.
const USUAL: Duration = Duration::from_secs(30);

/// Times are in nanoseconds. Zero stands for Docker's default.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct HealthCheck {
    test: Option<Vec<String>>,
    interval: Option<i64>,
    timeout: Option<i64>,
    start_period: Option<i64>,
    retries: Option<i64>,
}

impl HealthCheck {
    pub fn into_options(self) -> Result<HealthOptions, ImageError> {
        let words = self.test.as_deref().and_then(|it| it.get(1..)).unwrap_or_default();
        if words.join(" ").len() > Check::LONGEST {
            return Err(ImageError::LongHealthCheck);
        }
        let check = match self.test.as_deref() {
            Some([form, words @ ..]) if form == "CMD" && !words.is_empty() => Check::Command(words.to_vec()),
            Some([form, line, ..]) if form == "CMD-SHELL" => Check::Shell(line.clone()),
            _ => return Ok(HealthOptions::default()),
        };
        let given = |number: Option<i64>| u64::try_from(number?).ok().filter(|number| *number > 0);
        let [interval, timeout, start_period] =
            [self.interval, self.timeout, self.start_period].map(|it| given(it).map(Duration::from_nanos));
        let [interval, timeout] =
            [interval, timeout].map(|it| it.unwrap_or(USUAL).max(HealthOptions::SHORTEST));
        Ok(HealthOptions {
            check: Some(check),
            interval: Some(interval),
            timeout: Some(timeout),
            retries: given(self.retries).and_then(|count| count.try_into().ok()),
            // Docker makes its first check only after an interval.
            start_period: Some(start_period.unwrap_or_default() + interval),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_image_leaves_open_is_as_docker_has_it() {
        let read = |json| serde_json::from_str::<HealthCheck>(json).unwrap().into_options().unwrap();
        let shell = read(r#"{"Test": ["CMD-SHELL", "a || b"], "Interval": 1000000000, "Timeout": 0}"#);
        assert_eq!(shell.check, Some(Check::Shell("a || b".into())));
        let model::Schedule { interval, timeout, retries, start_period } = shell.schedule();
        assert_eq!((interval.as_secs(), timeout.as_secs(), retries, start_period.as_secs()), (1, 30, 3, 1));
        assert_eq!(read(r#"{"Test": ["CMD", "a"]}"#).check, Some(Check::Command(vec!["a".into()])));
        assert!(
            [r#"{"Test": ["NONE"]}"#, r#"{"Test": null}"#, "{}"].map(read).iter().all(|it| it.is_unset())
        );
    }

    #[test]
    fn an_images_check_is_no_longer_than_an_operators() {
        let read = |words: Vec<String>| {
            let test = [vec!["CMD".to_owned()], words].concat();
            serde_json::from_value::<HealthCheck>(serde_json::json!({ "Test": test })).unwrap().into_options()
        };
        assert!(read(vec!["x".repeat(Check::LONGEST)]).is_ok());
        assert!(read(vec!["x".repeat(Check::LONGEST + 1)]).is_err());
        assert!(read(vec![String::new(); 2 * Check::LONGEST]).is_err());
    }

    #[test]
    fn an_image_has_its_check_made_no_more_often_than_an_operator_could() {
        let hasty: HealthCheck = serde_json::from_str(r#"{"Test": ["CMD", "a"], "Interval": 30}"#).unwrap();
        assert_eq!(hasty.into_options().unwrap().interval, Some(HealthOptions::SHORTEST));
    }
}
