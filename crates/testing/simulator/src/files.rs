//! Trouble with the program's files. A replica whose disk lags behind them applies nothing, so that its image falls
//! behind its log. One that has lost a base file is no copy until it has it again.

use std::time::Duration;

use rand::Rng;
use replica::Input;

use crate::faults::Fault;
use crate::machine::{Happening, MACHINES};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileTrouble {
    Backlog,
    /// One that has lasted, or whose disk gives errors.
    LongBacklog,
    LostBaseFile,
}

/// All that a replica is told of its machine's files.
pub fn inputs(trouble: Option<FileTrouble>) -> [Input; 3] {
    [
        Input::Backlogged(matches!(trouble, Some(FileTrouble::Backlog | FileTrouble::LongBacklog))),
        Input::Hampered(trouble == Some(FileTrouble::LongBacklog)),
        Input::LacksFiles(trouble == Some(FileTrouble::LostBaseFile)),
    ]
}

impl World {
    pub fn set_file_trouble(&mut self, index: usize, trouble: Option<FileTrouble>) {
        self.machines[index].file_trouble = trouble;
        self.in_each_group(|it| it.happen_after(Duration::ZERO, index, Happening::FileTrouble));
    }

    pub fn trouble_files(&mut self) {
        const KINDS: [FileTrouble; 4] =
            [FileTrouble::Backlog, FileTrouble::Backlog, FileTrouble::LongBacklog, FileTrouble::LostBaseFile];
        for index in 0..MACHINES {
            if let Some(trouble) = KINDS.get(self.random.random_range(0..4 * KINDS.len())) {
                self.inflict_for_a_while(Fault::Files(index, *trouble));
            }
        }
    }
}
