//! The builder that decides, cell by cell, what gets out: `withhold`, `victims` and `bad-encoding`.
//!
//! It wants as many nodes as possible to say "yes", and to see a slot that looks normal. So the
//! header and the manifest go out as ever, and so does the most that its [`Reserve`] allows:
//!
//! - strands that are nothing but a data row which is wholly released. Any other strand is a mix of
//!   all rows, and would give away more than the released cells;
//! - every column band that is wholly released, by [`BandSender`];
//! - whatever a victim asks a colluder for, as long as the reserve can spare it.
//!
//! If the released cells already determine the blob, coded data adds nothing to them, and all of
//! it is sent. A forger keeps nothing back, but sends it all by band sender, as it was committed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Axis, CELL_BYTES, Context, Grid, Line, LineId};
use larkspur_protocol::{Builder, Computed, Custodians, Env, Input, Job, Party, Role, Work};
use larkspur_wire::{Band, Cells, Hop, Message, SlotInfo, Time, Validator, strands_per_row};
use rustc_hash::FxHashMap;

use super::band_sender::BandSender;
use super::forge::{forge, spoil};
use super::reserve::{Reserve, cells_of};
use super::strategy::BuilderStrategy;
use crate::adversary::leak::Leak;
use crate::population::{Population, Who};
use crate::scenario::{BuilderBehaviour, BuilderPlan, Tactic};

/// How long the builder waits before it sends the same cells again. A victim asks many colluders
/// for them.
const REPEAT_GAP: Duration = Duration::from_millis(150);

/// How long before the deadline the `late-keepers` tactic delivers the bands. Voters give up 250 ms
/// before the deadline.
const LATE_KEEPERS_LEAD: Duration = Duration::from_millis(550);

/// When a "yes" that the `stall` tactic's last pieces caused would reach its victim, which has its samples by then.
const STALL_AT: Duration = Duration::from_millis(2900);

/// One datagram's worth of cells for a victim: the line, the first cell and how many.
type Favour = (Validator, LineId, u16, u8);

/// What a job has made ready.
struct Stock {
    blob: Bytes,
    grid: Arc<Grid>,
    band_sender: BandSender,
    reserve: Reserve,
}

pub(super) struct Withholding {
    population: Arc<Population>,
    info: Arc<SlotInfo>,
    plan: BuilderPlan,
    stock: Option<Stock>,
    /// Whether strands are held back, and not only whole bands.
    guards_strands: bool,
    lines: FxHashMap<LineId, Line>,
    /// The cells to send, one victim after another, so that a slow link still fools some victims.
    favours: BTreeSet<Favour>,
    /// When each datagram of cells was sent, or `None` while it is in the queue.
    sent_at: FxHashMap<Favour, Option<Time>>,
    delivered: Vec<Band>,
    bands_held_until: Option<Time>,
    /// The pieces that set off a stall, each with when it is to leave, latest first.
    last_pieces: Vec<(Time, Validator, Message)>,
    /// When the next of those is due, if it is not yet.
    last_piece_at: Option<Time>,
}

impl Withholding {
    pub fn new(population: &Arc<Population>, info: &Arc<SlotInfo>) -> Self {
        Self {
            population: population.clone(),
            info: info.clone(),
            plan: population.scenario().builder_plan(info.slot).clone(),
            stock: None,
            guards_strands: true,
            lines: FxHashMap::default(),
            favours: BTreeSet::new(),
            sent_at: FxHashMap::default(),
            delivered: Vec::new(),
            bands_held_until: None,
            last_pieces: Vec::new(),
            last_piece_at: None,
        }
    }

    fn is_forging(&self) -> bool {
        self.plan.behaviour == BuilderBehaviour::BadEncoding
    }

    fn start(&mut self, env: &mut Env, honest: &mut Builder, stock: Stock) {
        honest.publish(env, self.info.slot, stock.blob.clone(), Some(stock.grid.clone()));
        self.guards_strands = self.is_forging() || !stock.reserve.is_empty();
        let is_released = |band: &Band| band.lines().all(|line| stock.reserve.has_released(line));
        let (released, kept): (Vec<_>, Vec<_>) =
            Band::all(stock.grid.manifest().context(), Axis::Column).partition(is_released);
        self.stock = Some(stock);
        if self.plan.tactic == Tactic::Stall {
            self.plan_stall(env, &kept);
        }
        if self.guards_strands {
            released.into_iter().for_each(|band| self.deliver(env, band));
        }
        if self.plan.tactic == Tactic::LateKeepers {
            let sending = stock_bits(env, &kept) / env.link().up_bits_per_s as f64;
            let done_at = self.info.deadline() - LATE_KEEPERS_LEAD;
            self.bands_held_until = Some(done_at - Duration::from_secs_f64(sending));
        }
        if matches!(self.plan.tactic, Tactic::DoomedKeepers | Tactic::LateKeepers) {
            kept.into_iter().for_each(|band| self.entrust_to_doomed(env, band));
        }
    }

    fn honest_custodians(&self, env: &Env, band: Band) -> Vec<Validator> {
        let mut all = env
            .custodians(&self.info.context(&env.network()), &self.info.validators)
            .of(env.view(), band);
        all.retain(|peer| self.population.is_honest_node(peer.0));
        all
    }

    fn deliver(&mut self, env: &Env, band: Band) {
        let mut relays = self.honest_custodians(env, band);
        relays.retain(|peer| self.population.is_steady(peer.0, self.info.slot));
        if let Some(stock) = self.stock.as_mut().filter(|_| !self.delivered.contains(&band)) {
            self.delivered.push(band);
            stock.band_sender.deliver(band, Hop::ToRelay, relays);
        }
    }

    /// Times the last piece of each honest custodian of a withheld band, so that any hasty yeses reach one
    /// victim together. That victim must not be one of them, or it would find the spoilt column.
    fn plan_stall(&mut self, env: &Env, kept: &[Band]) {
        let custodians: Vec<_> =
            kept.iter().map(|&band| self.honest_custodians(env, band)).collect();
        let (population, slot) = (&self.population, self.info.slot);
        let mut victims = population.victims(slot).into_iter();
        let victim =
            victims.find(|&it| custodians.iter().all(|band| !band.contains(&Validator(it))));
        let (Some(victim), Some(stock)) = (victim, &mut self.stock) else { return };
        let city = |who| population.city(who);
        let (builder, victim) = (Who::Builder(population.builder_of(slot)), Who::Node(victim));
        for (&band, custodians) in kept.iter().zip(custodians) {
            let pieces = stock.band_sender.deliver_short(band, custodians.clone());
            for custodian in custodians {
                let one_way =
                    |who| population.world().one_way(city(who), city(Who::Node(custodian.0)));
                let at = self.info.start + STALL_AT - one_way(builder) - one_way(victim);
                self.last_pieces.extend(pieces.iter().map(|piece| (at, custodian, piece.clone())));
            }
        }
        self.last_pieces.sort_by_key(|&(at, ..)| std::cmp::Reverse(at));
    }

    /// The keeper is told that it asked for its pieces, so it passes them on only when asked.
    fn entrust_to_doomed(&mut self, env: &Env, band: Band) {
        let start = self.population.slot_start(self.info.slot);
        let is_doomed = |peer: &Validator| {
            self.population.is_reachable(peer.0, start..start)
                && !self.population.is_reachable(
                    peer.0,
                    start + self.population.timing().span()
                        ..start + self.population.timing().span(),
                )
        };
        let keeper = self.honest_custodians(env, band).into_iter().find(is_doomed);
        if let Some(stock) = &mut self.stock {
            stock.band_sender.deliver(band, Hop::ToAsker, keeper.into_iter().collect());
        }
    }

    fn leaked(&mut self, env: &Env, leak: Leak) {
        let is_open = env.now() >= self.info.start + Duration::from_millis(self.plan.delay_ms);
        let Some(Stock { reserve, .. }) = self.stock.as_mut().filter(|_| is_open) else { return };
        let Leak { victim, line, first, count } = leak;
        let context = self.info.context(&env.network());
        let (shape, band) = (context.tallest(), Band::of_line(&context, line));
        // The last band before the half would leave nothing to spare for the victim's other cells.
        let gives_band = self.plan.tactic == Tactic::AskedLines
            && self.delivered.len() + 1 < usize::from(context.bands / 2)
            && reserve.release(band.lines().flat_map(|line| cells_of(shape, line)));
        // A download is all or nothing, so a column that is begun is counted as gone.
        if count > 1 && !reserve.release(cells_of(shape, line)) {
            return;
        }
        let width = count.min(2);
        for first in (first..first + count).step_by(2) {
            let favour = (victim, line, first, width as u8);
            let is_due = self
                .sent_at
                .get(&favour)
                .is_none_or(|sent| sent.is_some_and(|at| env.now() >= at + REPEAT_GAP));
            if is_due && reserve.release((first..first + width).map(|at| line.position(at))) {
                self.sent_at.insert(favour, None);
                self.favours.insert(favour);
            }
        }
        if gives_band {
            self.deliver(env, band);
        }
    }

    fn next_favour(&mut self, now: Time) -> Option<(Party, Message)> {
        let grid = &self.stock.as_ref()?.grid;
        let favour @ (victim, line, first, count) = self.favours.pop_first()?;
        self.sent_at.insert(favour, Some(now));
        let whole = self.lines.entry(line).or_insert_with(|| grid.line(line));
        let (slot, proven) = (self.info.slot, whole.prove(first, count.into()).into());
        Some((Party::Peer(victim), Message::Cells(Cells { slot, line, first, count, proven })))
    }

    fn may_send(&self, message: &Message) -> bool {
        let (stock, strand, used_rows) = match (&self.stock, message) {
            (Some(stock), Message::Seed(seed)) => (stock, seed.strand, seed.used_rows),
            (Some(stock), Message::Piece(piece)) => (stock, piece.strand(), piece.used_rows()),
            _ => return true,
        };
        let row = strand / strands_per_row(self.population.network().side) as u16;
        let is_released_row = row < used_rows
            && !self.is_forging()
            && stock.reserve.has_released(LineId::new(Axis::Row, row));
        is_released_row || !self.guards_strands
    }
}

/// What the builder of the slot of `context` keeps back at first. A forger keeps nothing.
pub(super) fn reserve_of(
    population: &Population,
    context: &Context,
    custodians: &Custodians,
) -> Reserve {
    match population.scenario().builder_plan(context.slot).behaviour {
        BuilderBehaviour::BadEncoding => Reserve::of(context.tallest(), Vec::new()),
        _ => Reserve::planned(population, context, custodians),
    }
}

/// The blob that the builder makes of `blob`, and the grid to which it commits.
///
/// Everybody knows that the rows after a short blob are zero, so those could not be withheld. If
/// there is a `reserve`, the blob is therefore padded to fill the grid.
pub(super) fn commit(
    population: &Population,
    context: Context,
    blob: Bytes,
    reserve: &Reserve,
) -> (Bytes, Grid) {
    let lacking = if reserve.is_empty() { 0 } else { context.capacity - blob.len() };
    let padding = population.blob_range(context.slot, blob.len(), lacking);
    let blob = Bytes::from([&blob, &padding[..]].concat());
    let plan = population.scenario().builder_plan(context.slot);
    let grid = if plan.tactic == Tactic::Stall {
        let last_lines = Band::all(&context, Axis::Column).filter_map(|band| band.lines().last());
        let kept = last_lines.filter(|&line| !reserve.has_released(line));
        spoil(context, &blob, &kept.map(|line| line.index()).collect::<Vec<_>>())
    } else {
        let cells = if plan.behaviour == BuilderBehaviour::BadEncoding { plan.cells } else { 0 };
        let rng = population.rng("forged", context.slot);
        forge(context, &blob, &BuilderPlan { cells, ..plan.clone() }, rng)
    };
    (blob, grid)
}

impl BuilderStrategy for Withholding {
    fn publish(&mut self, env: &mut Env, _: &mut Builder, _: u64, blob: Bytes) {
        let (context, population) = (self.info.context(&env.network()), self.population.clone());
        let custodians = env.custodians(&context, &self.info.validators);
        let (reserve, keys) = (reserve_of(&population, &context, &custodians), env.keys_for_job());
        // An adversary has all the cores that it wants.
        env.compute(Job::new(Work::default(), move || {
            let (blob, grid) = commit(&population, context, blob, &reserve);
            Stock { band_sender: BandSender::new(&*keys, &grid), blob, grid: grid.into(), reserve }
        }));
    }

    fn computed(&mut self, env: &mut Env, honest: &mut Builder, result: Computed) {
        match result.take() {
            Ok(stock) => self.start(env, honest, stock),
            Err(result) => honest.handle(env, Input::Computed(result)),
        }
    }

    fn receive(&mut self, env: &mut Env, honest: &mut Builder, from: Party, message: Message) {
        let is_colluder = matches!(from, Party::Peer(peer) if !self.population.is_honest(peer.0));
        match Leak::decode(&message, env.network().tallest()).filter(|_| is_colluder) {
            Some(leak) => self.leaked(env, leak),
            None => honest.receive(env, from, message),
        }
    }

    fn next_message(&mut self, env: &mut Env, honest: &mut Builder) -> Option<(Party, Message)> {
        if let Some((_, to, piece)) = self.last_pieces.pop_if(|it| it.0 <= env.now()) {
            return Some((Party::Peer(to), piece));
        }
        self.last_piece_at = self.last_pieces.last().map(|&(at, ..)| at);
        if let Some(favour) = self.next_favour(env.now()) {
            return Some(favour);
        }
        let usual = std::iter::from_fn(|| honest.next_message(env)).find(|it| self.may_send(&it.1));
        let stock = self.stock.as_mut().filter(|_| self.bands_held_until.is_none());
        usual.or_else(|| stock?.band_sender.next_message())
    }

    fn tick(&mut self, env: &mut Env) {
        self.bands_held_until.take_if(|until| *until <= env.now());
        self.last_piece_at.take_if(|at| *at <= env.now());
    }

    fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.bands_held_until, self.last_piece_at])
    }
}

/// About how much it takes to give one node each of these whole bands, with all the headers.
fn stock_bits(env: &Env, bands: &[Band]) -> f64 {
    let cells =
        bands.iter().flat_map(|band| band.lines()).count() * env.network().tallest().data_rows();
    1.3 * (8 * CELL_BYTES * cells) as f64
}
