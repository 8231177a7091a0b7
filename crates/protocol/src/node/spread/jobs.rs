//! What comes back from the worker cores, to which a slot hands its long computations.

use larkspur_wire::Header;

use crate::machine::Custody;

/// The result of any job of a live slot.
pub(in crate::node) struct Finished {
    pub slot: u64,
    pub outcome: Outcome,
}

/// What a job has found.
pub(in crate::node) enum Outcome {
    /// This node's columns, or `None` if they contradict the manifest.
    Columns(Option<Custody>),
    /// Headers that peers have shown, each with whether the builder signed it. `first` is how many
    /// had been queued before them.
    Headers { first: usize, checked: Vec<(Header, bool)> },
}
