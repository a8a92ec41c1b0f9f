//! What a replica is doing in its group. It does one of these at a time.

use crate::backup::Following;
use crate::founding::Founding;
use crate::primary::Primary;
use crate::rally::Rally;

#[derive(Default)]
pub(crate) enum Part {
    /// It knows of no leader, and may stand for election.
    #[default]
    Seeking,
    Founding(Founding),
    /// It may have lost trust in that leader, and then stands for election too.
    Following(Following),
    Rallying(Rally),
    Leading(Box<Primary>),
}

macro_rules! accessors {
    ($($variant:ident($state:ty): $get:ident, $get_mut:ident;)*) => {
        impl Part {$(
            pub fn $get(&self) -> Option<&$state> {
                if let Self::$variant(state) = self { Some(state) } else { None }
            }

            pub fn $get_mut(&mut self) -> Option<&mut $state> {
                if let Self::$variant(state) = self { Some(state) } else { None }
            }
        )*}
    };
}

accessors! {
    Following(Following): following, following_mut;
    Rallying(Rally): rally, rally_mut;
    Leading(Primary): primary, primary_mut;
}
