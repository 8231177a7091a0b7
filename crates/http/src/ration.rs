//! The one way in which something scarce is shared among parties: connections, calls or memory.
//!
//! 1. A party gets more only while it would hold at most `alpha` times what is free. This is the
//!    dynamic threshold of Choudhury and Hahne (1998): busy parties always leave room for a quiet one.
//! 2. Of the claims that wait, that of the party which would then hold least is granted first. But those
//!    that pass the *senior* claim must together leave room for it, so a large one is not passed for ever.
//! 3. A claim is never revoked while this process works on it. While it depends on its client, it is
//!    *paced*, and gives way to a newcomer if it is overdue, or if its party holds far more. A party
//!    that has been overdue waits behind the others for a while.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Party;
use super::budget::Allowance;

/// How long a party that has been overdue waits behind the others.
const LAGGARD_FOR: Duration = Duration::from_secs(300);
/// How often waiting claims look for overdue ones.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A party whose claim has waited so long has a standing queue, which more would only lengthen.
const BACKLOGGED_AFTER: Duration = Duration::from_secs(5);
/// How often the log says that claims are being revoked.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// A capacity, and who holds or awaits how much of it. A clone is the same ration.
#[derive(Clone, Debug)]
pub struct Ration(Arc<Mutex<State>>);

/// A part of the capacity, which is given back when this is dropped.
#[derive(Debug)]
pub struct Claim {
    state: Arc<Mutex<State>>,
    party: Party,
    serial: u64,
    /// It changes when the claim is granted, and closes when it is revoked.
    news: watch::Receiver<()>,
}

#[derive(Debug, Default)]
struct State {
    name: String,
    capacity_max: usize,
    /// Less than that while other rations have borrowed much of the budget.
    capacity: usize,
    allowance: Option<Allowance>,
    /// What it has from the budget.
    borrowed: usize,
    alpha: f64,
    free: usize,
    accounts: HashMap<Party, Account>,
    /// The claims that wait, by party and serial number.
    waiting: HashMap<Party, BTreeMap<u64, Entry>>,
    laggards: HashMap<Party, Instant>,
    serials: u64,
    looked_at: Option<Instant>,
    warned_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct Account {
    held: usize,
    claims: BTreeMap<u64, Entry>,
    /// When each paced claim is due, with its serial number.
    dues: BTreeSet<(Instant, u64)>,
    /// What those claims weigh.
    paced: usize,
}

#[derive(Debug)]
struct Entry {
    weight: usize,
    came: Instant,
    /// Among equals the lowest goes first. It is renewed when the claim before it is granted.
    /// In a claim that is held, it tells when that was granted.
    turn: u64,
    /// When a paced claim becomes overdue.
    due: Option<Instant>,
    news: watch::Sender<()>,
}

/// A waiting claim's party, serial number and weight, after its rank: whether its party lags, what
/// that would hold with it, and its turn.
type Ranked = ((bool, usize, u64), Party, u64, usize);

impl Ration {
    /// A ration of `capacity`, of which one party alone can have `alpha / (1 + alpha)`. `name` is what the log calls it.
    pub fn new(name: impl Into<String>, capacity: usize, alpha: f64) -> Self {
        let (name, capacity_max, free) = (name.into(), capacity, capacity);
        let state = State { name, capacity_max, capacity, alpha, free, ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Has this ration, which is new, take part in a [budget](super::budget) if it has an `allowance`.
    pub fn within(self, allowance: Option<Allowance>) -> Self {
        self.0.lock().allowance = allowance;
        self
    }

    /// What `party` holds.
    pub fn held(&self, party: Party) -> usize {
        self.0.lock().held(party)
    }

    /// Whether `party` has claims that have waited for long, so that new work should be refused.
    pub fn is_backlogged(&self, party: Party) -> bool {
        let state = self.0.lock();
        let first = state.waiting.get(&party).and_then(|claims| claims.values().next());
        first.is_some_and(|entry| entry.came.elapsed() > BACKLOGGED_AFTER)
    }

    /// Gives `party` a claim of `weight`, if it can have that now.
    pub fn try_claim(&self, party: Party, weight: usize) -> Option<Claim> {
        self.try_claim_sparing(party, weight, 0)
    }

    /// The same, but the threshold holds even for a party's only claim if that would leave less than
    /// `reserve`. Otherwise a few parties, with one large claim each, could leave nothing for a quiet one.
    pub fn try_claim_sparing(&self, party: Party, weight: usize, reserve: usize) -> Option<Claim> {
        self.0.lock().with_loan(|state| {
            if weight > state.free || !state.allows(party, weight, reserve) {
                return None;
            }
            let (claim, entry) = self.open(state, party, weight);
            state.grant(party, claim.serial, entry);
            Some(claim)
        })
    }

    /// Waits until `party` can have `weight`, or the whole capacity if that is less.
    pub async fn claim(&self, party: Party, weight: usize) -> Claim {
        let mut claim = {
            let mut state = self.0.lock();
            let (claim, entry) = self.open(&mut state, party, weight);
            state.waiting.entry(party).or_default().insert(claim.serial, entry);
            state.with_loan(State::settle);
            claim
        };
        while timeout(LOOK_EVERY, claim.news.changed()).await.is_err() {
            let mut state = self.0.lock();
            if state.looked_at.is_none_or(|at| at.elapsed() >= LOOK_EVERY) {
                state.looked_at = Some(Instant::now());
                state.with_loan(State::settle);
            }
        }
        claim
    }

    /// Gives `party` one unit that is due in `grace`, for a thing that can neither wait nor be refused.
    /// If none is free, an overdue claim is revoked, or else the idlest of the party with most.
    pub fn seize(&self, party: Party, grace: Duration) -> Option<Claim> {
        let mut state = self.0.lock();
        assert!(state.allowance.is_none(), "what cannot be refused cannot be in a budget");
        if state.free == 0 {
            let idlest = |account: &Account| account.dues.first().map(|(_, serial)| *serial);
            let (loser, serial) = state.overdue().or_else(|| state.of_largest(0, idlest))?;
            state.revoke(loser, serial);
        }
        let (claim, entry) = self.open(&mut state, party, 1);
        state.grant(party, claim.serial, entry);
        state.set_due(party, claim.serial, Some(Instant::now() + grace));
        Some(claim)
    }

    fn open(&self, state: &mut State, party: Party, weight: usize) -> (Claim, Entry) {
        state.serials += 1;
        let ((sender, news), serial) = (watch::channel(()), state.serials);
        let (weight, came) = (weight.min(state.capacity_max), Instant::now());
        let entry = Entry { weight, came, turn: serial, due: None, news: sender };
        (Claim { state: self.0.clone(), party, serial, news }, entry)
    }
}

impl Claim {
    /// Who holds it.
    pub fn party(&self) -> Party {
        self.party
    }

    /// Makes this claim paced, and overdue from `due` on. With `None` it cannot be revoked.
    pub fn set_due(&self, due: Option<Instant>) {
        self.state.lock().set_due(self.party, self.serial, due);
    }

    /// Whether it has had to give way to another claim.
    pub fn is_revoked(&self) -> bool {
        self.news.has_changed().is_err()
    }

    /// Waits until this claim has been revoked.
    pub async fn revoked(&self) {
        let mut news = self.news.clone();
        while news.changed().await.is_ok() {}
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.take_waiting(self.party, self.serial);
        state.release(self.party, self.serial);
        state.with_loan(State::settle);
    }
}

impl Account {
    /// Sets when the claim `serial` is due, if it is held, and gives when it was due before.
    fn set_due(&mut self, serial: u64, due: Option<Instant>) -> Option<Instant> {
        let entry = self.claims.get_mut(&serial)?;
        let before = std::mem::replace(&mut entry.due, due);
        if let Some(before) = before {
            self.dues.remove(&(before, serial));
            self.paced -= entry.weight;
        }
        if let Some(due) = due {
            self.dues.insert((due, serial));
            self.paced += entry.weight;
        }
        before
    }
}

impl State {
    fn held(&self, party: Party) -> usize {
        self.accounts.get(&party).map_or(0, |account| account.held)
    }

    fn set_due(&mut self, party: Party, serial: u64, due: Option<Instant>) {
        if let Some(account) = self.accounts.get_mut(&party) {
            account.set_due(serial, due);
        }
    }

    /// Does `work` with all the capacity that the budget can lend now, and gives back what is then not held.
    fn with_loan<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let Some(Allowance { unlent, own, spared }) = self.allowance.clone() else {
            return work(self);
        };
        let mut unlent = unlent.lock();
        let (held, lendable) = (self.capacity - self.free, *unlent + self.borrowed);
        self.capacity = (own + lendable.saturating_sub(spared)).clamp(held, self.capacity_max);
        self.free = self.capacity - held;
        let done = work(self);
        self.borrowed = (self.capacity - self.free).saturating_sub(own);
        *unlent = lendable.checked_sub(self.borrowed).expect("only what is there is lent");
        done
    }

    /// Whether `weight` more keeps `party` within the threshold. Its only claim is exempt, or a large
    /// one could not be had at all, but only if it leaves `reserve` free.
    fn allows(&self, party: Party, weight: usize, reserve: usize) -> bool {
        let held = self.held(party);
        held == 0 && self.free.saturating_sub(weight) >= reserve
            || (held + weight) as f64 <= self.alpha * self.free as f64
    }

    /// Grants the waiting claims in turn, and revokes those that must give way to them.
    fn settle(&mut self) {
        while !self.waiting.is_empty() {
            let firsts = self.waiting.iter().filter_map(|(&party, claims)| {
                let (&serial, &Entry { weight, turn, .. }) = claims.first_key_value()?;
                let lags = self.laggards.get(&party).is_some_and(|at| at.elapsed() < LAGGARD_FOR);
                Some(((lags, self.held(party) + weight, turn), party, serial, weight))
            });
            let next = self.choose(firsts);
            if let Some((_, party, serial, _)) = next.filter(|(.., weight)| *weight <= self.free) {
                let entry = self.take_waiting(party, serial).expect("it is waiting");
                self.grant(party, serial, entry);
                self.serials += 1;
                let behind =
                    self.waiting.get_mut(&party).and_then(|claims| claims.values_mut().next());
                behind.into_iter().for_each(|entry| entry.turn = self.serials);
                continue;
            }
            // Near equals must not displace each other, or none would finish. The newest has least to lose.
            let newest = |account: &Account| account.dues.iter().map(|(_, serial)| *serial).max();
            let displaced = || {
                self.of_largest(
                    next.map(|(_, party, _, weight)| 2 * (self.held(party) + weight))?,
                    newest,
                )
            };
            let Some((loser, serial)) = self.overdue().or_else(displaced) else { return };
            self.revoke(loser, serial);
        }
    }

    /// Which of each party's first claims is next. The *senior* one has been first for longest, of
    /// those whose party holds less than it asks for.
    fn choose(&self, firsts: impl Iterator<Item = Ranked> + Clone) -> Option<Ranked> {
        let is_allowed = |&(_, party, _, weight): &Ranked| self.allows(party, weight, 0);
        let least @ (.., passing) = firsts.clone().filter(is_allowed).min()?;
        let senior = firsts
            .filter(|&((lags, ..), party, _, weight)| !lags && self.held(party) < weight)
            .min_by_key(|&((.., turn), ..)| turn);
        let Some(senior @ ((_, needed, since), ..)) = senior else { return Some(least) };
        let held = self.accounts.values().flat_map(|account| account.claims.values());
        let passed: usize = held.filter(|entry| entry.turn > since).map(|entry| entry.weight).sum();
        let leaves_room = passed + passing + needed <= self.capacity;
        Some(if leaves_room { least } else { senior }).filter(is_allowed)
    }

    /// The claim that has been overdue for longest.
    fn overdue(&self) -> Option<(Party, u64)> {
        let idlest = self
            .accounts
            .iter()
            .filter_map(|(party, account)| Some((*account.dues.first()?, *party)));
        let ((due, serial), party) = idlest.min()?;
        (due < Instant::now()).then_some((party, serial))
    }

    /// The claim to `choose` from the party whose paced claims weigh most, if that is over `least`.
    fn of_largest(
        &self,
        least: usize,
        choose: impl Fn(&Account) -> Option<u64>,
    ) -> Option<(Party, u64)> {
        let (party, account) = self.accounts.iter().max_by_key(|(_, account)| account.paced)?;
        Some((*party, choose(account).filter(|_| account.paced > least)?))
    }

    fn take_waiting(&mut self, party: Party, serial: u64) -> Option<Entry> {
        let claims = self.waiting.get_mut(&party)?;
        let entry = claims.remove(&serial);
        if claims.is_empty() {
            self.waiting.remove(&party);
        }
        entry
    }

    fn grant(&mut self, party: Party, serial: u64, entry: Entry) {
        self.free = self.free.checked_sub(entry.weight).expect("only what is free is granted");
        entry.news.send_replace(());
        let account = self.accounts.entry(party).or_default();
        account.held += entry.weight;
        self.serials += 1;
        account.claims.insert(serial, Entry { turn: self.serials, ..entry });
    }

    fn release(&mut self, party: Party, serial: u64) -> Option<Entry> {
        let account = self.accounts.get_mut(&party)?;
        let due = account.set_due(serial, None);
        let entry = Entry { due, ..account.claims.remove(&serial)? };
        (account.held, self.free) = (account.held - entry.weight, self.free + entry.weight);
        if account.claims.is_empty() {
            self.accounts.remove(&party);
        }
        Some(entry)
    }

    fn revoke(&mut self, party: Party, serial: u64) {
        let now = Instant::now();
        // Only those who wait are ranked, so a flood of strangers' connections leaves nothing here.
        if self.release(party, serial).is_some_and(|entry| entry.due < Some(now))
            && !self.waiting.is_empty()
        {
            self.laggards.retain(|_, at| at.elapsed() < LAGGARD_FOR);
            self.laggards.insert(party, now);
        }
        if self.warned_at.is_none_or(|at| at.elapsed() > WARN_EVERY) {
            self.warned_at = Some(now);
            tracing::warn!(?party, "there are too many {}, so some are cut off", self.name);
        }
    }
}

/// Keeps a claim from being overdue for as long as its client moves bytes fast enough to end in time.
pub struct Pace {
    claim: Claim,
    due: Instant,
    seconds_per_byte: f64,
}

impl Pace {
    /// How far a client may fall behind. It can save up no more, so one that stalls is soon overdue.
    pub const GRACE: Duration = Duration::from_secs(2);

    /// Paces `claim` for so many `bytes` in `time`.
    pub fn new(claim: Claim, bytes: usize, time: Duration) -> Self {
        let due = Instant::now() + Self::GRACE;
        claim.set_due(Some(due));
        Self { claim, due, seconds_per_byte: time.as_secs_f64() / bytes.max(1) as f64 }
    }

    /// Waits for `step`, which moves as many bytes as `count` says, unless the claim is revoked first.
    pub async fn step<T>(
        &mut self,
        step: impl Future<Output = T>,
        count: impl FnOnce(&T) -> usize,
    ) -> Option<T> {
        let done = tokio::select! { biased; () = self.claim.revoked() => return None, done = step => done };
        let earned = Duration::from_secs_f64(self.seconds_per_byte * count(&done) as f64);
        self.due = (self.due + earned).min(Instant::now() + Self::GRACE);
        self.claim.set_due(Some(self.due));
        Some(done)
    }

    /// Gives the claim back to this process, after which it cannot be revoked.
    pub fn finish(self) -> Claim {
        self.claim.set_due(None);
        self.claim
    }
}

#[cfg(test)]
mod tests;
