//! Puts `dispatch`'s answers from all connections in order, and checks that they form one chain.

use std::collections::BTreeMap;

use dispatch::protocol::Answer;

pub(super) struct Chain {
    last: Answer,
    /// Answers that came before an earlier one, which is on its way on another connection.
    ahead: BTreeMap<u64, Answer>,
}

impl Chain {
    pub fn after(first: Answer) -> Self {
        Self { last: first, ahead: BTreeMap::new() }
    }

    pub fn add(&mut self, answer: Answer) -> Result<(), String> {
        let sequence = answer.sequence.get();
        if sequence <= self.last.sequence.get() || self.ahead.insert(sequence, answer).is_some() {
            return Err(format!("history forked: two answers have number {sequence}"));
        }
        let mut result = Ok(());
        while let Some(next) = self.ahead.remove(&(self.last.sequence.get() + 1)) {
            result = result.and(check_link(&self.last, &next));
            self.last = next;
        }
        result
    }

    /// Once every request is answered or given up, any further number is an effect that nobody asked for.
    pub fn finish(&self, given_up: u64) -> Result<(), String> {
        let (mut earlier, mut missing) = (&self.last, 0);
        for later in self.ahead.values() {
            match later.sequence.get() - earlier.sequence.get() - 1 {
                0 => check_link(earlier, later)?,
                gap if missing + gap <= given_up => {
                    missing += gap;
                    check_clocks(earlier, later)?;
                }
                _ => {
                    let (lacking, later) = (earlier.sequence + 1, self.ahead.len());
                    return Err(format!(
                        "history has a gap: nobody got answer {lacking}, but {later} later ones"
                    ));
                }
            }
            earlier = later;
        }
        Ok(())
    }
}

fn check_link(earlier: &Answer, later: &Answer) -> Result<(), String> {
    if later.previous != earlier.hash {
        return Err(format!("history forked between answers {} and {}", earlier.sequence, later.sequence));
    }
    check_clocks(earlier, later)
}

fn check_clocks(earlier: &Answer, later: &Answer) -> Result<(), String> {
    let fault = if later.monotonic_ns < earlier.monotonic_ns {
        "the monotonic clock went back"
    } else if later.wall_ns < earlier.wall_ns {
        "the wall clock went back"
    } else if later.random == earlier.random {
        "a random number came twice"
    } else {
        return Ok(());
    };
    Err(format!("{fault} between answers {} and {}", earlier.sequence, later.sequence))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(sequence: u64) -> Answer {
        let number = sequence.into();
        Answer {
            sequence: number,
            random: number,
            monotonic_ns: number,
            wall_ns: number,
            previous: number - 1,
            hash: number,
            length: number,
        }
    }

    fn verdict(answers: &[Answer]) -> String {
        verdict_with(0, answers)
    }

    fn verdict_with(given_up: u64, answers: &[Answer]) -> String {
        let mut chain = Chain::after(answer(1));
        answers
            .iter()
            .try_for_each(|answer| chain.add(*answer))
            .and(chain.finish(given_up))
            .err()
            .unwrap_or_default()
    }

    #[test]
    fn answers_may_come_in_any_order_but_none_twice_and_none_missing() {
        assert_eq!(verdict(&[4, 2, 3].map(answer)), "");
        assert!(verdict(&[2, 2].map(answer)).contains("forked"));
        assert!(verdict(&[3, 3, 2].map(answer)).contains("forked"));
        assert!(verdict(&[2, 4].map(answer)).contains("gap"));
    }

    #[test]
    fn each_request_that_was_given_up_excuses_one_missing_answer_and_no_fork() {
        assert_eq!(verdict_with(2, &[3, 5, 6].map(answer)), "");
        assert!(verdict_with(2, &[3, 6].map(answer)).contains("gap"));
        assert!(verdict_with(2, &[answer(3), Answer { previous: 0.into(), ..answer(4) }]).contains("forked"));
    }

    #[test]
    fn each_answer_must_follow_from_the_one_before() {
        let (good, zero) = (answer(2), 0.into());
        assert!(verdict(&[Answer { previous: zero, ..good }]).contains("forked"));
        assert!(verdict(&[Answer { monotonic_ns: zero, ..good }]).contains("monotonic"));
        assert!(verdict(&[Answer { wall_ns: zero, ..good }]).contains("wall"));
        assert!(verdict(&[Answer { random: 1.into(), ..good }]).contains("random"));
    }
}
