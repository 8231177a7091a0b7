//! Lets the nodes of one simulation share the results of pure functions.
//!
//! Eighty custodians check the same piece and build the same column, and a datagram's receiver
//! computes the MAC that its sender has just computed. On a thread that has a [`Memo`], the first
//! call does the work, and calls with the same inputs get its result. A forged input differs, and is
//! checked for itself. Only the simulator installs a memo, so a real node computes everything.
//!
//! Invariant: a function gives the same result with a memo as without. Inputs are told apart by a
//! 128-bit hash that is not cryptographic, so a memo must never see a real adversary's bytes.

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use xxhash_rust::xxh3::xxh3_128;

use crate::geometry::LineId;
use crate::hash::Hash;

thread_local! {
    static INSTALLED: OnceCell<Arc<Memo>> = const { OnceCell::new() };
    static PRESENTED: Cell<Option<Receipt>> = const { Cell::new(None) };
}

/// The results that the threads of one simulation share.
pub struct Memo {
    /// Each result has one place, where it replaces whatever was there.
    results: Box<[Entry]>,
    /// The lines that have matched their roots, for as long as anybody holds them.
    lines: Mutex<HashMap<LineKey, WeakLine>>,
}

/// A grid's `lines_root`, and a line of that grid.
pub(crate) type LineKey = (Hash, LineId);

type WeakLine = Weak<dyn Any + Send + Sync>;

/// A result, and its XOR with its key. There is no lock: an entry that is read while it is being
/// written fits no key (Hyatt and Mann, *A lockless transposition-table implementation*, 2002).
#[derive(Default)]
#[repr(align(32))]
struct Entry([AtomicU64; 4]);

impl Entry {
    fn get(&self, key: u128) -> Option<u128> {
        let [a, b, c, d] = self.0.each_ref().map(|word| u128::from(word.load(Relaxed)));
        let (result, check) = (a << 64 | b, c << 64 | d);
        (result ^ check == key).then_some(result)
    }

    fn set(&self, key: u128, result: u128) {
        let check = result ^ key;
        for (word, value) in self.0.iter().zip([result >> 64, result, check >> 64, check]) {
            word.store(value as u64, Relaxed);
        }
    }
}

impl Memo {
    /// A memo with room for at least so many `results`, at 32 B each.
    pub fn new(results: usize) -> Self {
        let results = (0..results.next_power_of_two()).map(|_| Entry::default()).collect();
        Self { results, lines: Mutex::default() }
    }

    /// Makes the calling thread use this memo for the rest of its life, unless it has another.
    pub fn install(self: Arc<Self>) {
        INSTALLED.with(|installed| _ = installed.set(self));
    }

    /// Forgets the lines that nobody holds any more.
    pub fn tidy(&self) {
        self.lines().retain(|_, line| line.strong_count() > 0);
    }

    fn lines(&self) -> MutexGuard<'_, HashMap<LineKey, WeakLine>> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The result of `compute`, which this thread's memo may have already.
///
/// `inputs` must start with a name for the function, and hold all that its result depends on.
#[inline]
pub fn recall<const N: usize>(inputs: &[&[u8]], compute: impl FnOnce() -> [u8; N]) -> [u8; N] {
    const { assert!(N <= size_of::<u128>()) };
    INSTALLED.with(|installed| {
        let Some(memo) = installed.get() else { return compute() };
        let key = key(inputs);
        let entry = &memo.results[(key >> 64) as usize & (memo.results.len() - 1)];
        if let Some(result) = entry.get(key) {
            return *result.to_le_bytes().first_chunk().expect("it is long enough");
        }
        let (result, mut padded) = (compute(), [0; size_of::<u128>()]);
        padded[..N].copy_from_slice(&result);
        entry.set(key, u128::from_le_bytes(padded));
        result
    })
}

/// [`recall`] for a function that says yes or no.
pub(crate) fn recall_check(inputs: &[&[u8]], check: impl FnOnce() -> bool) -> bool {
    recall(inputs, || [u8::from(check())]) == [1]
}

/// Shows that a function has given a certain result for certain inputs. It is for a result that is
/// needed only once more, and so travels with the inputs instead of taking a place in the memo.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt([u64; 2]);

impl Receipt {
    /// The receipt for a `call`: the function's name, its inputs and its result.
    pub fn new(call: &[&[u8]]) -> Self {
        let key = key(call);
        Self([(key >> 64) as u64, key as u64])
    }

    /// Lets the calling thread rely on this receipt in place of the last, if it has a memo.
    pub fn present(self) {
        let has_memo = INSTALLED.with(|installed| installed.get().is_some());
        PRESENTED.set((has_memo && self != Self::default()).then_some(self));
    }

    /// Whether the calling thread has been presented with the receipt for `call`.
    pub fn is_presented(call: &[&[u8]]) -> bool {
        PRESENTED.get().is_some_and(|receipt| receipt == Self::new(call))
    }
}

fn key(inputs: &[&[u8]]) -> u128 {
    // Any odd number will do. With the rotation, it makes the order of the inputs count.
    const MIXER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    inputs.iter().fold(0, |key, input| key.wrapping_mul(MIXER).rotate_left(64) ^ xxh3_128(input))
}

/// The line that was last given to [`keep_line`] under `key`, if somebody still holds it.
pub(crate) fn line<T: Any + Send + Sync>(key: LineKey) -> Option<Arc<T>> {
    INSTALLED.with(|installed| installed.get()?.lines().get(&key)?.upgrade()?.downcast().ok())
}

/// Lets others find a line that has matched its root.
pub(crate) fn keep_line<T: Any + Send + Sync>(key: LineKey, line: &Arc<T>) {
    let line = Arc::downgrade(line);
    INSTALLED.with(|installed| installed.get()?.lines().insert(key, line));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, Context, Error, Grid, Line, Side};

    /// Runs `test` on a thread of its own that has a memo.
    fn with_memo(results: usize, test: fn()) {
        let thread = std::thread::spawn(move || {
            Arc::new(Memo::new(results)).install();
            test();
        });
        thread.join().unwrap();
    }

    #[test]
    fn a_result_is_recalled_only_for_the_same_inputs_and_only_with_a_memo() {
        assert_eq!([1, 2].map(|result| recall(&[b"f"], || [result])), [[1], [2]]);
        with_memo(1, || {
            let calls: [[&[u8]; 2]; 4] = [[b"ab", b"c"], [b"a", b"bc"], [b"bc", b"a"], [b"", b""]];
            for (inputs, result) in calls.iter().zip(1..) {
                assert_eq!(recall(inputs, || [result; 12]), [result; 12]);
                assert_eq!(recall(inputs, || [0; 12]), [result; 12]);
            }
        });
    }

    #[test]
    fn forged_cells_and_lines_are_refused_after_the_true_ones_have_passed() {
        with_memo(1024, || {
            let side = Side::new(16).unwrap();
            let context = Context { chain: [1; 32], slot: 7, randomness: [2; 32], side, bands: 1 };
            let grid = Grid::commit(context, &b"a rollup's batch ".repeat(1000)).unwrap();
            let (manifest, id) = (grid.manifest(), LineId::Column(Column(11)));
            let (mut data, mut sample) = (grid.line(id).data().to_vec(), grid.line(id).prove(5, 1));
            let [first, second] = [(); 2].map(|()| Line::from_data(manifest, id, &data).unwrap());
            assert_eq!(first.data().as_ptr(), second.data().as_ptr());
            assert!(manifest.verify(id, 5, 1, &sample).is_ok());

            assert_eq!(manifest.verify(id, 4, 1, &sample), Err(Error::WrongRoot));
            (data[0], sample[0]) = (!data[0], !sample[0]);
            assert_eq!(Line::from_data(manifest, id, &data), Err(Error::WrongRoot));
            assert_eq!(manifest.verify(id, 5, 1, &sample), Err(Error::WrongRoot));
        });
    }
}
