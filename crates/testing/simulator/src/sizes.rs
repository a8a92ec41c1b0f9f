//! Groups of five, and groups that change between three and five.

use rand::seq::SliceRandom;

use crate::world::World;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Replicas {
    #[default]
    #[value(name = "3")]
    Three,
    /// That leaves no machine to drain to.
    #[value(name = "5")]
    Five,
    /// A drain makes three of five, and every other one five of three.
    Changing,
}

impl Replicas {
    pub fn fewest(self) -> usize {
        if self == Self::Five { 5 } else { 3 }
    }
}

impl World {
    /// How many replicas the service is to have.
    pub fn size(&self) -> usize {
        match self.options.replicas {
            Replicas::Changing if self.desired.members.len() == 5 => 5,
            replicas => replicas.fewest(),
        }
    }

    pub fn majority(&self) -> usize {
        self.size() / 2 + 1
    }

    /// A group of five does without `leaver` and one more. One of three takes all machines.
    pub fn resize(&mut self, leaver: usize) {
        let mut members = Vec::from_iter(self.machines.iter().map(|machine| machine.node));
        if self.size() == members.len() {
            members.remove(leaver);
            members.shuffle(&mut self.random);
            members.pop();
        }
        let preferred = self.desired.preferred_primary.filter(|node| members.contains(node));
        self.place(members, preferred);
    }
}
