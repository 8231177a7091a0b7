//! The custodians of one lane, kept so that a tick looks only at those that are in use.
//!
//! A member has a source for every validator, which comes to two megabytes, and uses few at a time.
//!
//! Invariant: a source that has an open request, or has changed since it was last settled, is active.

use std::ops::{Deref, Index, IndexMut};

use fixedbitset::FixedBitSet;
use larkspur_wire::seeding::HONEST_SHARE_MIN;

use super::source::Source;

#[derive(Default)]
pub(super) struct Sources {
    all: Vec<Source>,
    active: FixedBitSet,
    /// What each was [worth](Source::worth) when it was last settled.
    worths: Vec<f32>,
}

impl Sources {
    /// The places of the active sources, in ascending order.
    pub fn active(&self) -> Vec<usize> {
        self.active.ones().collect()
    }

    /// Takes note of what has changed, after which only the sources with open requests are active.
    pub fn settle(&mut self) {
        for place in self.active() {
            self.worths[place] = worth(&self.all[place]);
            self.active.set(place, self.all[place].request.is_some());
        }
    }

    /// What they were worth together when they were last settled.
    pub fn worth(&self) -> f32 {
        self.worths.iter().sum()
    }
}

fn worth(source: &Source) -> f32 {
    source.worth(HONEST_SHARE_MIN as f32)
}

impl FromIterator<Source> for Sources {
    fn from_iter<I: IntoIterator<Item = Source>>(sources: I) -> Self {
        let all = Vec::from_iter(sources);
        let worths = all.iter().map(worth).collect();
        Self { active: FixedBitSet::with_capacity(all.len()), all, worths }
    }
}

impl Deref for Sources {
    type Target = [Source];

    fn deref(&self) -> &[Source] {
        &self.all
    }
}

impl Index<usize> for Sources {
    type Output = Source;

    fn index(&self, place: usize) -> &Source {
        &self.all[place]
    }
}

impl IndexMut<usize> for Sources {
    fn index_mut(&mut self, place: usize) -> &mut Source {
        self.active.insert(place);
        &mut self.all[place]
    }
}
