//! Lets the nodes of one simulation share the results of pure functions.
//!
//! Eighty custodians check the same piece and build the same column, and a datagram's receiver
//! computes the MAC that its sender has just computed. On a thread that has a [`Memo`], the first
//! call does the work, and calls with the same inputs get its result. A forged input differs, and is
//! checked for itself.
//!
//! Invariant: a function gives the same result with a memo as without. Inputs are told apart by a
//! 128-bit hash that is not cryptographic, so a memo must never see a real adversary's bytes.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkspur_grid::memo::{self, LineKey, WeakLine};
use xxhash_rust::xxh3::xxh3_128;

thread_local! {
    static PRESENTED: Cell<Option<Receipt>> = const { Cell::new(None) };
}

/// The results that the threads of one simulation share.
pub struct Memo {
    /// Each result has one place, where it replaces whatever was there.
    results: Box<[Entry]>,
    /// The lines and manifests that have matched their roots, for as long as anybody holds them.
    lines: Mutex<HashMap<LineKey, WeakLine>>,
}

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
        memo::install(self);
    }

    /// Forgets the lines that nobody holds any more.
    pub fn tidy(&self) {
        self.lines().retain(|_, line| line.strong_count() > 0);
    }

    fn lines(&self) -> MutexGuard<'_, HashMap<LineKey, WeakLine>> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl memo::Memo for Memo {
    fn recall(&self, inputs: &[&[u8]], compute: &dyn Fn() -> u128) -> u128 {
        let key = key(inputs);
        let entry = &self.results[(key >> 64) as usize & (self.results.len() - 1)];
        entry.get(key).unwrap_or_else(|| {
            let result = compute();
            entry.set(key, result);
            result
        })
    }

    fn has_seen(&self, call: &[&[u8]]) -> bool {
        PRESENTED.get().is_some_and(|receipt| receipt == Receipt::new(call))
    }

    fn line(&self, key: LineKey) -> Option<WeakLine> {
        self.lines().get(&key).cloned()
    }

    fn keep_line(&self, key: LineKey, line: WeakLine) {
        self.lines().insert(key, line);
    }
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
        PRESENTED.set((self != Self::default()).then_some(self));
    }
}

fn key(inputs: &[&[u8]]) -> u128 {
    // Any odd number will do. With the rotation, it makes the order of the inputs count.
    const MIXER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    inputs.iter().fold(0, |key, input| key.wrapping_mul(MIXER).rotate_left(64) ^ xxh3_128(input))
}

#[cfg(test)]
mod tests {
    use larkspur_grid::memo::recall;
    use larkspur_grid::{Column, Context, Error, Grid, Line, LineId, Side};
    use larkspur_wire::{Channel, Datagram, Message, Seal, Time, Validator};

    use super::*;
    use crate::adversary;
    use crate::participants::{Directory, Participants, real_keys};
    use crate::population::{Population, Who};
    use crate::scenario::Scenario;
    use crate::world::World;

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
            let context = Context::square([1; 32], 7, [2; 32], side);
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

    #[test]
    fn a_receipt_vouches_for_no_other_bytes_and_no_other_channel() {
        Arc::new(Memo::new(1)).install();
        let channel = Channel {
            secret: [1; 32],
            chain: [2; 32],
            sender: Validator(3),
            recipient: Validator(4),
        };
        let message = Message::Yes { slot: 7, nonce: 0 };
        let (sealed, (blank, seal)) =
            (channel.encode(7, 9, &message), channel.prepare(7, 9, &message).split());
        assert!(sealed.ends_with(&Seal::tags(&[(&seal, &blank)])[0]));
        Receipt::new(&seal.call(&sealed)).present();

        let verifies = |channel: Channel, bytes: &[u8]| {
            let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.to_vec().into()) else {
                panic!("it is well formed")
            };
            channel.verify(&datagram, 7).is_some()
        };
        assert!(verifies(channel, &sealed));
        assert!(!verifies(channel, &blank));
        assert!(!verifies(channel, &[&sealed[..7], &[0], &sealed[8..]].concat()));
        assert!(!verifies(Channel { recipient: Validator(5), ..channel }, &sealed));
        assert!(!verifies(Channel { secret: [5; 32], ..channel }, &sealed));
    }

    #[test]
    #[should_panic = "a real machine must check all bytes itself"]
    fn the_real_runtime_refuses_a_thread_with_a_memo() {
        Arc::new(Memo::new(1)).install();
        let mut socket = larkspur_runtime::Udp::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let scenario =
            Scenario::parse("network = { nodes = 8, committee = 8, grid = 16 }").unwrap();
        let population = Arc::new(Population::new(scenario, World::built_in()).unwrap());
        let directory = Directory::new(&population, real_keys, |_| socket.address().unwrap());
        let participants = Participants::new(population, directory, Time::ZERO, real_keys);
        let mut machine = adversary::machine(&participants, Who::Node(0), 0, &Default::default());
        let runtime = larkspur_runtime::Runtime::new().unwrap();
        _ = runtime.run_until(&mut *machine, &mut socket, &mut (), |_| true);
    }
}
