//! The seam at which the nodes of one simulation share the results of pure functions.
//!
//! Eighty custodians check the same piece and build the same column. On a thread that has a [`Memo`],
//! the first call does the work, and calls with the same inputs get its result.
//!
//! Invariant: a real node computes everything. The only memo is the simulator's, in the lab, which
//! `larkspurd` does not link. Only the lab asks for the feature `simulator`, without which none can be
//! installed. And the real runtime refuses to run on a thread that has one.

use std::any::Any;
use std::cell::OnceCell;
use std::sync::{Arc, Weak};

use crate::geometry::LineId;
use crate::hash::Hash;

thread_local! {
    static INSTALLED: OnceCell<Arc<dyn Memo>> = const { OnceCell::new() };
}

/// A grid's `lines_root`, and a line of that grid or else its manifest.
pub type LineKey = (Hash, Option<LineId>);

/// A line's cells and tree, or a manifest's bytes, for as long as anybody holds them.
pub type WeakLine = Weak<dyn Any + Send + Sync>;

/// Remembers results. Every function must give the same result with a memo as without.
pub trait Memo {
    /// What `compute` gave when it last had these `inputs`, or else what it gives now.
    fn recall(&self, inputs: &[&[u8]], compute: &dyn Fn() -> u128) -> u128;
    /// Whether `call`, which is a function's inputs and then its result, is known to have been made.
    fn has_seen(&self, call: &[&[u8]]) -> bool;
    /// The line that was last kept under `key`.
    fn line(&self, key: LineKey) -> Option<WeakLine>;
    /// Keeps a line that has matched its root.
    fn keep_line(&self, key: LineKey, line: WeakLine);
}

/// Makes the calling thread use `memo` for the rest of its life, unless it has another.
#[cfg(feature = "simulator")]
pub fn install(memo: Arc<dyn Memo>) {
    INSTALLED.with(|installed| _ = installed.set(memo));
}

#[inline]
fn with_memo<T>(ask: impl FnOnce(&dyn Memo) -> T) -> Option<T> {
    if !cfg!(feature = "simulator") {
        return None;
    }
    INSTALLED.with(|installed| installed.get().map(|memo| ask(&**memo)))
}

/// Whether the calling thread has a memo.
pub fn is_installed() -> bool {
    with_memo(|_| ()).is_some()
}

/// The result of `compute`, which this thread's memo may have already.
///
/// `inputs` must start with a name for the function, and hold all that its result depends on.
#[inline]
pub fn recall<const N: usize>(inputs: &[&[u8]], compute: impl Fn() -> [u8; N]) -> [u8; N] {
    const { assert!(N <= size_of::<u128>()) };
    let padded = || {
        let mut padded = [0; size_of::<u128>()];
        padded[..N].copy_from_slice(&compute());
        u128::from_le_bytes(padded)
    };
    match with_memo(|memo| memo.recall(inputs, &padded)) {
        Some(result) => *result.to_le_bytes().first_chunk().expect("it is long enough"),
        None => compute(),
    }
}

/// [`recall`] for a function that says yes or no.
pub(crate) fn recall_check(inputs: &[&[u8]], check: impl Fn() -> bool) -> bool {
    recall(inputs, || [u8::from(check())]) == [1]
}

/// Whether this thread has a memo that [has seen](Memo::has_seen) `call`.
#[inline]
pub fn has_seen(call: &[&[u8]]) -> bool {
    with_memo(|memo| memo.has_seen(call)) == Some(true)
}

/// The line that was last given to [`keep_line`] under `key`, if somebody still holds it.
pub(crate) fn line<T: Any + Send + Sync>(key: LineKey) -> Option<Arc<T>> {
    with_memo(|memo| memo.line(key))??.upgrade()?.downcast().ok()
}

/// Lets others find a line that has matched its root.
pub(crate) fn keep_line<T: Any + Send + Sync>(key: LineKey, line: &Arc<T>) {
    with_memo(|memo| memo.keep_line(key, Arc::<T>::downgrade(line)));
}
